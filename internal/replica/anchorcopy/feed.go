package anchorcopy

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/jobs"
)

// leastRetainedBatch is the fewest bytes that a batch counts for against FeedConfig.RetainBytes.
const leastRetainedBatch = 4 << 10

// bridgePatience is how long a node that should skip to a summary takes entries from the anchor alone. A bridge
// starts at the log that the node had when it asked, so a peer that added one entry each time would spoil them all.
const bridgePatience = 30 * time.Second

// StartPatience is how long an empty node leaves it to the anchor to start its log. A peer could
// start it inside a gap that a restore has left, and the anchor can't lead a node on from there.
const StartPatience = 2 * time.Second

// FeedConfig is all that a Feed may touch.
type FeedConfig struct {
	Copy        *Copy
	Clock       *alarm.Alarm
	Jobs        *jobs.Runner
	Log         *slog.Logger
	RetainBytes int64
	RetainFor   time.Duration
	// Archive says that the node keeps one, which takes a block only with the anchor's entry for it.
	Archive bool
	// AllAnchored reports that the node has no block past the checkpoint. A node that can read on skips only then, so that
	// it keeps its orphans. It gets there at the next proof past its head, or at the next reset.
	AllAnchored func() bool
	// Newest returns the number of the newest batch that the node has executed.
	Newest func() uint64
	// Extended and Skipped follow a change of the log, once its write is queued.
	Extended, Skipped func()
	// Switched, if set, is told each version of the protocol that is on, before anything else acts on it.
	Switched func(release.Protocol)
	// Acknowledge follows the saving of a notice that no poll has brought.
	Acknowledge func()
}

// A Feed decides what a Copy takes from the anchor and from peers, and saves it. Nothing else can start a reset.
type Feed struct {
	cfg FeedConfig
	log *anchor.Log
	// Until awaitsBridge, peers add nothing to a log that is shorter than bridgeTo.
	awaitsBridge chain.Time
	bridgeTo     uint64
	// Until awaitsAnchor, they add nothing to an empty one. It is set when one first tries.
	awaitsAnchor chain.Time
	// roll names a roll call that the node has told what it holds, or is zero.
	roll chain.Hash
	// waived means that the log in memory is no longer the one on disk, and so must not change.
	waived bool
	// protocol is the last that Switched was told.
	protocol release.Protocol
	notices  notices
}

// NewFeed returns a Feed that waits for nothing yet.
func NewFeed(cfg FeedConfig) *Feed {
	f := &Feed{cfg: cfg, log: cfg.Copy.Log(), notices: notices{wanted: cfg.Copy.promised, saved: cfg.Copy.promised}}
	f.noteProtocol()
	return f
}

func (f *Feed) noteProtocol() {
	if on := f.log.Protocol(); on != f.protocol && f.cfg.Switched != nil {
		f.protocol = on
		f.cfg.Switched(on)
	}
}

// stopIfTooOld ends the node at the anchor's word that it can't read on, since the chain goes on by rules that it lacks.
func (f *Feed) stopIfTooOld(err error) {
	if errors.Is(err, anchor.ErrTooOld) {
		f.cfg.Jobs.Fail(err)
	}
}

// Entries takes a run of the log.
func (f *Feed) Entries(entries []anchor.Entry) error {
	if f.waived {
		return nil
	}
	save, err := f.cfg.Copy.Extend(entries)
	f.stopIfTooOld(err)
	if save != nil {
		f.cfg.Log.Debug("anchored", "height", f.log.Checkpoint().Height)
		f.noteProtocol()
		// This write is the switch. The lane puts it ahead of any signature for the new fork.
		f.save(save)
		f.cfg.Extended()
	}
	return err
}

// ErrWaived stops a node so that it can start again, since all that it knows was built on the entries that it has dropped.
var ErrWaived = errors.New("the node has dropped the end of its copy of the anchor's log, which a restore of the anchor had lost")

