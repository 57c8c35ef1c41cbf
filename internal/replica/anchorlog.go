package replica

import (
	"cmp"
	"errors"
	"math"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/catchup"
)

// leastRetainedBatch is the fewest bytes that a batch counts for against Config.RetainBytes.
const leastRetainedBatch = 4 << 10

// bridgePatience is how long a node that should skip to a summary takes entries from the anchor alone. A bridge
// starts at the log that the node had when it asked, so a peer that added one entry each time would spoil them all.
const bridgePatience = 30 * time.Second

// startPatience is how long an empty node leaves it to the anchor to start its log. A peer could
// start it inside a gap that a restore has left, and the anchor can't lead a node on from there.
const startPatience = 2 * time.Second

// AnchorEntries takes a run of the anchor's log from the anchor itself.
func (r *Replica) AnchorEntries(entries []anchor.Entry) error {
	err := r.extendAnchorLog(entries)
	r.freshness.Refused(err)
	return err
}

// extendAnchorLog takes entries from the anchor or from a peer. Nothing else can start a reset.
func (r *Replica) extendAnchorLog(entries []anchor.Entry) error {
	save, err := r.anchorLog.Extend(entries)
	if save == nil {
		return err
	}
	// This write is the switch. The lane puts it ahead of any signature for the new fork.
	r.saveAnchorLog(save)

	checkpoint := r.anchor.Checkpoint()
	switch {
	case !r.chainIsOpen():
	case r.anchor.Fork() > r.fork:
		r.reset()
	case checkpoint.Height > r.chain.Head().Height:
		r.jumpTo(checkpoint)
	default:
		r.requireOnChain(checkpoint)
	}
	return err
}

func (r *Replica) saveAnchorLog(job anchorcopy.Job) {
	if job != nil {
		r.jobs.Run(Durable, "save the anchor's log", job, nil)
	}
}

// Summarized returns the length that a summary must pass to be of use to this node.
func (r *Replica) Summarized() uint64 {
	if r.anchor.Len() == 0 && !r.allBlocksAnchored() {
		return math.MaxUint64
	}
	return r.anchorLog.Summarized()
}

// AnchorBase returns the summary that this node's copy of the log starts from, or nil if the copy is whole.
func (r *Replica) AnchorBase() *anchor.Summary { return r.anchorLog.Base() }

// AnchorSummary takes a summary from the anchor itself, with its bridge from this node's log if there is one.
func (r *Replica) AnchorSummary(s *anchor.Summary, bridge *anchor.Bridge) error {
	err := r.takeSummary(s, bridge)
	if err == nil && s.Last.Proof != nil && s.Len() > r.anchor.Len() && r.farBehind(s) {
		r.awaitsBridge, r.bridgeTo = r.now.Add(bridgePatience), s.Len()
	}
	r.freshness.Refused(err)
	return err
}

func (r *Replica) takeSummary(s *anchor.Summary, bridge *anchor.Bridge) error {
	if s.Last.Proof == nil || s.Len() <= r.anchor.Len() {
		save, err := r.anchorLog.Keep(s)
		r.saveAnchorLog(save)
		return err
	}
	if !r.allBlocksAnchored() || !r.farBehind(s) {
		return nil
	}
	save, err := r.anchorLog.SkipTo(s, bridge)
	if errors.Is(err, anchor.ErrGap) {
		return nil // only the anchor can bridge, and it may have answered for a shorter log
	} else if err != nil {
		return err
	}
	r.saveAnchorLog(save)
	r.cfg.Log.Info("starting from the anchor's summary", "entries", s.Len(), "height", s.Last.Proof.Height)
	if r.chainIsOpen() {
		if r.anchor.Fork() > r.fork {
			r.enterFork()
		}
		r.jumpTo(r.anchor.Checkpoint())
	}
	return nil
}

// allBlocksAnchored must hold for a skip, since a summary does not say where old forks were cut.
// A node that reads on gets there at the next proof past its head, or at the next reset.
func (r *Replica) allBlocksAnchored() bool {
	return !r.chainIsOpen() || r.chain.Head() == r.anchor.Checkpoint()
}

// farBehind reports that this node would keep no receipt from before a summary, and so needs no proof from there.
func (r *Replica) farBehind(s *anchor.Summary) bool {
	have := max(r.chain.Published().Tip.Seq, r.cfg.Store.Base().Tip.Seq)
	return r.anchor.Len() == 0 || have == 0 || s.Last.Proof.Tip.Seq > have+uint64(r.cfg.RetainBytes/leastRetainedBatch)
}

// hearAnchorLog takes what a peer relays.
func (r *Replica) hearAnchorLog(p *peer, m *wire.Message) {
	if r.anchor.Len() == 0 && (m.Summary != nil || len(m.Entries) > 0) {
		if r.awaitsAnchor = cmp.Or(r.awaitsAnchor, r.now.Add(startPatience)); r.now < r.awaitsAnchor {
			return
		}
	}
	if m.Summary != nil {
		r.net.Shun(p, &r.forgedLog, r.takeSummary(m.Summary, nil))
	}
	if r.now < r.awaitsBridge && r.anchor.Len() < r.bridgeTo {
		return
	}
	if err := r.extendAnchorLog(m.Entries); !errors.Is(err, anchor.ErrGap) {
		r.net.Shun(p, &r.forgedLog, err)
	}
}

// relayAnchorLog starts an empty peer from the newest summary. One whose part of the log is gone here must ask the anchor.
func (r *Replica) relayAnchorLog(from uint64, m *wire.Message) {
	if s := r.anchorLog.Newest(); from == 0 && s != nil {
		m.Summary, from = s, s.Len()
	}
	if from >= r.anchor.First() {
		m.Entries = r.anchor.Entries(from, catchup.MaxEntries)
	}
}
