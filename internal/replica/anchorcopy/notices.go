package anchorcopy

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/jobs"
)

// notices are the node's promises on their way to its disk.
type notices struct {
	wanted, saved Promises
	// next waits for its entries to be synced, or is being written. Later notices don't replace it, or a slow disk would save none.
	next    *Promises
	writing bool
	// polled is the last notice that a poll brought. The next poll acknowledges that one.
	polled anchor.Notice
	// repeatedAfter is the last roll call after which the saved notice was acknowledged again.
	repeatedAfter chain.Hash
}

// Notice takes one from the anchor itself, and ignores it unless the log bears it.
func (f *Feed) Notice(n *anchor.Notice) error {
	f.notices.polled = *n
	return f.keepNotice(n)
}

// HearNotice takes one that a peer has pushed, and returns an error if that is forged.
func (f *Feed) HearNotice(n *anchor.Notice) error {
	if n == nil || !f.keepsAnswer(nil) {
		return nil
	}
	return f.keepNotice(n)
}

func (f *Feed) keepNotice(n *anchor.Notice) error {
	held := &f.notices.wanted.Notice
	follows := n.Block.Height > held.Block.Height && n.Block.Cursor >= held.Block.Cursor
	if f.waived || *n == *held || !f.log.Awaits(n.Block) || !f.log.Bears(n) || (!follows && f.stands(held)) {
		return nil
	}
	if err := f.log.CheckNotice(f.cfg.Copy.verifier, n); err != nil {
		return err
	}
	*held = *n
	return nil
}

// stands is false for a notice that the log has passed, that is of a fork which a restore lost, or that the disk has damaged.
func (f *Feed) stands(n *anchor.Notice) bool { return f.log.CheckNotice(f.cfg.Copy.verifier, n) == nil }

// NewestNotice returns the highest that this process has taken, saved or not, or nil if the log has passed it.
// One from before its start counts after a roll call, which needs a quorum's word for it again.
func (f *Feed) NewestNotice() *anchor.Notice {
	if n := &f.notices.wanted; f.log.Awaits(n.Notice.Block) && *n != f.cfg.Copy.promised {
		return &n.Notice
	}
	return nil
}

// Noted returns the height of the newest notice that the node has taken, saved or not, or 0 if the log has passed it.
func (f *Feed) Noted() chain.Height {
	if block := f.notices.wanted.Notice.Block; f.log.Awaits(block) {
		return block.Height
	}
	return 0
}

// SavedNotice returns the one on the disk, or nil if it adds nothing to the log.
func (f *Feed) SavedNotice() *anchor.Notice {
	if n := f.notices.saved.Notice; f.stands(&n) {
		return &n
	}
	return nil
}

// Roll returns the last roll call that the node has been asked by, saved or not.
func (f *Feed) Roll() chain.Hash { return f.notices.wanted.Roll }

// SavedRoll returns the last roll call that the node has saved.
func (f *Feed) SavedRoll() chain.Hash { return f.notices.saved.Roll }

// PollMustWait reports that the notice or roll call which the last poll brought is on its way to the disk. The anchor would only repeat it.
func (f *Feed) PollMustWait() bool {
	n := &f.notices
	lacksPolled := n.saved.Notice.Block.Fork != n.polled.Block.Fork || n.saved.Notice.Block.Height < n.polled.Block.Height
	return n.wanted.Roll != n.saved.Roll || (n.wanted != n.saved && lacksPolled)
}

// Step saves a notice after the entries that it rests on, so that both can be handed back. No vote waits behind that write.
func (f *Feed) Step() {
	f.repeatAfterRollCall()
	n := &f.notices
	if n.next == nil && n.wanted != n.saved {
		n.next = new(n.wanted)
	}
	if n.next == nil || n.writing || f.waived {
		return
	}
	next, isNews := *n.next, n.next.Notice != n.saved.Notice
	if isNews && f.cfg.Copy.Saved() < next.Notice.After.Len {
		return
	}
	n.writing = true
	f.cfg.Jobs.Run(jobs.Parallel, "save the anchor's notice", func() error { return f.cfg.Copy.promises.save(next) }, func() {
		n.saved, n.next, n.writing = next, nil, false
		if isNews && next.Notice != n.polled {
			f.cfg.Acknowledge()
		}
	})
}

// repeatAfterRollCall is for a node that has had the outcome from a peer, while its own poll is still out. The anchor
// needs the notices from before to be acknowledged again, with that entry, and makes nothing final until they are.
func (f *Feed) repeatAfterRollCall() {
	n := &f.notices
	if !f.roll.IsZero() && f.roll != n.repeatedAfter && f.cfg.Copy.Saved() == f.log.Len() && f.SavedNotice() != nil && f.keepsAnswer(nil) {
		n.repeatedAfter = f.roll
		f.cfg.Acknowledge()
	}
}
