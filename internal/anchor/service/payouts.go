package service

import (
	"cmp"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/authority"
)

// A claim is on a closed chain, and waits for the next command.
type claim struct {
	authority.Claim
	done func(api.PaidOut, error)
}

func refuseClaims(claims []claim, err error) {
	for _, c := range claims {
		c.done(api.PaidOut{}, err)
	}
}

// PayOut pays an account of a closed chain, unless the log has paid it. The call may be repeated.
func (d *Desk) PayOut(c authority.Claim, done func(api.PaidOut, error)) {
	if err := d.mustSign(); err != nil {
		done(api.PaidOut{}, err)
		return
	}
	d.turn.claims = append(d.turn.claims, claim{c, done})
	var taken []claim
	refuse := func(err error) { refuseClaims(taken, err) }
	d.submit(refuse, func() (*command, step) {
		count := min(len(d.turn.claims), mostInstructed)
		taken, d.turn.claims = d.turn.claims[:count], d.turn.claims[count:]
		if err := d.mustSign(); err != nil || count == 0 {
			refuse(err)
			return nil, nil
		}
		all := make([]authority.Claim, count)
		for i := range taken {
			all[i] = taken[i].Claim
		}
		change, results := d.authority.Escrow.DraftPayouts(d.now(), all)
		tell := func() {
			for i, c := range taken {
				c.done(results[i].PaidOut, results[i].Err)
			}
		}
		if change == nil {
			return d.onceFresh(refuse, tell)
		}
		return commandFor(change), last(tell)
	})
}

// Payouts lists up to limit after a cursor. It must follow Fresh.
func (d *Desk) Payouts(cursor string, limit uint64) (api.Payouts, error) {
	if err := d.mustSign(); err != nil || !d.isClosed() {
		return api.Payouts{}, cmp.Or[error](err, authority.ErrOpen)
	}
	return d.authority.Escrow.Payouts().Page(d.authority.Log(), cursor, limit), nil
}
