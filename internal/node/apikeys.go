package node

import (
	"context"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/signer"
)

var errLogMayBeOld = errors.New("the anchor has yet to answer this start")

// A registry is the anchor's log as the node's gate sees it.
type registry struct{ *node }

func (r registry) Revoked(ctx context.Context) (marks []chain.Hash, err error) {
	fresh := false
	err = r.loop.call(ctx, func(rep *replica.Replica) {
		fresh, marks = rep.Poll.Freshness.Fresh(), rep.Anchor().RevokedAPIKeys(r.home.Identity())
		if own := r.home.Key.Public(); own != r.home.Identity() {
			marks = append(marks, rep.Anchor().RevokedAPIKeys(own)...)
		}
	})
	if err == nil && !fresh {
		return nil, errLogMayBeOld
	}
	return marks, err
}

// Revoke goes by the node's own key while it stands by, since the signer then signs nothing for it.
func (r registry) Revoke(ctx context.Context, mark chain.Hash) (err error) {
	request := anchor.Request{Need: anchor.NeedRevocation, Key: r.home.Identity(), Record: mark}
	request.Signature, err = r.signing.validator().Sign(request.Statement(r.chainID))
	if signer.IsStandingBy(err) {
		request.Key = r.home.Key.Public()
		request.Signature, err = statement.Local(r.home.Key).Sign(request.Statement(r.chainID))
	}
	if err != nil {
		return err
	}
	return r.env.anchor.Request(ctx, request)
}