// Waive takes the anchor's leave to drop the end of the log, of which so many entries must stay.
func (f *Feed) Waive(w *anchor.Waiver, needs uint64) error {
	save, err := f.cfg.Copy.Waive(w, needs)
	if err == nil && !f.waived {
		f.waived = true
		f.cfg.Jobs.Run(jobs.Durable, "save the anchor's log", save, func() { f.cfg.Jobs.Fail(ErrWaived) })
	}
	return err
}

// Summarized returns the length that a summary must pass to be of use to this node.
func (f *Feed) Summarized() uint64 {
	if f.log.Len() == 0 && !f.cfg.AllAnchored() {
		return math.MaxUint64
	}
	return f.cfg.Copy.Summarized()
}

// Summary takes one from the anchor itself, with its bridge from this node's log if there is one.
func (f *Feed) Summary(s *anchor.Summary, bridge *anchor.Bridge) error {
	err := f.takeSummary(s, bridge)
	if err == nil && f.isAhead(s) && f.farBehind(s) {
		f.awaitsBridge, f.bridgeTo = f.cfg.Clock.Now().Add(bridgePatience), s.Len()
	}
	return err
}

func (f *Feed) takeSummary(s *anchor.Summary, bridge *anchor.Bridge) error {
	if !f.isAhead(s) {
		save, err := f.cfg.Copy.Keep(s)
		f.save(save)
		return err
	}
	if !f.cfg.AllAnchored() || !f.farBehind(s) {
		return nil
	}
	return f.skipped(f.cfg.Copy.SkipTo(s, bridge))
}

// ErrStranded means that a node can neither read on nor skip.
var ErrStranded = errors.New("the anchor lost the entries that say which of this node's blocks a reset discarded; " +
	"unless a peer still relays them, stop the node, empty its data folder and start it again")

// Gap is Summary when the entries before it are lost, so the node skips whatever it retains.
// If a reset lies between, the summary must say where that cut the node's fork.
func (f *Feed) Gap(s *anchor.Summary, bridge *anchor.Bridge) error {
	if !f.isAhead(s) {
		return nil
	}
	if err := f.log.CheckSummary(f.cfg.Copy.verifier, s); err != nil {
		return err
	}
	if _, err := s.Lineage(); err != nil { // one that can't be read shows no cut either
		return f.skipped(nil, err)
	}
	switch _, cutKnown := s.Cut(f.log.Fork()); {
	case !f.cfg.AllAnchored() && s.Last.Proof.Fork != f.log.Fork() && !cutKnown:
		return ErrStranded
	case bridge == nil:
		return f.skipped(f.cfg.Copy.SkipGap(s))
	}
	return f.skipped(f.cfg.Copy.SkipTo(s, bridge))
}

func (f *Feed) skipped(save Job, err error) error {
	if err != nil {
		f.stopIfTooOld(err)
		return unlessGap(err) // only the anchor can bridge, and it may have answered for a shorter log
	}
	f.noteProtocol()
	f.save(save)
	f.cfg.Log.Info("starting from the anchor's summary", "entries", f.log.Len(), "height", f.log.Checkpoint().Height)
	f.cfg.Skipped()
	return nil
}

func (f *Feed) isAhead(s *anchor.Summary) bool {
	return !f.waived && s.Last.Proof != nil && s.Len() > f.log.Len()
}

// farBehind reports that this node would keep no receipt from before a summary, and so needs no proof from there.
func (f *Feed) farBehind(s *anchor.Summary) bool {
	have := f.cfg.Newest()
	isNew, pastRetained := f.log.Len() == 0 || have == 0, s.Last.Proof.Tip.Seq > have+uint64(f.cfg.RetainBytes/leastRetainedBatch)
	return isNew || (pastRetained && !f.cfg.Archive && (f.cfg.RetainFor == 0 || f.cfg.Clock.Now().Sub(s.Last.Time) >= f.cfg.RetainFor))
}

