package authority

import (
	"slices"
	"sort"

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

// Pending returns the proof that waits, or nil. A new fork discards it, and those behind it.
func (a *Authority) Pending() *Pending {
	if a.pending != nil && !a.log.Awaits(a.pending.Block) {
		a.pending, a.taken = nil, nil
	}
	return a.pending
}

// assumed is the log as it will be once every proof that was taken is in it.
func (a *Authority) assumed() *anchor.Log {
	if a.Pending() == nil {
		return a.log
	}
	return a.log.Assuming(a.taken)
}

// Take is Accept for an anchor that may be restored, so the proof waits for Confirm. It reports whether the proof was news.
func (a *Authority) Take(now chain.Time, proof anchor.Proof) (bool, error) {
	if _, err := a.Tick(now); err != nil {
		return false, err
	}
	last, err := a.assumed().Advance(proof)
	if last == nil {
		return false, err
	}
	a.taken = append(a.taken, *last)
	a.announce()
	return true, nil
}

// announce gives one notice for as many of the proofs as a single one could hold, so that slow validators don't set the pace.
func (a *Authority) announce() {
	if a.pending != nil || len(a.taken) == 0 {
		return
	}
	reach := a.log.Checkpoint().Height + anchor.MaxProof
	block := a.taken[sort.Search(len(a.taken), func(i int) bool { return a.taken[i].Height > reach })-1]
	a.pending = &Pending{Notice: a.log.SignNotice(a.key, block), Needs: a.log.LenFor(block)}
}

// Inherit takes back a notice from before this start, if it is the highest yet.
func (a *Authority) Inherit(n *anchor.Notice) error {
	if p := a.Pending(); !a.log.Awaits(n.Block) || (p != nil && p.Block.Height >= n.Block.Height) {
		return nil
	}
	if err := a.log.CheckNotice(a.verifier, n); err != nil {
		return err
	}
	a.pending, a.taken = &Pending{Notice: *n, Needs: a.log.LenFor(n.Block), Inherited: true}, []chain.Header{n.Block}
	return nil
}

// Confirm anchors the pending proof, unless a deadline has passed in the meantime. The next becomes pending.
func (a *Authority) Confirm(now chain.Time) error {
	if _, err := a.Tick(now); err != nil || a.Pending() == nil {
		return err
	}
	if err := a.publish(now, anchor.Entry{Proof: new(a.pending.Block)}); err != nil {
		return err
	}
	a.pending, a.taken = nil, slices.DeleteFunc(a.taken, func(block chain.Header) bool { return !a.log.Awaits(block) })
	a.announce()
	return nil
}

// mayFork is false while a fork would roll back a block that may be final.
func (a *Authority) mayFork() bool { return a.Pending() == nil || !a.pending.Inherited }
