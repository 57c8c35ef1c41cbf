package keeper

import (
	"context"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

func (k *Keeper) certified(ctx context.Context) (blocks []book.Certified, err error) {
	err = k.Save(ctx, func(b *book.Book) {
		for _, e := range b.OpenEntries(func(e *book.Entry) bool { return e.Certified != nil }) {
			blocks = append(blocks, *e.Certified)
		}
	})
	return slices.Compact(blocks), err
}

// PassCheckpoint closes the committed orders that the anchor has passed since. It needs no node, so pruning can't hurt it.
func (k *Keeper) PassCheckpoint(ctx context.Context) error {
	if blocks, err := k.certified(ctx); err != nil || blocks == nil {
		return err
	}
	terms, err := k.trust.FreshTerms(ctx, 0)
	if err != nil {
		return nil //nolint:nilerr // payments must go on while the anchor is down
	}
	return k.Save(ctx, func(b *book.Book) {
		if terms.Fork != b.Fork {
			b.Fork = terms.Fork
			b.Write(book.Page{})
		}
		b.LearnAnchored(func(c *book.Certified) bool { return c.Within(&terms.Checkpoint) })
	})
}

// PassFormerForks is passCheckpoint for the orders that were committed before a reset.
// The anchor keeps every proof, so it can show that their blocks were anchored, or that their batches were carried.
func (k *Keeper) PassFormerForks(ctx context.Context) error {
	blocks, err := k.certified(ctx)
	if err != nil || blocks == nil {
		return err
	}
	anchored := map[book.Certified]bool{}
	var proved *chain.Header
	for _, block := range slices.Backward(blocks) {
		if proved == nil || !block.Within(proved) {
			if proved, err = k.trust.FirstAnchored(ctx, block.Height, block.Batch.Seq); nodes.Lacks(err) {
				proved = nil
				continue // it is not anchored yet
			} else if err != nil {
				return fmt.Errorf("ask the anchor about block %d: %w", block.Height, nodes.Plain(err))
			}
		}
		anchored[block] = block.Within(proved) || k.trust.LeadsTo(ctx, block.Batch, proved.Tip)
	}
	return k.Save(ctx, func(b *book.Book) { b.LearnAnchored(func(c *book.Certified) bool { return anchored[*c] }) })
}
