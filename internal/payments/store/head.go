package store

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// maxChildren bounds the previews kept. Each round of a height may bring a batch.
	maxChildren = 4
	// maxLag is how far behind the final state the head may be before copying beats catching up.
	maxLag = 16
)

// A child is a batch that was just executed on the head, with the results.
type child struct {
	ref     chain.BatchRef
	change  *ledger.Change
	preview *ledger.Preview
}

// Build makes and saves a child of parent from the first limit candidates that
// may enter it. It leaves the head at the parent.
func (b *Store) Build(parent chain.BatchRef, at chain.Time, candidates []chain.Payment, limit int) (*chain.Batch, error) {
	return b.BuildFrom(parent, at, limit, &Serving{Lot: ledger.NewLot(b.chainID, candidates, nil)})
}

// BuildFrom is Build for candidates that have rations.
func (b *Store) BuildFrom(parent chain.BatchRef, at chain.Time, limit int, servings ...*Serving) (*chain.Batch, error) {
	if err := b.MoveTo(parent); err != nil {
		return nil, err
	}
	draft, err := b.Begin(parent, at)
	if err != nil {
		return nil, settled(parent)
	}
	candidates := 0
	for _, s := range servings {
		candidates += s.Room()
	}
	draft.limit = min(draft.limit, limit, candidates)
	if err := draft.Append(servings...); err != nil {
		return nil, err
	}
	return draft.Finish(at)
}

func (b *Store) adopt(c child) {
	b.changes.put(c.ref, c.change)
	b.noteConversions(c.ref, c.change)
	b.children = append(b.children, c)
	b.children = slices.Delete(b.children, 0, max(0, len(b.children)-maxChildren))
}

// moveToChild forgets the head's children, and moves it to tip if that is one of them.
func (b *Store) moveToChild(tip chain.BatchRef) bool {
	children := b.children
	b.children = nil
	for _, c := range children {
		if c.ref == tip {
			b.head.Load().Apply(tip, c.change, c.preview)
			return true
		}
	}
	return false
}

// MoveTo makes the head the state after a stored batch. It costs nothing if the
// head is there, and little for a child just added. It returns ErrSettled unless
// the batch is the final state's or a loan's, or descends from one.
func (b *Store) MoveTo(tip chain.BatchRef) error {
	b.endLoan()
	if moved, err := b.moveOnLoan(tip); moved {
		return err
	}
	if err := b.checkOpen(tip); err != nil {
		return err
	}
	head, err := b.ownHead()
	if err != nil {
		return err
	}
	b.useHead(head)
	if head.At() == tip || b.moveToChild(tip) {
		return nil
	}
	return b.travel(head, tip)
}

// travel takes the branch of the final state to a batch that checkOpen has passed.
func (b *Store) travel(head *ledger.State, tip chain.BatchRef) error {
	b.undo(head, tip)
	// The Final lane may prune batches from under a head that is behind it. Then
	// the final state is past them, and the next pass starts from there.
	for {
		path, ok := b.batches.path(head.At(), tip)
		if !ok || head.At().Seq+maxLag < b.finalAt().Seq {
			if path, ok = b.rollBack(head, tip); !ok {
				return settled(tip)
			}
		}
		if err := b.replay(head, path, func() {}); err == nil {
			return b.checkRoot(head)
		} else if !errors.Is(err, ErrNotFound) || head.At().Seq >= b.finalAt().Seq {
			return err
		}
	}
}

func settled(tip chain.BatchRef) error { return fmt.Errorf("batch %d: %w", tip.Seq, ErrSettled) }

// checkOpen refuses a tip that no later block can have.
func (b *Store) checkOpen(tip chain.BatchRef) error {
	for {
		final := b.finalAt()
		if b.batches.descends(final, tip) {
			return nil
		}
		if final != b.finalAt() {
			continue // the path may have been pruned while it was walked
		}
		if !b.has(tip.ID) && tip.Seq > final.Seq {
			return fmt.Errorf("batch %d (%s): %w", tip.Seq, tip.ID, ErrNotFound)
		}
		return settled(tip)
	}
}

// undo takes the head back to the last batch that it shares with tip, if the changes since are still at hand.
func (b *Store) undo(head *ledger.State, tip chain.BatchRef) {
	var since []*ledger.Change
	at := head.At()
	for at != tip {
		later := &tip
		if at.Seq >= tip.Seq {
			later, since = &at, append(since, b.changes.get(at))
		}
		header, known := b.BatchHeader(later.ID)
		if !known || (len(since) > 0 && since[len(since)-1] == nil) {
			return
		}
		*later = header.ParentRef()
	}
	if len(since) > 0 {
		head.Undo(at, since)
	}
}

// rollBack copies the final state over the head, and returns the way from there to tip.
func (b *Store) rollBack(head *ledger.State, tip chain.BatchRef) (path []chain.BatchRef, ok bool) {
	b.finalMu.Lock()
	defer b.finalMu.Unlock()
	final := b.final.Load()
	if path, ok = b.batches.path(final.At(), tip); ok {
		head.ResetTo(final)
	}
	return path, ok
}
