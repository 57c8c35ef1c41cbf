package authority

import (
	"cmp"
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
)

// The calls in this file draft a change and apply it at once, with no group and no roll call. They are for tests,
// benchmarks and simulations that need a log and never lose its disk. Most first start any epoch that is due.

// Open is Load and a first Tick.
func Open(g *chain.Genesis, key chain.Signer, v chain.Verifier, dir disk.Dir, now chain.Time) (*Authority, error) {
	a, err := Load(g, key, v, dir)
	if err != nil {
		return nil, err
	}
	if _, err := a.Tick(now); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// Tick applies all that DraftEpoch gives, signs any plain notice, and returns when to call again.
func (a *Authority) Tick(now chain.Time) (next chain.Time, err error) {
	for {
		c, next := a.DraftEpoch(now)
		if err := a.Apply(c); err != nil {
			return next, err
		} else if c == nil {
			a.SignPlain(now)
			return next, nil
		}
	}
}

func (a *Authority) tickAndApply(now chain.Time, draft func() (*Change, error)) error {
	if _, err := a.Tick(now); err != nil {
		return err
	}
	return a.applyDraft(draft())
}

func (a *Authority) applyDraft(c *Change, refusal error) error { return cmp.Or(refusal, a.Apply(c)) }

// Register posts one registration.
func (a *Authority) Register(now chain.Time, r chain.Registration) (seq uint64, err error) {
	rulings, err := a.RegisterAll(now, []chain.Registration{r})
	if err != nil {
		return 0, err
	}
	return rulings[0].Seq, rulings[0].Err
}

// RegisterAll applies DraftRegistrations.
func (a *Authority) RegisterAll(now chain.Time, registrations []chain.Registration) (rulings []Ruling, err error) {
	err = a.tickAndApply(now, func() (c *Change, _ error) {
		c, rulings = a.DraftRegistrations(now, registrations)
		return c, nil
	})
	return rulings, err
}

// Remove applies DraftRemoval, and returns the registration's sequence number.
func (a *Authority) Remove(now chain.Time, key chain.Key) (seq uint64, err error) {
	seq = a.log.Registrations()
	return seq, a.tickAndApply(now, func() (*Change, error) { return a.DraftRemoval(now, key) })
}

// Consider applies DraftRequests.
func (a *Authority) Consider(now chain.Time, request Request) error {
	return a.tickAndApply(now, func() (*Change, error) { return a.DraftRequests(now, request), nil })
}

// Take is AddProof, and announces the proof.
func (a *Authority) Take(now chain.Time, proof anchor.Proof) error {
	if _, err := a.Tick(now); err != nil {
		return err
	}
	if _, err := a.AddProof(proof); err != nil {
		return err
	}
	_, err := a.Tick(now)
	return err
}

// Confirm applies DraftFinal, if there is anything to confirm.
func (a *Authority) Confirm(now chain.Time, alone bool) error {
	if a.DraftFinal(now, alone) == nil {
		return nil
	}
	if err := a.tickAndApply(now, func() (*Change, error) { return a.DraftFinal(now, alone), nil }); err != nil {
		return err
	}
	_, err := a.Tick(now) // the epoch may have waited for this
	return err
}

// Accept makes a checked proof final with no wait for its notice.
func (a *Authority) Accept(now chain.Time, proof anchor.Proof) error {
	if err := a.Take(now, proof); err != nil {
		return err
	}
	return a.Confirm(now, true)
}

// Prove checks a run of commit certificates, and accepts it.
func (a *Authority) Prove(now chain.Time, run []chain.Certificate, custodians ...anchor.Custodian) error {
	if _, err := a.Tick(now); err != nil {
		return err
	}
	proof, err := a.Checker().Check(run, custodians...)
	if err != nil {
		return err
	}
	return a.Accept(now, proof)
}

// TakeBack applies DraftBack, and counts the entries that were added.
func (a *Authority) TakeBack(entries []anchor.Entry) (int, error) {
	held := a.log.Len()
	err := a.applyDraft(a.DraftBack(0, entries))
	return int(a.log.Len() - held), err
}

// SkipTo applies DraftSkip.
func (a *Authority) SkipTo(s *anchor.Summary) error { return a.applyDraft(a.DraftSkip(0, s)) }
