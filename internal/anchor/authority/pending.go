package authority

import (
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A Pending proof waits until a quorum has saved its notice. It never changes.
type Pending struct {
	anchor.Notice
	// Needs counts the entries that a validator must hold to check the notice.
	Needs uint64
	// Inherited means that it is from before this start, and so its block may be final already.
	Inherited bool
}

// IsSavedBy reports that a reader with so many entries, and the notice of a height, has this one.
// With enough entries it is on the block's fork, so a higher notice will do too.
func (p *Pending) IsSavedBy(entries uint64, noted chain.Height) bool {
	return entries >= p.Needs && noted >= p.Block.Height
}

// savers holds the validators that have saved one pending proof's notice.
type savers struct {
	of   *Pending
	keys map[chain.Key]bool
}

// CountSaver takes a reader's word on what it holds.
func (a *Authority) CountSaver(reader chain.Key, entries uint64, noted chain.Height) {
	p := a.Pending()
	if p == nil || !p.IsSavedBy(entries, noted) {
		return
	}
	if a.savers.of != p {
		a.savers = savers{p, map[chain.Key]bool{}}
	}
	a.savers.keys[reader] = true
}

// NoticeSaved returns the stake that has saved the pending notice, of the set which a roll call would go by.
func (a *Authority) NoticeSaved() (chain.Stake, *chain.Set) {
	set := a.log.SetAt(a.log.Required())
	if a.savers.of != a.Pending() {
		return 0, set
	}
	return set.StakeOf(func(key chain.Key) bool { return a.savers.keys[key] }), set
}

// Pending returns the proof that waits, or nil.
func (a *Authority) Pending() *Pending {
	a.dropStale()
	return a.pending
}

// dropStale forgets the proofs that the log has passed, or that a new fork has discarded.
func (a *Authority) dropStale() {
	for len(a.taken) > 0 && !a.log.Awaits(a.taken[0]) {
		a.taken = a.taken[1:]
	}
	if a.pending != nil && !a.log.Awaits(a.pending.Block) {
		a.pending = nil
	}
}

// assumed is the log as it will be once every proof that was taken is in it.
func (a *Authority) assumed() *anchor.Log {
	if a.dropStale(); len(a.taken) == 0 {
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
	a.announce(now)
	return true, nil
}

// next returns the last block of as many proofs as a single one could hold, so that slow validators don't set the pace.
func (a *Authority) next() *chain.Header {
	a.dropStale()
	reach := a.log.Checkpoint().Height + anchor.MaxProof
	if count := sort.Search(len(a.taken), func(i int) bool { return a.taken[i].Height > reach }); count > 0 {
		return &a.taken[count-1]
	}
	return nil
}

// announce signs the next notice. Past the deadline, no block that lacks a due registration is made final.
func (a *Authority) announce(now chain.Time) {
	isLate := func(block *chain.Header) bool { return now >= a.due && a.isDue(block.Cursor) }
	if p := a.Pending(); p != nil && (p.Inherited || !isLate(&p.Block)) {
		return
	}
	a.pending = nil
	if block := a.next(); block != nil && !isLate(block) {
		a.pending = &Pending{Notice: a.log.SignNotice(a.key, *block, now), Needs: a.log.LenFor(*block)}
	}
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

// recountNeeds has an inherited notice wait for this start's first entry too.
func (a *Authority) recountNeeds() {
	if p := a.Pending(); p != nil {
		a.pending = &Pending{Notice: p.Notice, Needs: a.log.LenFor(p.Block), Inherited: p.Inherited}
	}
}

// Confirm anchors the pending proof once a quorum has its notice, or at once if the anchor is alone, unless
// a deadline has passed in the meantime. The next becomes pending.
func (a *Authority) Confirm(now chain.Time, alone bool) error {
	p := a.Pending()
	if saved, set := a.NoticeSaved(); p == nil || (!alone && !set.IsQuorum(saved)) {
		return nil
	}
	if _, err := a.Tick(now); err != nil || a.Pending() != p {
		return err
	}
	accepted := now
	if p.Inherited { // a deadline may have passed in the outage, and the proof came before it
		accepted = p.Time
	}
	if err := a.publish(accepted, anchor.Entry{Proof: &p.Block}); err != nil {
		return err
	}
	a.announce(now)
	_, err := a.Tick(now) // the epoch may have waited for this
	return err
}

// overtime returns how long an epoch that is due must still wait: for a proof after an outage, or for the notice of one that came in time.
func (a *Authority) overtime(now chain.Time) (until chain.Time) {
	switch a.announce(now); {
	case !a.mayFork():
		return now.Add(a.epoch)
	case !a.isDue(a.log.Required()):
		return 0
	case a.pending != nil:
		return max(a.due, a.graceEnds).Add(grace)
	}
	return a.graceEnds
}

func (a *Authority) isDue(seq uint64) bool {
	return seq < a.log.Registrations() && a.log.DueEpoch(seq) == a.log.Epoch().Number
}

// mayFork is false while a fork would roll back a block that may be final.
func (a *Authority) mayFork() bool { return a.Pending() == nil || !a.pending.Inherited }
