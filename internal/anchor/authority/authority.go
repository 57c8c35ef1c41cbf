// Package authority owns the one writer of the anchor's log: what may enter it,
// and its files. It has no clock, socket or goroutine, so the simulator runs it.
package authority

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
)

// grace is the time that a proof which is due gets after a start, and for its notice.
const grace = 15 * time.Second

// ErrStorage means that the log could not be saved. Every later write fails too.
var ErrStorage = errors.New("the anchor can't save its log")

// An Authority is the anchor itself: the only writer of the log. Each call that
// takes the time first starts any epoch that is due, and an entry is on disk
// before anyone can see it. It is not safe for concurrent use.
type Authority struct {
	log      *anchor.Log
	epoch    time.Duration
	key      chain.Signer
	verifier chain.Verifier
	period   anchor.Period
	dir      disk.Dir
	shelf    *Shelf
	// summary is the newest, which the log starts from, or nil.
	summary    *anchor.Summary
	admissions admissions
	petition   petition
	starts     recentStarts
	pending    *Pending
	savers     savers
	// taken holds the last block of each good proof that is not logged yet.
	taken []chain.Header
	// due is when the epoch ends: the log's Ends, unless the clock has been set since.
	due chain.Time
	// graceEnds is the earliest that a deadline can be missed after a start, since no proof could come during the outage.
	graceEnds chain.Time
	failure   error
}

// Open is Load and a first Tick, for a caller that knows dir to hold all that was ever signed.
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

// SetPeriod replaces anchor.DefaultPeriod, so that a test need not wait hours for a summary.
func (a *Authority) SetPeriod(p anchor.Period) { a.period = p }

// extend folds entries that were signed before this start.
func (a *Authority) extend(entries []anchor.Entry) (added []anchor.Entry, err error) {
	added, err = a.log.Extend(a.verifier, entries)
	for i := range added {
		if e := &added[i]; e.Registration != nil {
			a.admissions.admit(e.Registration)
		} else if e.Epoch != nil {
			a.due = e.Epoch.Ends
		}
	}
	return added, err
}

// TakeBack saves entries that this anchor once signed and its disk lacks, and
// counts them. It returns anchor.ErrDiverged if they are of another history.
func (a *Authority) TakeBack(entries []anchor.Entry) (int, error) {
	if a.failure != nil {
		return 0, a.failure
	}
	if len(entries) > 0 && a.log.Contradicts(a.verifier, &entries[0]) {
		return 0, fmt.Errorf("entry %d: %w", entries[0].Index, anchor.ErrDiverged)
	}
	added, err := a.extend(entries)
	if err != nil {
		return 0, err
	}
	if err := a.save(added); err != nil {
		return 0, err
	}
	return len(added), a.summarize()
}

// SkipTo goes on from a summary that this anchor once signed, when nobody holds the entries between its log and
// that, or hands them back in time. Refill may yet get them.
func (a *Authority) SkipTo(s *anchor.Summary) error {
	if a.failure != nil || s.Len() <= a.log.Len() {
		return a.failure
	}
	if err := cmp.Or(a.log.CheckSummary(a.verifier, s), a.log.CheckSkip(s)); err != nil {
		return err
	}
	from := a.log.Len()
	if err := a.skipGap(s); err != nil {
		return err
	}
	if err := a.shelf.saveGap(from, s); err != nil {
		return a.fail(err)
	}
	return a.saveStart()
}

// Close releases the log's files.
func (a *Authority) Close() error {
	return errors.Join(a.shelf.close(), a.admissions.departed.file.Close())
}

// Log returns the live log, for reading only.
func (a *Authority) Log() *anchor.Log { return a.log }

// Shelf returns the whole log as it is on disk.
func (a *Authority) Shelf() *Shelf { return a.shelf }

// Summary returns the newest summary, or nil.
func (a *Authority) Summary() *anchor.Summary { return a.summary }

// Standing returns a key's stake and next nonce after all posted registrations. A damaged table fails only this call.
func (a *Authority) Standing(key chain.Key) (anchor.Standing, error) {
	return a.admissions.standing(key)
}

