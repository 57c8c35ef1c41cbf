package node

import (
	"context"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica"
)

var errLogMayBeOld = errors.New("the anchor has yet to answer this start")

// A registry is the anchor's log as the node's gate sees it.
type registry struct{ *node }

func (r registry) Revoked(ctx context.Context) (marks []chain.Hash, err error) {
	fresh := false
	err = r.loop.call(ctx, func(rep *replica.Replica) {
		fresh, marks = rep.Poll.Freshness.Fresh(), rep.Anchor().RevokedAPIKeys(r.home.Identity())
	})
	if err == nil && !fresh {
		return nil, errLogMayBeOld
	}
	return marks, err
}

func (r registry) Revoke(ctx context.Context, mark chain.Hash) (err error) {
	request := anchor.Request{Need: anchor.NeedRevocation, Key: r.home.Identity(), Record: mark}
	request.Signature, err = r.signing.validator().Sign(request.Statement(r.chainID))
	if err != nil {
		return err
	}
	return r.env.anchor.Request(ctx, request)
}
