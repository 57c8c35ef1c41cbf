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
func (a *Authority) Notices() []*Pending {
	if a.announced == nil {
		return slices.Clip(a.proofs.plain)
	}
	return append(slices.Clip(a.proofs.plain), a.announced)
}

// Pending returns the proof that has waited longest, or nil.
func (a *Authority) Pending() *Pending {
	if len(a.proofs.plain) > 0 {
		return a.proofs.plain[0]
	}
	return a.announced
}

// signAgreed signs the agreed announcement, unless that is signed already or the log has passed it.
func (a *Authority) signAgreed() {
	switch n := a.agreed.Announced; {
	case n == nil || !a.log.Awaits(n.Block) || (n.Unnoticed && !a.CountsCommits()):
		a.agreed.Announced, a.announced = nil, nil
	case a.announced == nil:
		a.announced = &Pending{Notice: a.log.SignNotice(a.key, n.Block, n.Time), Inherited: n.Inherited}
	}
}

// SignPlain signs a plain notice for the newest proof if that needs one, and reports whether it did.
func (a *Authority) SignPlain(now chain.Time) bool {
	plain, block := a.proofs.plain, a.nextBlock(now, a.log.Checkpoint())
	if len(plain) > 0 && a.isLate(now, &plain[0].Block) {
		a.proofs.plain = nil
	}
	if block == nil || block.Cursor != a.log.Required() || a.announced != nil || (len(plain) > 0 && plain[len(plain)-1].Block.Height >= block.Height) {
		return false
	}
	a.proofs.plain = append(plain, &Pending{Notice: a.log.SignNotice(a.key, *block, now), CommitsAfter: a.log.LenForCommit(*block)})
	return true
}

// announcementAfter returns the one that should stand at a checkpoint.
func (a *Authority) announcementAfter(now chain.Time, checkpoint chain.Header) *Announcement {
	if n := a.agreed.Announced; n != nil && n.Block.Height > checkpoint.Height && (n.Inherited || !a.isLate(now, &n.Block)) {
		return n
	}
	if block := a.nextBlock(now, checkpoint); block != nil && block.Cursor > max(checkpoint.Cursor, a.log.Required()) {
		return &Announcement{Block: *block, Time: now}
	}
	return nil
}

// DraftInherited takes back a notice from before the roll call, and returns nil unless it is the highest yet.
func (a *Authority) DraftInherited(now chain.Time, n *anchor.Notice) (*Change, error) {
	if !a.awaitsHigher(n.Block) {
		return nil, nil
	}
	if err := a.log.CheckNotice(a.verifier, n); err != nil {
		return nil, err
	}
	c := a.Draft(now)
	c.Announced = &Announcement{Block: n.Block, Time: n.Time, Inherited: true}
	return c, nil
}

func (a *Authority) awaitsHigher(block chain.Header) bool {
	return a.log.Awaits(block) && (a.announced == nil || a.announced.Block.Height < block.Height)
}

// DraftFinal logs the highest proof whose notice a quorum has, or the highest of all if the anchor is alone.
// DraftEpoch must have had nothing to do.
func (a *Authority) DraftFinal(now chain.Time, alone bool) *Change {
	notices := a.Notices()
	count := sort.Search(len(notices), func(i int) bool {
		saved, set := a.NoticeSaved(notices[i])
		return !alone && !set.IsQuorum(saved)
	})
	if count == 0 {
		return nil
	}
	p := notices[count-1]
	if !p.Inherited && a.isLate(now, &p.Block) {
		return nil
	}
	return a.draftProof(now, p)
}

func (a *Authority) draftProof(now chain.Time, p *Pending) *Change {
	c := a.Draft(now, anchor.Entry{Proof: &p.Block})
	c.Announced = a.announcementAfter(now, p.Block)
	if p.Inherited { // a deadline may have passed in the outage, and the proof came before it
		c.Time = p.Time
	}
	return c
}

// NoticeFor returns the notice that stands for a proof's entry which the log has lost, or nil unless its block could be the next checkpoint.
func (a *Authority) NoticeFor(lost *anchor.Entry) *anchor.Notice {
	if n := a.log.SignNotice(a.key, *lost.Proof, lost.Time); a.log.CheckNotice(a.verifier, &n) == nil {
		return &n
	}
	return nil
}

// DraftFinalAgain logs the block of a NoticeFor. It was final once, so it waits for no quorum. Unless the roll call was
// skipped, that has brought back a notice at least as high, or else no quorum made the block final and this returns nil.
func (a *Authority) DraftFinalAgain(now chain.Time, lost *anchor.Notice, skipped bool) *Change {
	if !skipped && (a.MayFork() || a.announced.Block.Height < lost.Block.Height) {
		return nil
	}
	return a.draftProof(now, &Pending{Notice: *lost, Inherited: true})
}
