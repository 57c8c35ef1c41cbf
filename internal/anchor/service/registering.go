package service

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
)

// A filing is one call's registrations.
type filing struct {
	registrations []chain.Registration
	done          func([]remote.Reply, error)
	// granted says that they came with a validator's token.
	granted bool
}

// Register posts up to remote.MaxRegistrations. Calls that come while a command is in flight share the next.
func (d *Desk) Register(registrations []chain.Registration, done func([]remote.Reply, error)) {
	d.file(&filing{registrations: registrations, done: done})
}

// RegisterGranted is Register within each key's newest grant.
func (d *Desk) RegisterGranted(registrations []chain.Registration, done func([]remote.Reply, error)) {
	d.file(&filing{registrations: registrations, done: done, granted: true})
}

func (d *Desk) file(f *filing) {
	if d.turn == nil {
		f.done(nil, ErrNotLeading)
		return
	}
	d.turn.filings = append(d.turn.filings, f)
	var taken []*filing
	refuse := func(err error) {
		for _, f := range taken {
			f.done(nil, err)
		}
	}
	d.submit(refuse, func() (*command, step) {
		var all []chain.Registration
		if taken, all = d.takeFilings(); len(taken) == 0 { // an earlier task took them all
			return nil, nil
		}
		if err := d.mustTakeToken(); err != nil {
			refuse(err)
			return nil, nil
		}
		change, rulings := d.authority.Stakes.DraftRegistrations(d.now(), all)
		tell := func() { d.tellRulings(taken, rulings) }
		if change == nil {
			return d.onceFresh(refuse, tell)
		}
		return commandFor(change), last(tell)
	})
}

func (d *Desk) tellRulings(filings []*filing, rulings []authority.Ruling) {
	for _, f := range filings {
		replies := make([]remote.Reply, len(f.registrations))
		for i, ruling := range rulings[:len(replies)] {
			if ruling.Err != nil {
				replies[i].Error = asRefusal(ruling.Err)
			} else {
				replies[i].Posted = new(place(d.authority.Log(), ruling.Seq))
			}
		}
		rulings = rulings[len(replies):]
		f.done(replies, nil)
	}
}

// takeFilings returns the oldest: few enough not to hold up an epoch for long.
func (d *Desk) takeFilings() (taken []*filing, all []chain.Registration) {
	for t := d.turn; len(t.filings) > 0 && (len(all) == 0 || len(all)+len(t.filings[0].registrations) <= remote.MaxRegistrations); {
		f := t.filings[0]
		t.filings[0], t.filings = nil, t.filings[1:]
		if err := d.checkGrants(f); err != nil {
			f.done(nil, err)
		} else {
			taken, all = append(taken, f), append(all, f.registrations...)
		}
	}
	return taken, all
}
