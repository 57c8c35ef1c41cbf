package authority

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A Pending proof waits until a quorum has saved its notice. It never changes, and no other
// takes its place, so the set that must save the next notice is known from the newest.
type Pending struct {
	anchor.Notice
	// Needs counts the entries that a validator must hold to check the notice.
	Needs uint64
	// Inherited means that it is from before this start, and so its block may be final already.
	Inherited bool
}

// Pending returns the proof that waits, or nil. A new fork discards it.
func (a *Authority) Pending() *Pending {
	if a.pending != nil && !a.log.Awaits(a.pending.Block) {
		a.pending = nil
	}
	return a.pending
}

// Announce is Accept for an anchor that may be restored. It makes the proof pending, unless
// another is, and reports whether all its blocks are anchored by now.
func (a *Authority) Announce(now chain.Time, proof anchor.Proof) (anchored bool, err error) {
	if _, err := a.Tick(now); err != nil {
		return false, err
	}
	last, err := a.log.Advance(proof)
	if last != nil && a.Pending() == nil {
		a.pending = &Pending{Notice: a.log.SignNotice(a.key, *last), Needs: a.log.LenFor(last.Cursor)}
	}
	return last == nil && err == nil, err
}

// Inherit takes back a notice from before this start, if it is the highest yet.
func (a *Authority) Inherit(n *anchor.Notice) error {
	if p := a.Pending(); !a.log.Awaits(n.Block) || (p != nil && p.Block.Height >= n.Block.Height) {
		return nil
	}
	if err := a.log.CheckNotice(a.verifier, n); err != nil {
		return err
	}
	a.pending = &Pending{Notice: *n, Needs: a.log.LenFor(n.Block.Cursor), Inherited: true}
	return nil
}

// Confirm anchors the pending proof, unless a deadline has passed in the meantime.
func (a *Authority) Confirm(now chain.Time) error {
	if _, err := a.Tick(now); err != nil || a.Pending() == nil {
		return err
	}
	return a.publish(now, anchor.Entry{Proof: &a.pending.Block})
}

// mayFork is false while a fork would roll back a block that may be final.
func (a *Authority) mayFork() bool { return a.Pending() == nil || !a.pending.Inherited }
