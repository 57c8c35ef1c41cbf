package authority

import (
	"slices"
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A plain notice is of a block that keeps the set. The leader signs it at once, and any number may be out, since a roll
// call that finds one asks the same set whichever it is. Any other notice tells a roll call which set to ask next.
// So the group must agree on it first, and no later one is signed until it is logged or withdrawn.

// An Announcement is a notice that the group agrees on, before it is signed.
type Announcement struct {
	Block chain.Header `json:"block"`
	Time  chain.Time   `json:"time"`
	// Inherited means that it is from before the roll call, and so its block may be final already.
	Inherited bool `json:"inherited,omitempty"`
	// Unnoticed means that it came back as a commit, and so may be from after a deadline that the log has yet to show.
	Unnoticed bool `json:"unnoticed,omitempty"`
}

func (n *Announcement) equals(other *Announcement) bool {
	return n == other || (n != nil && other != nil && *n == *other)
}

// A Pending proof waits until a quorum has saved its notice. It never changes.
type Pending struct {
	anchor.Notice
	Inherited bool
	// CommitsAfter counts the entries with which the block's commit stands in for the notice. It is 0 if that can't.
	CommitsAfter uint64
}

// IsSavedBy reports that a reader has this notice. With enough entries it is on the block's fork, so a higher notice will do too.
func (p *Pending) IsSavedBy(s Saved) bool {
	return s.Entries >= p.After.Len && s.Noted >= p.Block.Height
}

// Notices returns the proofs that wait, by rising height. The slice never changes.
func (ps *Proofs) Notices() []*Pending {
	if ps.announced == nil {
		return slices.Clip(ps.plain)
	}
	return append(slices.Clip(ps.plain), ps.announced)
}

// Pending returns the proof that has waited longest, or nil.
func (ps *Proofs) Pending() *Pending {
	if len(ps.plain) > 0 {
		return ps.plain[0]
	}
	return ps.announced
}

// signAgreed signs the agreed announcement, unless that is signed already or the log has passed it.
func (ps *Proofs) signAgreed() {
	switch n := ps.agreed.Announced; {
	case n == nil || !ps.log.Awaits(n.Block) || (n.Unnoticed && !ps.CountsCommits()):
		ps.agreed.Announced, ps.announced = nil, nil
	case ps.announced == nil:
		ps.announced = &Pending{Notice: ps.log.SignNotice(ps.key, n.Block, n.Time), Inherited: n.Inherited}
	}
}

// SignPlain signs a plain notice for the newest proof if that needs one, and reports whether it did.
func (ps *Proofs) SignPlain(now chain.Time) bool {
	plain, block := ps.plain, ps.nextBlock(now, ps.log.Checkpoint())
	if len(plain) > 0 && ps.isLate(now, &plain[0].Block) {
		ps.plain = nil
	}
	if block == nil || block.Cursor != ps.log.Required() || ps.announced != nil || (len(plain) > 0 && plain[len(plain)-1].Block.Height >= block.Height) {
		return false
	}
	ps.plain = append(plain, &Pending{Notice: ps.log.SignNotice(ps.key, *block, now), CommitsAfter: ps.log.LenForCommit(*block)})
	return true
}

// announcementAfter returns the one that should stand at a checkpoint.
func (ps *Proofs) announcementAfter(now chain.Time, checkpoint chain.Header) *Announcement {
	if n := ps.agreed.Announced; n != nil && n.Block.Height > checkpoint.Height && (n.Inherited || !ps.isLate(now, &n.Block)) {
		return n
	}
	if block := ps.nextBlock(now, checkpoint); block != nil && block.Cursor > max(checkpoint.Cursor, ps.log.Required()) {
		return &Announcement{Block: *block, Time: now}
	}
	return nil
}

// DraftInherited takes back a notice from before the roll call, and returns nil unless it is the highest yet.
func (ps *Proofs) DraftInherited(now chain.Time, n *anchor.Notice) (*Change, error) {
	if !ps.awaitsHigher(n.Block) {
		return nil, nil
	}
	if err := ps.log.CheckNotice(ps.verifier, n); err != nil {
		return nil, err
	}
	c := ps.Draft(now)
	c.Announced = &Announcement{Block: n.Block, Time: n.Time, Inherited: true}
	return c, nil
}

func (ps *Proofs) awaitsHigher(block chain.Header) bool {
	return ps.log.Awaits(block) && (ps.announced == nil || ps.announced.Block.Height < block.Height)
}

// DraftFinal logs the highest proof whose notice a quorum has, or the highest of all if the anchor is alone.
// DraftEpoch must have had nothing to do.
func (ps *Proofs) DraftFinal(now chain.Time, alone bool) *Change {
	notices := ps.Notices()
	count := sort.Search(len(notices), func(i int) bool {
		saved, set := ps.NoticeSaved(notices[i])
		return !alone && !set.IsQuorum(saved)
	})
	if count == 0 {
		return nil
	}
	p := notices[count-1]
	if !p.Inherited && ps.isLate(now, &p.Block) {
		return nil
	}
	return ps.draftProof(now, p)
}

func (ps *Proofs) draftProof(now chain.Time, p *Pending) *Change {
	c := ps.Draft(now, anchor.Entry{Proof: &p.Block})
	c.Announced = ps.announcementAfter(now, p.Block)
	if p.Inherited { // a deadline may have passed in the outage, and the proof came before it
		c.Time = p.Time
	}
	return c
}

// NoticeFor returns the notice that stands for a proof's entry which the log has lost, or nil unless its block could be the next checkpoint.
func (ps *Proofs) NoticeFor(lost *anchor.Entry) *anchor.Notice {
	if n := ps.log.SignNotice(ps.key, *lost.Proof, lost.Time); ps.log.CheckNotice(ps.verifier, &n) == nil {
		return &n
	}
	return nil
}

// DraftFinalAgain logs the block of a NoticeFor. It was final once, so it waits for no quorum. Unless the roll call was
// skipped, that has brought back a notice at least as high, or else no quorum made the block final and this returns nil.
func (ps *Proofs) DraftFinalAgain(now chain.Time, lost *anchor.Notice, skipped bool) *Change {
	if !skipped && (ps.MayFork() || ps.announced.Block.Height < lost.Block.Height) {
		return nil
	}
	return ps.draftProof(now, &Pending{Notice: *lost, Inherited: true})
}
