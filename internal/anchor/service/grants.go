package service

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
)

// Grant logs the largest stake that a key's tokens allow from now on. It waits for no quorum, since a halted chain needs
// joiners, but tells whether one has saved the grant.
func (s *Service) Grant(g remote.Grant, done func(copied bool, err error)) {
	refuse := func(err error) { done(false, err) }
	tell := func() { done(s.grantOf(g.Key).Copied, nil) }
	s.submit(refuse, func() (*command, step) {
		if err := s.mustTakeToken(); err != nil {
			refuse(err)
			return nil, nil
		}
		if err := s.authority.Stakes.CheckEligible(g.Key); err != nil {
			return s.onceFresh(refuse, func() { refuse(asRefusal(err)) })
		}
		if change := s.authority.Stakes.DraftGrant(s.now(), g.Key, g.MaxStake); change != nil {
			return commandFor(change), last(tell)
		}
		return s.onceFresh(refuse, tell)
	})
}

func (s *Service) grantOf(key chain.Key) remote.LoggedGrant {
	g, found := s.authority.Stakes.Grant(key)
	return remote.LoggedGrant{MaxStake: g.MaxStake, Copied: found && s.savedByQuorum() > g.Index}
}

// checkGrants waits for the roll call, since a backup's grant may be an old one.
func (s *Service) checkGrants(f *filing) error {
	if err := s.mustSign(); err != nil {
		return err
	}
	for _, r := range f.registrations {
		if g, found := s.authority.Stakes.Grant(r.Key); f.granted && found && r.Stake > g.MaxStake {
			return api.Refuse(api.CodeUnauthorized, "this key's newest admission is for a stake of up to %d, not %d; ask the anchor's operator for another", g.MaxStake, r.Stake)
		}
	}
	return nil
}
