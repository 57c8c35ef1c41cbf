package startup

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// Freshness finds out whether a node's copy of the anchor's log is at least as new as
// its start, and whether the anchor still tells the same history.
type Freshness struct {
	log      *anchor.Log
	verifier chain.Verifier
	// challenge was made when the log had heldLen entries.
	challenge chain.Hash
	heldLen   uint64
	// unread is a head that the log has not reached.
	unread *anchor.Head
	// No fork above oldFork had opened at the first head that agreed with the log, if fresh.
	fresh   bool
	oldFork chain.Fork
	fault   error
	// announced are the hand-overs in the last head, which the log may not have reached. answered says that there has been one.
	announced []chain.Handover
	answered  bool
	// loaded is how far the log on disk went, and start an entry that would do in place of a head.
	loaded footing
	start  askedStart
}

// NewFreshness watches a log that it only reads. The challenge must be new and unguessable.
func NewFreshness(log *anchor.Log, verifier chain.Verifier, challenge chain.Hash) *Freshness {
	return &Freshness{log: log, verifier: verifier, challenge: challenge, heldLen: log.Len(), loaded: footingOf(log)}
}

// Challenge replaces the challenge, which must be new and unguessable.
func (f *Freshness) Challenge(challenge chain.Hash) { f.challenge, f.heldLen = challenge, f.log.Len() }

// Head takes the anchor's answer to the challenge.
func (f *Freshness) Head(head anchor.Head) error {
	if err := f.log.CheckHead(f.verifier, head, f.challenge); err != nil {
		return fmt.Errorf("the anchor's head: %w", err)
	}
	f.announced, f.answered = head.Handovers, true
	if err := f.log.CheckFresh(head, f.heldLen); !errors.Is(err, anchor.ErrGap) {
		f.judge(head, err)
		return f.fault
	}
	// A reader that lags must not chase ever newer heads.
	if f.unread == nil || head.Len < f.unread.Len {
		f.unread = &head
	}
	return nil
}

// Step compares the log with a head that it has now reached.
func (f *Freshness) Step() {
	if head := f.unread; head != nil && f.log.Len() >= head.Len {
		f.judge(*head, f.log.Agrees(*head))
	}
}

func (f *Freshness) judge(head anchor.Head, fault error) {
	if errors.Is(fault, anchor.ErrSummarized) {
		f.unread = nil // the log has moved on too far to say, and the next challenge will
		return
	}
	if len(head.Handovers) < len(f.log.KeysWithin(head.Len).Handovers) {
		f.unread = nil // its key had been retired by then
		return
	}
	f.fault, f.unread = fault, nil
	if fault == nil && !f.fresh {
		f.fresh, f.oldFork = true, f.log.Fork()
		if f.oldFork > f.log.FirstFork() && f.log.Opening(f.oldFork).Index >= head.Len {
			f.oldFork--
		}
	}
}

// Refused takes the reason why the log refused entries that came from the anchor itself.
func (f *Freshness) Refused(err error) {
	if errors.Is(err, anchor.ErrDiverged) {
		f.fault = err
	}
}

// Fresh reports that the log holds every fork that this key can have signed for.
func (f *Freshness) Fresh() bool { return f.fresh }

// NewFork reports that the present fork opened after this start.
func (f *Freshness) NewFork() bool { return f.fresh && f.log.Fork() > f.oldFork }

// Fault says how the anchor contradicts the log, or returns nil.
func (f *Freshness) Fault() error { return f.fault }

// Keys returns the anchor's, by its log or by its last head, and whether there has been a head.
func (f *Freshness) Keys() (_ anchor.Keys, answered bool) {
	keys := f.log.Keys()
	if len(f.announced) > len(keys.Handovers) {
		keys.Handovers = f.announced
	}
	return keys, f.answered
}

// AwaitsHandover reports that the log's next entries are a retired key's. They must come from the anchor, since any peer may have that key.
func (f *Freshness) AwaitsHandover() bool {
	return len(f.announced) > 0 && len(f.announced) > len(f.log.Keys().Handovers)
}
