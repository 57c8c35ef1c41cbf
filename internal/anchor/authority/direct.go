package authority

import (
	"cmp"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
)

// Direct drafts a change and applies it at once, with no group and no roll call. It is for tests, benchmarks and
// simulations that need a log and never lose its disk. Most of its calls first start any epoch that is due.
type Direct struct{ *Authority }

// Direct returns those calls.
func (a *Authority) Direct() *Direct { return &Direct{a} }

// Open is Load and a first Tick.
func Open(g *chain.Genesis, key chain.Signer, v chain.Verifier, dir disk.Dir, now chain.Time) (*Authority, error) {
	a, err := Load(g, key, v, dir)
	if err != nil {
		return nil, err
	}
	if _, err := a.Direct().Tick(now); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// Tick applies all that DraftEpoch gives, signs any plain notice, and returns when to call again.
func (d *Direct) Tick(now chain.Time) (next chain.Time, err error) {
	for {
		c, next := d.DraftEpoch(now)
		if err := d.Apply(c); err != nil {
			return next, err
		} else if c == nil {
			d.Proofs.SignPlain(now)
			return next, nil
		}
	}
}

func (d *Direct) tickAndApply(now chain.Time, draft func() (*Change, error)) error {
	if _, err := d.Tick(now); err != nil {
		return err
	}
	return d.applyDraft(draft())
}

func (d *Direct) applyDraft(c *Change, refusal error) error { return cmp.Or(refusal, d.Apply(c)) }

// Register posts one registration.
func (d *Direct) Register(now chain.Time, r chain.Registration) (seq uint64, err error) {
	rulings, err := d.RegisterAll(now, []chain.Registration{r})
	if err != nil {
		return 0, err
	}
	return rulings[0].Seq, rulings[0].Err
}

// RegisterAll applies DraftRegistrations.
func (d *Direct) RegisterAll(now chain.Time, registrations []chain.Registration) (rulings []Ruling, err error) {
	err = d.tickAndApply(now, func() (c *Change, _ error) {
		c, rulings = d.Stakes.DraftRegistrations(now, registrations)
		return c, nil
	})
	return rulings, err
}

// Remove applies DraftRemoval, and returns the registration's sequence number.
func (d *Direct) Remove(now chain.Time, key chain.Key) (seq uint64, err error) {
	seq = d.log.Registrations()
	return seq, d.tickAndApply(now, func() (*Change, error) { return d.Stakes.DraftRemoval(now, key) })
}

// Consider applies Requests.DraftFor.
func (d *Direct) Consider(now chain.Time, request Request) error {
	return d.tickAndApply(now, func() (*Change, error) { return d.Requests.DraftFor(now, request), nil })
}

// Take is AddProof, and announces the proof.
func (d *Direct) Take(now chain.Time, proof anchor.Proof) error {
	if _, err := d.Tick(now); err != nil {
		return err
	}
	if _, err := d.Proofs.AddProof(proof); err != nil {
		return err
	}
	_, err := d.Tick(now)
	return err
}

// Confirm applies DraftFinal, if there is anything to confirm.
func (d *Direct) Confirm(now chain.Time, alone bool) error {
	if d.Proofs.DraftFinal(now, alone) == nil {
		return nil
	}
	if err := d.tickAndApply(now, func() (*Change, error) { return d.Proofs.DraftFinal(now, alone), nil }); err != nil {
		return err
	}
	_, err := d.Tick(now) // the epoch may have waited for this
	return err
}

// Accept makes a checked proof final with no wait for its notice.
func (d *Direct) Accept(now chain.Time, proof anchor.Proof) error {
	if err := d.Take(now, proof); err != nil {
		return err
	}
	return d.Confirm(now, true)
}

// Prove checks a run of commit certificates, and accepts it.
func (d *Direct) Prove(now chain.Time, run []chain.Certificate, custodians ...anchor.Custodian) error {
	if _, err := d.Tick(now); err != nil {
		return err
	}
	proof, err := d.Proofs.Checker().Check(run, custodians...)
	if err != nil {
		return err
	}
	return d.Accept(now, proof)
}

// TakeBack applies DraftBack, and counts the entries that were added.
func (d *Direct) TakeBack(entries []anchor.Entry) (int, error) {
	held := d.log.Len()
	err := d.applyDraft(d.DraftBack(0, entries))
	return int(d.log.Len() - held), err
}

// SkipTo applies DraftSkip.
func (d *Direct) SkipTo(s *anchor.Summary) error { return d.applyDraft(d.DraftSkip(0, s)) }
