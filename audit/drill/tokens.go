package drill

import (
	"context"
	"errors"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
	"harbor.example/audit/spec"
)

// TryTokens admits a key with no node and the least stake. It tries that token beyond its terms, and again after the key's removal.
func TryTokens(ctx context.Context, r *recorder.Recorder) (err error) {
	d := &resetter{Recorder: r}
	joiner, stranger := spec.Wallet("audit-joiner", 0), spec.Wallet("audit-joiner", 1)
	grant := &record.Grant{Key: joiner.Key(), MaxStake: 1}
	var issued struct{ Token string }
	if !recorder.Await(ctx, 30*time.Second, func() bool { return r.CallAnchor(ctx, "POST", "/v1/tokens", grant, &issued) == nil }) {
		return errors.New("the anchor gives no token")
	}
	r.Say("a joiner's token is tried")
	tokens := map[*record.Grant]string{grant: issued.Token, nil: r.Net.Anchor.Token}
	post := func(as *record.Grant, path string, body any) {
		err = errors.Join(err, attempt(ctx, r, tokens[as], record.Attempt{Path: path, Grant: as}, body))
	}
	register := func(as *record.Grant, secret spec.Secret, stake, nonce uint64) {
		registration := d.sign(secret, spec.Registration{Stake: stake, Nonce: nonce})
		err = errors.Join(err, attempt(ctx, r, tokens[as], record.Attempt{Path: "/v1/registrations", Grant: as, Registration: &registration}, registration))
	}
	removal := map[string]any{"key": joiner.Key()}

	register(grant, joiner, 2, 0)
	register(grant, stranger, 1, 0)
	register(grant, joiner, 1, 0)
	post(grant, "/v1/tokens", record.Grant{Key: joiner.Key(), MaxStake: 2})
	post(grant, "/v1/removals", removal)
	post(nil, "/v1/removals", removal)
	recorder.Await(ctx, 30*time.Second, func() bool { return r.Removed(joiner.Key()) })
	register(grant, joiner, 1, 2)
	register(nil, joiner, 1, 2)
	return err
}

func attempt(ctx context.Context, r *recorder.Recorder, token string, a record.Attempt, body any) (err error) {
	a.Asked = record.Now()
	a.Code, err = r.Offer(ctx, a.Path, token, body)
	if err == nil {
		r.Attempted(a)
	}
	return err
}
