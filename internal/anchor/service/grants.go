package service

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
)

// Grant logs the largest stake that a key's tokens allow from now on. It waits for no quorum, since a halted chain needs
// joiners, but tells whether one has saved the grant.
func (d *Desk) Grant(g remote.Grant, done func(copied bool, err error)) {
	refuse := func(err error) { done(false, err) }
	tell := func() { done(d.grantOf(g.Key).Copied, nil) }
	d.submit(refuse, func() (*command, step) {
		if err := d.mustTakeToken(); err != nil {
			refuse(err)
			return nil, nil
		}
		if err := d.authority.Stakes.CheckEligible(g.Key); err != nil {
			return d.onceFresh(refuse, func() { refuse(asRefusal(err)) })
		}
		if change := d.authority.Stakes.DraftGrant(d.now(), g.Key, g.MaxStake); change != nil {
			return commandFor(change), last(tell)
		}
		return d.onceFresh(refuse, tell)
	})
}

func (d *Desk) grantOf(key chain.Key) remote.LoggedGrant {
	g, found := d.authority.Stakes.Grant(key)
	return remote.LoggedGrant{MaxStake: g.MaxStake, Copied: found && d.savedByQuorum() > g.Index}
}

// checkGrants waits for the roll call, since a backup's grant may be an old one.
func (d *Desk) checkGrants(f *filing) error {
	if err := d.mustSign(); err != nil {
		return err
	}
	for _, r := range f.registrations {
		if g, found := d.authority.Stakes.Grant(r.Key); f.granted && found && r.Stake > g.MaxStake {
			return api.Refuse(api.CodeUnauthorized, "this key's newest admission is for a stake of up to %d, not %d; ask the anchor's operator for another", g.MaxStake, r.Stake)
		}
	}
	return nil
}
