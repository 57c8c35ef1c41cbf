package replay

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A line is the batches that lead from the chain to one tip.
type line struct {
	fork chain.Fork
	tip  chain.BatchRef
	// cert is nil if only the ledger vouches for the tip.
	cert *chain.Certificate
	// batches are oldest first. Unless they are whole, a header before them is lacked.
	batches []*parted
	whole   bool
	// anchored is the number of the last batch that the fork's reset kept.
	anchored uint64
	// storedFrom is 0, or the number from which the disk had the chain's batches before them.
	storedFrom uint64
}

// first returns the number of the first of its batches.
func (l *line) first() uint64 { return l.tip.Seq + 1 - uint64(len(l.batches)) }

// at returns nil for a number that is not among them.
func (l *line) at(seq uint64) *parted {
	if seq < l.first() || seq > l.tip.Seq {
		return nil
	}
	return l.batches[seq-l.first()]
}

// from returns its batches from a number on.
func (l *line) from(seq uint64) []*parted {
	return l.batches[min(max(seq, l.first()), l.tip.Seq+1)-l.first():]
}

func (l *line) has(ref chain.BatchRef) bool {
	b := l.at(ref.Seq)
	return ref == l.tip || (b != nil && b.id == ref.ID)
}

// isRead holds for a batch that is on the chain too, since all its payments have entered.
func (l *line) isRead(seq uint64) bool {
	if b := l.at(seq); b != nil {
		return b.isRead()
	}
	return l.whole && seq < l.first()
}

// earliest returns the first number that the line could owe.
func (l *line) earliest() uint64 {
	if l.whole {
		return l.first()
	}
	return max(l.anchored, l.tip.Seq-min(l.tip.Seq, chain.MostOrphans)) + 1
}

// reads returns the runs of orphans that are read.
func (l *line) reads() (runs []wire.Read) {
	for i, b := range l.batches {
		switch seq := b.header.Seq; {
		case !b.isRead():
		case i > 0 && l.batches[i-1].isRead():
			runs[len(runs)-1].To = seq
		case i == 0 && l.whole:
			runs = append(runs, wire.Read{Tip: l.tip.ID, To: seq})
		default:
			runs = append(runs, wire.Read{Tip: l.tip.ID, From: seq, To: seq})
		}
	}
	return runs
}

// fees returns a function that gives the fees of its orphans, by rising number. They follow from the chain's
// where the line parts from it, and from the enacted changes that the line's own batches make.
func (l *line) fees(book *chain.RuleBook, enacted []chain.LedgerChange) func(*parted) chain.Fees {
	fees, rest := book.Rules().Fees(), l.batches
	if l.whole {
		fees = book.InForceAt(l.first()).Fees()
	}
	return func(b *parted) chain.Fees {
		for ; rest[0] != b; rest = rest[1:] {
			if i := slices.IndexFunc(enacted, rest[0].header.Makes); i >= 0 {
				fees = enacted[i].Rules.Fees()
			}
		}
		if b.restated != nil {
			return *b.restated
		}
		return fees
	}
}

// waits reports that this node has had an orphan, and does not know it to be settled.
func (l *line) waits(seq uint64) bool {
	b := l.at(seq)
	return b != nil && (b.evicted || (b.isInHand() && !b.settled))
}
