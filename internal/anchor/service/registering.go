package service

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
)

// A filing is one call's registrations.
type filing struct {
	registrations []chain.Registration
	done          func([]remote.Reply, error)
}

// Register posts up to remote.MaxRegistrations. Calls that come while a command is in flight share the next.
func (s *Service) Register(registrations []chain.Registration, done func([]remote.Reply, error)) {
	s.Fresh(func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		s.turn.filings = append(s.turn.filings, &filing{registrations, done})
		s.postFilings()
	})
}

// postFilings finds none left if an earlier task took them all.
func (s *Service) postFilings() {
	var taken []*filing
	refuse := func(err error) {
		for _, f := range taken {
			f.done(nil, err)
		}
	}
	s.submit(refuse, func() (*command, step) {
		var all []chain.Registration
		taken, all = s.turn.takeFilings()
		if err := s.mustTakeToken(); err != nil {
			refuse(err)
			return nil, nil
		}
		change, rulings := s.authority.DraftRegistrations(s.now(), all)
		return commandFor(change), last(func() {
			for _, f := range taken {
				replies := make([]remote.Reply, len(f.registrations))
				for i, ruling := range rulings[:len(replies)] {
					if ruling.Err != nil {
						replies[i].Error = asRefusal(ruling.Err)
					} else {
						replies[i].Posted = new(place(s.authority.Log(), ruling.Seq))
					}
				}
				rulings = rulings[len(replies):]
				f.done(replies, nil)
			}
		})
	})
}

// takeFilings returns the oldest: few enough not to hold up an epoch for long.
func (t *turn) takeFilings() (taken []*filing, all []chain.Registration) {
	for len(t.filings) > 0 && (len(all) == 0 || len(all)+len(t.filings[0].registrations) <= remote.MaxRegistrations) {
		taken, all = append(taken, t.filings[0]), append(all, t.filings[0].registrations...)
		t.filings[0], t.filings = nil, t.filings[1:]
	}
	return taken, all
}
