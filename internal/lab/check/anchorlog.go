package check

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// An anchorLog is the anchor's log, read afresh by the rules in docs/anchor-protocol.md.
type anchorLog struct {
	entries []anchor.Entry
	proofs  []proof
	resets  []reset
}

type proof struct {
	at     time.Time
	header *chain.Header
}

// A reset is a deadline at which a registration newly became overdue, a renewal or a rescue.
type reset struct {
	fork     chain.Fork
	deadline time.Time
	// base is the checkpoint then, or nil if that was genesis.
	base *chain.Header
}

func (r reset) baseHeight() chain.Height {
	if r.base == nil {
		return 0
	}
	return r.base.Height
}

// readLog folds the longest of the parts' logs. A registration posted in one epoch is overdue when the next ends.
func (j *judge) readLog() {
	j.log = &anchorLog{}
	for _, part := range j.Parts {
		if len(part.Record.Anchor) > len(j.log.entries) {
			j.log.entries = part.Record.Anchor
		}
	}
	j.checkLogLinks()
	var (
		// Of the registrations posted, the first due are due when this epoch ends, and the first past were due before.
		posted, due, past uint64
		ends              chain.Time
		// rescued counts those that the last rescue applied.
		rescued    uint64
		checkpoint *chain.Header
		anchored   chain.Header
	)
	for _, entry := range j.log.entries {
		at := time.UnixMilli(int64(entry.Time))
		switch {
		case entry.Registration != nil:
			posted++
		case entry.Renewal || entry.IsRescue():
			if entry.IsRescue() {
				rescued = posted
			}
			j.log.resets = append(j.log.resets, reset{chain.Fork(len(j.log.resets) + 1), at, checkpoint})
		case entry.Epoch != nil:
			if due > max(past, rescued, anchored.Cursor) {
				j.log.resets = append(j.log.resets, reset{chain.Fork(len(j.log.resets) + 1), at, checkpoint})
			}
			past, due, ends = due, posted, entry.Epoch.Ends
		case entry.Proof != nil:
			required := past
			if entry.Time > ends {
				required = due // an anchor can't put off a deadline by not starting the next epoch
			}
			j.checkProof(entry.Proof, anchored.Height, max(required, rescued))
			checkpoint, anchored = entry.Proof, *entry.Proof
			j.log.proofs = append(j.log.proofs, proof{at, checkpoint})
		}
	}
}

func (j *judge) checkProof(header *chain.Header, checkpoint chain.Height, required uint64) {
	if header.Cursor < required {
		j.add(Registrations, "the anchor accepted block %d with %d registrations, though %d were past their deadline",
			header.Height, header.Cursor, required)
	}
	if fork := chain.Fork(len(j.log.resets)); header.Fork != fork {
		j.add(Registrations, "the anchor accepted block %d of fork %d, though the deadlines required fork %d", header.Height, header.Fork, fork)
	}
	if header.Height <= checkpoint {
		j.add(Finality, "the anchor's checkpoint went from height %d to %d", checkpoint, header.Height)
	}
}

// checkLogLinks makes sure that every part read a prefix of one hash chain.
func (j *judge) checkLogLinks() {
	chainID := j.Parts[0].Record.ChainID
	hashes := []chain.Hash{chainID}
	for i, entry := range j.log.entries {
		if entry.Prev != hashes[i] {
			j.add(Finality, "entry %d of the anchor's log does not follow the one before", i)
		}
		hashes = append(hashes, entry.Hash(chainID))
	}
	for _, part := range j.Parts {
		if log := part.Record.Anchor; len(log) > 0 && log[len(log)-1].Hash(chainID) != hashes[len(log)] {
			j.add(Finality, "part %d was shown another anchor's log than the rest", part.Record.Plan.Part+1)
		}
	}
}

// clockSlack allows for error and drift in the client's reading of the anchor's clock.
const clockSlack = time.Second

// anchoredBy reports whether the anchor had accepted a block of this height by a time, or may have.
func (l *anchorLog) anchoredBy(height chain.Height, at time.Time) bool {
	for _, p := range l.proofs {
		if p.header.Height >= height {
			return !p.at.After(at.Add(clockSlack))
		}
	}
	return len(l.entries) == 0
}
