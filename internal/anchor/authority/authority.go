// Package authority owns the one writer of the anchor's log: what may enter it,
// and its files. It has no clock, socket or goroutine, so the simulator runs it.
package authority

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/release"
)

// ErrStorage means that the log could not be saved. Every later write fails too.
var ErrStorage = errors.New("the anchor can't save its log")

// An Authority is one member's copy of the anchor's log, and its only writer. The leader's drafts each Change, and
// every member's applies it once the group has committed it. An entry is on disk before anyone can see it.
// It is not safe for concurrent use.
type Authority struct {
	*drafter
	// Each part drafts one kind of change. Don't keep one, since a log that drops its end gets new ones.
	Proofs   *Proofs
	Stakes   *Stakes
	Rules    *Rules
	Escrow   *Escrow
	Requests *Requests

	ring   *keyring.Ring
	period anchor.Period
	dir    disk.Dir
	shelf  *Shelf
	// summary is the newest, which the log starts from, or nil.
	summary *anchor.Summary
	failure error
	// firstProtocol is what a log that is still empty will start on.
	firstProtocol release.Protocol
}

// A drafter has what every change is drafted from. Only the Authority writes to the log.
type drafter struct {
	genesis *chain.Genesis
	log     *anchor.Log
	// key is the one of the ring that signs for the log as it is.
	key      chain.Signer
	verifier chain.Verifier
	agreed   Agreed
	// announced is the agreed announcement, signed.
	announced *Pending
	timing    timing
}

// SetPeriod replaces anchor.DefaultPeriod, so that a test need not wait hours for a summary.
func (a *Authority) SetPeriod(p anchor.Period) { a.period = p }

// StartOn names the version of a new chain. It means nothing to one that has begun.
func (a *Authority) StartOn(p release.Protocol) { a.firstProtocol = p }

// admit follows entries that the log has just folded.
func (a *Authority) admit(added []anchor.Entry) error {
	for i := range added {
		if err := a.Escrow.deposits.note(&added[i]); err != nil {
			return err
		}
		a.Escrow.payouts.note(&added[i])
		if e := &added[i]; e.Registration != nil {
			a.Stakes.admissions.admit(e.Registration)
		} else if e.Epoch != nil {
			a.timing, a.agreed.Overtime = timing{due: e.Epoch.Ends}, 0
		}
	}
	return a.Escrow.movements.follow(a.log)
}

// Close releases the log's files.
func (a *Authority) Close() error {
	return errors.Join(a.shelf.close(), a.Stakes.admissions.departed.file.Close(), a.Escrow.deposits.file.Close(), a.Escrow.movements.file.Close())
}

// Log returns the live log, for reading only.
func (a *Authority) Log() *anchor.Log { return a.log }

// Shelf returns the whole log as it is on disk.
func (a *Authority) Shelf() *Shelf { return a.shelf }

// Summary returns the newest summary, or nil.
func (a *Authority) Summary() *anchor.Summary { return a.summary }

// Err returns the ErrStorage, ErrNoSecret or ErrSecondHistory that has stopped the anchor, or nil.
func (a *Authority) Err() error { return a.failure }

// Head answers a challenge with the log's present length.
func (a *Authority) Head(challenge chain.Hash) anchor.Head { return a.log.SignHead(a.key, challenge) }

func (a *Authority) fail(err error) error {
	if a.failure == nil {
		a.failure = fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return a.failure
}
