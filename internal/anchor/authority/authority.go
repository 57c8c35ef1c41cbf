// Package authority owns the one writer of the anchor's log: what may enter it,
// and its files. It has no clock, socket or goroutine, so the simulator runs it.
package authority

import (
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
)

const (
	logName      = "anchor"
	segmentBytes = 64 << 20
)

// ErrStorage means that the log could not be saved. Every later write fails too.
var ErrStorage = errors.New("the anchor can't save its log")

// An Authority is the anchor itself: the only writer of the log. Each call that
// takes the time first starts any epoch that is due, and an entry is on disk
// before anyone can see it. It is not safe for concurrent use.
type Authority struct {
	log        *anchor.Log
	epoch      time.Duration
	key        chain.Signer
	verifier   chain.Verifier
	store      *reclog.Log
	admissions admissions
	failure    error
}

// Open loads the log from dir, or begins one.
func Open(g *chain.Genesis, key chain.Signer, v chain.Verifier, dir disk.Dir, now chain.Time) (*Authority, error) {
	if key.Public() != g.Anchor {
		return nil, fmt.Errorf("key is %s, but genesis names the anchor %s", key.Public(), g.Anchor)
	}
	a := &Authority{log: anchor.NewLog(g), epoch: g.Epoch, key: key, verifier: v, admissions: newAdmissions(g)}
	var saved []anchor.Entry
	var err error
	a.store, err = reclog.OpenOriginal(dir, logName, segmentBytes, func(_ reclog.Ref, record []byte) error {
		saved = append(saved, anchor.Entry{})
		return codec.Decode(record, &saved[len(saved)-1])
	})
	if err != nil {
		return nil, fmt.Errorf("open the anchor's log: %w", err)
	}
	if err := a.resume(saved, now); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

func (a *Authority) resume(saved []anchor.Entry, now chain.Time) error {
	if _, err := a.log.Extend(a.verifier, saved); err != nil {
		return fmt.Errorf("the saved log is damaged or of another chain: %w", err)
	}
	for seq := range a.log.Registrations() {
		a.admissions.admit(new(a.log.Registration(seq)))
	}
	_, err := a.Tick(now)
	return err
}

// Close releases the log's files.
func (a *Authority) Close() error { return a.store.Close() }

// Log returns the live log, for reading only.
func (a *Authority) Log() *anchor.Log { return a.log }

// Standing returns a key's stake and next nonce after all posted registrations.
func (a *Authority) Standing(key chain.Key) anchor.Standing { return a.admissions.keys[key] }

// Head answers a challenge with the log's present length.
func (a *Authority) Head(challenge chain.Hash) anchor.Head {
	head := anchor.Head{Challenge: challenge, Len: a.log.Len(), Hash: a.log.Hash()}
	head.Signature = a.key.Sign(head.Digest(a.log.ChainID()))
	return head
}

// Tick starts the next epoch if it is due, and returns when to call again.
// An outage ends one epoch, however long it was: skipping epochs would make
// registrations overdue that nobody had the chance to prove.
func (a *Authority) Tick(now chain.Time) (next chain.Time, err error) {
	if a.failure != nil {
		return 0, a.failure
	}
	if a.log.Len() == 0 || now >= a.log.Epoch().Ends {
		epoch := anchor.Epoch{Number: a.log.Epochs(), Ends: now.Add(a.epoch)}
		err = a.publish(now, anchor.Entry{Epoch: &epoch})
	}
	return a.log.Epoch().Ends, err
}

// An Outcome is a registration's sequence number, or why it was refused.
type Outcome struct {
	Seq uint64
	Err error
}

// Register posts one registration.
func (a *Authority) Register(now chain.Time, r chain.Registration) (seq uint64, err error) {
	outcomes, err := a.RegisterAll(now, []chain.Registration{r})
	if err != nil {
		return 0, err
	}
	return outcomes[0].Seq, outcomes[0].Err
}

// RegisterAll posts registrations in order, with one disk sync for them all.
func (a *Authority) RegisterAll(now chain.Time, registrations []chain.Registration) ([]Outcome, error) {
	if _, err := a.Tick(now); err != nil {
		return nil, err
	}
	claims := make([]chain.Claim, len(registrations))
	for i := range registrations {
		claims[i] = registrations[i].Claim(a.log.ChainID())
	}
	outcomes := make([]Outcome, len(registrations))
	for _, i := range a.verifier.Forged(claims) {
		outcomes[i].Err = errors.New("registration is not signed by its key for this chain")
	}
	var entries []anchor.Entry
	for i, r := range registrations {
		if outcomes[i].Err == nil {
			outcomes[i].Err = a.admissions.check(&r)
		}
		if outcomes[i].Err == nil {
			outcomes[i].Seq = a.log.Registrations() + uint64(len(entries))
			a.admissions.admit(&r)
			entries = append(entries, anchor.Entry{Registration: &r})
		}
	}
	if err := a.publish(now, entries...); err != nil {
		return nil, err
	}
	return outcomes, nil
}

// Prove checks a run of commit certificates and makes its last block the
// checkpoint. Provers see the log late, so blocks that are already anchored are
// skipped, and a run of only those is no error.
func (a *Authority) Prove(now chain.Time, run []chain.Certificate) error {
	if _, err := a.Tick(now); err != nil {
		return err
	}
	proof, err := a.log.CheckProof(a.verifier, run)
	if err != nil {
		return err
	}
	return a.Accept(now, proof)
}

// Checker and Accept are Prove in two steps, for a caller that checks
// signatures on another goroutine.
func (a *Authority) Checker() *anchor.Checker { return a.log.Checker(a.verifier) }

// Accept anchors a checked proof, unless a deadline has passed in the meantime.
func (a *Authority) Accept(now chain.Time, proof anchor.Proof) error {
	if _, err := a.Tick(now); err != nil {
		return err
	}
	last, err := a.log.Advance(proof)
	if err != nil || last == nil {
		return err
	}
	return a.publish(now, anchor.Entry{Proof: last})
}

// publish links, signs and saves entries, and only then folds them.
func (a *Authority) publish(now chain.Time, entries ...anchor.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	a.log.Seal(a.key, now, entries)
	for i := range entries {
		if _, err := a.store.Append(codec.Encode(&entries[i])); err != nil {
			return a.fail(err)
		}
	}
	if err := a.store.Sync(); err != nil {
		return a.fail(err)
	}
	a.log.Append(entries)
	return nil
}

func (a *Authority) fail(err error) error {
	a.failure = fmt.Errorf("%w: %w", ErrStorage, err)
	return a.failure
}