// Knows reports that a key has had stake or was removed, as far as the entries that are not lost show.
func (a *Authority) Knows(key chain.Key) (bool, error) {
	if _, held := a.admissions.keys[key]; held || a.log.Removed(key) {
		return true, nil
	}
	nextNonce, err := a.admissions.departed.nextNonce(key)
	return nextNonce > 0, err
}

// Err returns the ErrStorage or ErrSecondHistory that has stopped the anchor, or nil.
func (a *Authority) Err() error { return a.failure }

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
	// An end more than an epoch away was worked out on a clock that ran ahead.
	a.due = min(a.due, now.Add(a.epoch))
	if now >= a.due {
		if until := a.overtime(now); now < until {
			return until, nil
		}
	}
	if a.log.Len() == 0 || now >= a.due {
		a.due, a.graceEnds = now.Add(a.epoch), 0
		err = a.publish(now, anchor.Entry{Epoch: &anchor.Epoch{Number: a.log.Epochs(), Ends: a.due}, New: a.log.Len() == 0})
	}
	return a.due, err
}

// ClockSet says that the clock was moved by step, so that the epoch keeps its real length.
func (a *Authority) ClockSet(step time.Duration) {
	a.due, a.graceEnds = a.due.Add(step), a.graceEnds.Add(step)
}

// A Ruling is a registration's sequence number, or why it was refused.
type Ruling struct {
	Seq uint64
	Err error
}

// Register posts one registration.
func (a *Authority) Register(now chain.Time, r chain.Registration) (seq uint64, err error) {
	rulings, err := a.RegisterAll(now, []chain.Registration{r})
	if err != nil {
		return 0, err
	}
	return rulings[0].Seq, rulings[0].Err
}

// RegisterAll posts registrations in order, with one disk sync for them all.
func (a *Authority) RegisterAll(now chain.Time, registrations []chain.Registration) ([]Ruling, error) {
	if _, err := a.Tick(now); err != nil {
		return nil, err
	}
	claims := make([]chain.Claim, len(registrations))
	for i := range registrations {
		claims[i] = registrations[i].Claim(a.log.ChainID())
	}
	rulings := make([]Ruling, len(registrations))
	for _, i := range a.verifier.Forged(claims) {
		rulings[i].Err = errors.New("registration is not signed by its key for this chain")
	}
	var entries []anchor.Entry
	for i, r := range registrations {
		var was anchor.Standing
		if rulings[i].Err == nil {
			was, rulings[i].Err = a.Standing(r.Key)
			rulings[i].Err = cmp.Or(rulings[i].Err, a.CheckEligible(r.Key), a.admissions.check(&r, was))
		}
		if rulings[i].Err == nil {
			rulings[i].Seq = a.log.Registrations() + uint64(len(entries))
			a.admissions.admit(&r)
			entries = append(entries, anchor.Entry{Registration: &r, New: was.Stake == 0 && a.log.NeedsMark(r.Key)})
		}
	}
	if err := a.publish(now, entries...); err != nil {
		return nil, err
	}
	return rulings, nil
}

// Prove checks a run of commit certificates and makes its last block the
// checkpoint. Provers see the log late, so blocks that are already anchored are
// skipped, and a run of only those is no error.
func (a *Authority) Prove(now chain.Time, run []chain.Certificate, custodians ...anchor.Custodian) error {
	if _, err := a.Tick(now); err != nil {
		return err
	}
	proof, err := a.log.CheckProof(a.verifier, run, custodians...)
	if err != nil {
		return err
	}
	return a.Accept(now, proof)
}

// Checker and Accept are Prove in two steps, for a caller that checks
// signatures on another goroutine.
func (a *Authority) Checker() *anchor.Checker { return a.assumed().Checker(a.verifier) }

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
	entries[0] = a.log.WithForkBlock(entries[0]) // an epoch or a renewal comes alone
	a.log.Seal(a.key, now, entries)
	if err := a.save(entries); err != nil {
		return err
	}
	a.log.Append(entries)
	return a.summarize()
}

func (a *Authority) save(entries []anchor.Entry) error {
	if err := a.shelf.save(entries); err != nil {
		return a.fail(err)
	}
	return nil
}

func (a *Authority) fail(err error) error {
	a.failure = fmt.Errorf("%w: %w", ErrStorage, err)
	return a.failure
}
