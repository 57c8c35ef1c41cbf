package authority

import (
	"slices"
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// An Announcement is a notice before it is signed.
type Announcement struct {
	Block chain.Header `json:"block"`
	Time  chain.Time   `json:"time"`
	// Inherited means that it is from before the roll call, and so its block may be final already.
	Inherited bool `json:"inherited,omitempty"`
}

func (n *Announcement) equals(other *Announcement) bool {
	return n == other || (n != nil && other != nil && *n == *other)
}

// A Pending proof waits until a quorum has saved its notice. It never changes.
type Pending struct {
	anchor.Notice
	// Needs counts the entries that a validator must hold to check the notice.
	Needs     uint64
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
	if a.pending == nil || !a.pending.IsSavedBy(entries, noted) {
		return
	}
	if a.savers.of != a.pending {
		a.savers = savers{a.pending, map[chain.Key]bool{}}
	}
	a.savers.keys[reader] = true
}

// NoticeSaved returns the stake that has saved the pending notice, of the set which a roll call would go by.
func (a *Authority) NoticeSaved() (chain.Stake, *chain.Set) {
	set := a.log.SetAt(a.log.Required())
	if a.savers.of != a.pending {
		return 0, set
	}
	return set.StakeOf(func(key chain.Key) bool { return a.savers.keys[key] }), set
}

// Pending returns the proof that waits, or nil.
func (a *Authority) Pending() *Pending { return a.pending }

// announce forgets the proofs that the log has passed, or that a new fork has discarded. It then signs the agreed
// announcement, unless that is signed already.
func (a *Authority) announce(signed *Pending) {
	for len(a.agreed.Taken) > 0 && !a.log.Awaits(a.agreed.Taken[0]) {
		a.agreed.Taken = a.agreed.Taken[1:]
	}
	switch n := a.agreed.Announced; {
	case n == nil || !a.log.Awaits(n.Block):
		a.agreed.Announced, a.pending = nil, nil
	case signed == nil:
		a.pending = &Pending{Notice: a.log.SignNotice(a.key, n.Block, n.Time), Needs: a.log.LenFor(n.Block), Inherited: n.Inherited}
	}
}

// take keeps only one block for each notice to come, once many wait.
func (a *Authority) take(block chain.Header) {
	taken := a.agreed.Taken
	if n := len(taken); n > anchor.MaxProof && block.Height <= taken[n-2].Height+anchor.MaxProof {
		taken = taken[:n-1]
	}
	a.agreed.Taken = append(slices.Clip(taken), block)
}

// assumed is the log as it will be once every proof that was taken is in it.
func (a *Authority) assumed() *anchor.Log {
	if len(a.agreed.Taken) == 0 {
		return a.log
	}
	return a.log.Assuming(a.agreed.Taken)
}

// Checker checks the proof that follows all that were taken. It may run on another goroutine.
func (a *Authority) Checker() *anchor.Checker { return a.assumed().Checker(a.verifier) }

// DraftProof takes a checked proof, and returns nil if it is no news. It fails if a deadline has passed since the check.
func (a *Authority) DraftProof(now chain.Time, proof anchor.Proof) (*Change, error) {
	last, err := a.assumed().Advance(proof)
	if last == nil {
		return nil, err
	}
	c := a.Draft(now)
	c.Taken, c.Announced = last, a.announcementAfter(now, a.log.Checkpoint().Height, append(slices.Clip(a.agreed.Taken), *last))
	return c, nil
}

// announcementAfter returns the one that should stand at a checkpoint. A new one is of as many proofs as a single one
// could hold, so that slow validators don't set the pace.
func (a *Authority) announcementAfter(now chain.Time, checkpoint chain.Height, taken []chain.Header) *Announcement {
	if n := a.agreed.Announced; n != nil && n.Block.Height > checkpoint && (n.Inherited || !a.isLate(now, &n.Block)) {
		return n
	}
	count := sort.Search(len(taken), func(i int) bool { return taken[i].Height > checkpoint+anchor.MaxProof })
	if count == 0 || taken[count-1].Height <= checkpoint || a.isLate(now, &taken[count-1]) {
		return nil
	}
	return &Announcement{Block: taken[count-1], Time: now}
}

// DraftInherited takes back a notice from before the roll call, and returns nil unless it is the highest yet.
func (a *Authority) DraftInherited(now chain.Time, n *anchor.Notice) (*Change, error) {
	if !a.log.Awaits(n.Block) || (a.pending != nil && a.pending.Block.Height >= n.Block.Height) {
		return nil, nil
	}
	if err := a.log.CheckNotice(a.verifier, n); err != nil {
		return nil, err
	}
	c := a.Draft(now)
	c.Announced = &Announcement{Block: n.Block, Time: n.Time, Inherited: true}
	return c, nil
}

// DraftFinal logs the pending proof once a quorum has its notice, or at once if the anchor is alone, and announces
// the next. DraftEpoch must have had nothing to do, or the block may be late.
func (a *Authority) DraftFinal(now chain.Time, alone bool) *Change {
	p := a.pending
	if p == nil {
		return nil
	}
	if saved, set := a.NoticeSaved(); !alone && !set.IsQuorum(saved) {
		return nil
	}
	c := a.Draft(now, anchor.Entry{Proof: &p.Block})
	c.Announced = a.announcementAfter(now, p.Block.Height, a.agreed.Taken)
	if p.Inherited { // a deadline may have passed in the outage, and the proof came before it
		c.Time = p.Time
	}
	return c
}
