package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A Change is one step of the anchor, as its leader drafted it. Nothing new in it is signed, so a change that the
// group never commits leaves no statement behind. It must be applied or given up before the next is drafted.
type Change struct {
	// After is the log that it was drafted on.
	After anchor.Prefix `json:"after"`
	// Entries follow that log, dated Time.
	Entries []anchor.Entry `json:"entries,omitempty"`
	Time    chain.Time     `json:"time"`
	// Back was signed before, and follows that log too. Refill is for its newest gap.
	Back   *Piece         `json:"back,omitempty"`
	Refill []anchor.Entry `json:"refill,omitempty"`
	// Drops says that the log is to end at After.
	Drops bool `json:"drops,omitempty"`
	// Announced is the agreed notice that stands from now on. Nil withdraws any other.
	Announced *Announcement `json:"announced,omitempty"`
	// EpochLeft is how long the epoch had still to last, by the leader's clock.
	EpochLeft time.Duration `json:"epoch_left"`
	// Overtime is as in Agreed.
	Overtime time.Duration `json:"overtime,omitempty"`
}

// OpensFork reports that the change is a reset.
func (c *Change) OpensFork() bool {
	return slices.ContainsFunc(c.Entries, func(e anchor.Entry) bool { return e.ForkBlock != nil })
}

// Agreed is what the changes so far have built. The log on disk may be longer, as after a restart.
type Agreed struct {
	Log       anchor.Prefix `json:"log"`
	Announced *Announcement `json:"announced,omitempty"`
	// Overtime is how long all its leaders together have waited for a proof since the epoch was due.
	Overtime time.Duration `json:"overtime,omitempty"`
}

// Agreed returns what Restore takes.
func (a *Authority) Agreed() Agreed { return a.agreed }

// Restore goes back or forward to a state whose log is held. Nothing then says when the epoch began, so it may have just begun.
func (a *Authority) Restore(now chain.Time, agreed Agreed) {
	a.agreed, a.announced, a.timing = agreed, nil, timing{due: now.Add(a.log.EpochLength())}
	a.Proofs.signAgreed()
	a.Proofs.ForgetProofs()
}

// Draft returns the change that adds some entries. An epoch must come first, and a renewal after nothing but starts.
func (d *drafter) Draft(now chain.Time, entries ...anchor.Entry) *Change {
	c := &Change{After: d.log.Whole(), Entries: entries, Time: now, Announced: d.agreed.Announced, EpochLeft: d.timing.due.Sub(now), Overtime: d.overtimeAt(now)}
	for i, e := range entries {
		if entries[i] = d.log.WithForkBlock(e); e.Epoch != nil {
			c.EpochLeft, c.Overtime = e.Epoch.Ends.Sub(now), 0
		}
	}
	return c
}

// Redraft returns a change that an earlier group may have committed, so that its entries come out byte for byte
// the same. It returns nil if they no longer follow the log, or would roll back or bar a block that may be final.
func (a *Authority) Redraft(now chain.Time, old *Change) *Change {
	announced, fits := a.Proofs.announcedAfter(old)
	if old.After != a.log.Whole() || len(old.Entries) == 0 || (old.OpensFork() && !a.MayFork()) || !fits {
		return nil
	}
	c := a.Draft(now, old.Entries...)
	c.Time, c.Announced = old.Time, announced
	return c
}

// Apply signs and saves a change that this member drafted, or does nothing with nil. After an error it takes no more.
func (a *Authority) Apply(c *Change) error {
	if a.failure != nil || c == nil {
		return a.failure
	}
	fork, cursor, starts := a.log.Fork(), a.log.Required(), len(a.log.Lineage())
	if err := a.write(c); err != nil {
		return cmp.Or(a.failure, a.fail(err))
	}
	if a.log.Fork() != fork || a.log.Required() != cursor || c.handover() != nil {
		a.Proofs.saved = nil
	}
	if len(a.log.Lineage()) != starts || c.handover() != nil { // either adds to the entries that a notice rests on
		a.announced, a.Proofs.plain = nil, nil
	}
	if !c.Announced.equals(a.agreed.Announced) {
		a.agreed.Announced, a.announced = c.Announced, nil
	}
	a.Proofs.signAgreed()
	a.Proofs.trimProofs()
	return nil
}

func (a *Authority) write(c *Change) error {
	if held, err := a.holds(c.After); err != nil {
		return err
	} else if !held {
		return fmt.Errorf("the group's next change follows %d entries that this log does not hold", c.After.Len)
	}
	a.agreed.Log, a.agreed.Overtime = c.After, c.Overtime
	if c.Drops {
		return a.dropFrom(c.After.Len)
	}
	piece := c.Back
	if piece == nil {
		key, err := a.signerOf(c)
		if err != nil {
			return err
		}
		piece = &Piece{Entries: slices.Clone(c.Entries)}
		a.log.SealAfter(c.After, key, c.Time, piece.Entries)
	}
	if last := piece.last(); last != nil {
		a.agreed.Log = last.Ends(a.log.ChainID())
	}
	return errors.Join(a.adopt(c.After.Len, piece), a.fillGap(c.Refill))
}
