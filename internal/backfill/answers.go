package backfill

import (
	"context"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

// Answers returns what replica.Config takes as ReadArchive.
func Answers(past *archive.Archive) func(wire.Want) (wire.Subject, error) {
	return func(want wire.Want) (wire.Subject, error) {
		answer, err := lookUp(past, want)
		if errors.Is(err, history.ErrUnknown) {
			err = store.ErrNotFound
		}
		return answer, err
	}
}

func lookUp(past *archive.Archive, want wire.Want) (wire.Subject, error) {
	switch want.Kind {
	case wire.WantBatchHeaders:
		headers, err := past.Headers(want.ID, int(min(want.Count, archive.OutlineBatches)))
		return wire.BatchHeaders(headers), err
	case wire.WantHeaders:
		blocks, err := past.Blocks(context.Background(), chain.Header{Height: chain.Height(want.From)})
		slices.Reverse(blocks)
		return wire.Headers(blocks[:min(uint64(len(blocks)), want.Count)]), err
	case wire.WantBatch:
		whole, err := past.Batch(want.ID)
		return wire.Batch{Whole: whole}, err
	}
	blocks, anchored, err := past.BlocksAfter(chain.Height(want.From), stretchBlocks)
	return &wire.Outline{After: chain.Height(want.From), Blocks: blocks, Anchored: anchored}, err
}
