package authority

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// CountsCommits is false while a registration is due. A commit bears no time, so a roll call could not tell whether it came too late.
func (d *drafter) CountsCommits() bool { return d.log.TakesCommits() && !d.isDue(d.log.Required()) }

// IsKeptBy reports that a reader holds the block's commit or a higher one, with the entries that a roll call needs to take it back.
func (p *Pending) IsKeptBy(s Saved) bool {
	return p.CommitsAfter > 0 && s.Synced >= p.CommitsAfter && s.Kept >= p.Block.Height
}

// LacksCommit reports that a reader on this log's fork and cursor must hand back a commit before its answer counts.
// A block that commits made final is within one proof of a checkpoint which their savers hold.
func (c *RollCall) LacksCommit(kept chain.Height) bool {
	return c.authority.CountsCommits() && min(kept, c.log.Checkpoint().Height+anchor.MaxProof) > c.Noted()
}

// DraftCommit takes back a commit as DraftInherited does a notice. Its headers start at or below a block that the anchor has signed for.
func (ps *Proofs) DraftCommit(now chain.Time, commit *anchor.Commit, from chain.Header) (*Change, error) {
	block := commit.Certificate.Header
	if !ps.CountsCommits() || !ps.awaitsHigher(block) {
		return nil, nil
	}
	if err := ps.log.CheckCommit(ps.verifier, commit, from); err != nil {
		return nil, err
	}
	c := ps.Draft(now)
	c.Announced = &Announcement{Block: block, Time: now, Inherited: true, Unnoticed: true}
	return c, nil
}

// HasUnnoticed reports that the inherited block came back as a commit.
func (ps *Proofs) HasUnnoticed() bool {
	return ps.agreed.Announced != nil && ps.agreed.Announced.Unnoticed
}

// announcedAfter returns the notice that stands after a change of an earlier group's, or false if the two can't both stand.
// An epoch makes a registration due which an inherited commit lacks. But one that came back before that epoch's end was in time.
func (ps *Proofs) announcedAfter(c *Change) (_ *Announcement, fits bool) {
	n, i := ps.agreed.Announced, slices.IndexFunc(c.Entries, func(e anchor.Entry) bool { return e.Epoch != nil })
	if i < 0 || !ps.HasUnnoticed() || ps.log.Registrations() == ps.log.Required() {
		return n, true
	}
	return &Announcement{Block: n.Block, Time: n.Time, Inherited: true}, n.Time < c.Entries[i].Epoch.Ends
}