// Answering lets peers add only what leads past the outcome of a roll call, or of a later one. The anchor may have signed
// on from the log that it was told of, and a reset that it has lost would then set its own quorum against it.
func (f *Feed) Answering(roll chain.Hash) {
	f.roll, f.notices.wanted.Roll = roll, cmp.Or(roll, f.notices.wanted.Roll)
}

// IsAnswering reports that the node has been asked by a roll call, and has not read its outcome.
func (f *Feed) IsAnswering() bool { return !f.keepsAnswer(nil) }

// Inherit has the node save a roll call that its key has answered elsewhere, unless it has a later one.
func (f *Feed) Inherit(roll chain.Hash) {
	if anchor.RollOutranks(roll, f.notices.wanted.Roll) {
		f.notices.wanted.Roll = roll
	}
}

// keepsAnswer goes only by the new part of a run, since the rest is never verified.
func (f *Feed) keepsAnswer(entries []anchor.Entry) bool {
	ends := func(roll chain.Hash) bool { return roll == f.roll || anchor.RollOutranks(roll, f.roll) }
	return f.roll.IsZero() || f.holdsOutcome(ends) ||
		slices.ContainsFunc(entries, func(e anchor.Entry) bool { return e.Index >= f.log.Len() && isOutcome(&e, ends) })
}

// HasOutcome reports that the log holds the entry which ended that very roll call. A later name
// does not show that it is over, since an anchor may have been restored with its clock set back.
func (f *Feed) HasOutcome(roll chain.Hash) bool {
	return f.holdsOutcome(func(ended chain.Hash) bool { return ended == roll })
}

func (f *Feed) holdsOutcome(of func(roll chain.Hash) bool) bool {
	return slices.ContainsFunc(f.log.Lineage(), func(start anchor.Prefix) bool {
		return start.Len > f.log.First() && isOutcome(&f.log.Entries(start.Len-1, 1)[0], of)
	})
}

func isOutcome(e *anchor.Entry, of func(roll chain.Hash) bool) bool {
	return e.Token != nil && e.Record != nil && of(*e.Record)
}

// Hear takes what a peer relays, and returns an error if that is forged. The summary may be nil.
func (f *Feed) Hear(summary *anchor.Summary, entries []anchor.Entry) (err error) {
	if !f.keepsAnswer(entries) {
		return nil
	}
	now := f.cfg.Clock.Now()
	if f.log.Len() == 0 && (summary != nil || len(entries) > 0) {
		f.awaitsAnchor = cmp.Or(f.awaitsAnchor, now.Add(StartPatience))
		if now < f.awaitsAnchor {
			return nil
		}
	}
	if summary != nil {
		err = f.takeSummary(summary, nil)
	}
	if now < f.awaitsBridge && f.log.Len() < f.bridgeTo {
		return err
	}
	return cmp.Or(err, unlessGap(f.Entries(entries)))
}

// Relay returns up to limit entries for a peer, and starts an empty one from the newest
// summary. One whose part of the log is gone here must ask the anchor.
func (f *Feed) Relay(from uint64, limit int) (summary *anchor.Summary, entries []anchor.Entry) {
	if newest := f.cfg.Copy.Newest(); from == 0 && newest != nil {
		summary, from = newest, newest.Len()
	}
	if from >= f.log.First() {
		entries = f.log.Entries(from, limit)
	}
	return summary, entries
}

// Forget drops what only blocks before a height need.
func (f *Feed) Forget(oldest chain.Height) {
	save, err := f.cfg.Copy.Forget(oldest)
	f.save(save)
	if err != nil {
		f.cfg.Jobs.Fail(err)
	}
}

func (f *Feed) save(job Job) {
	if job != nil && !f.waived {
		f.cfg.Jobs.Run(jobs.Durable, "save the anchor's log", job, nil)
	}
}

func unlessGap(err error) error {
	if errors.Is(err, anchor.ErrGap) {
		return nil
	}
	return err
}
