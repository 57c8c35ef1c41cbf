package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/history"
)

// PageBlocks is how many blocks before a given one a source lists in one answer.
const PageBlocks = 1000

// A BlockPage is consecutive blocks, oldest first.
type BlockPage struct {
	Blocks []chain.Header `json:"blocks"`
}

// longProofAfter returns the next entry after a height, if that has more blocks than outlines allow, as it can at a deadline.
// A source's outline counts only as a last resort, since it could make receipts' proofs long by leaving entries out.
func (w *Writer) longProofAfter(ctx context.Context, after chain.Height, lastResort *Outline) (entry *anchor.Entry) {
	if w.cfg.NextProof != nil {
		entry = w.cfg.NextProof(ctx, after)
	}
	if entry == nil && lastResort != nil {
		entry = &lastResort.Anchored[0]
	}
	if entry == nil || entry.Proof.Height <= after+anchor.MaxProof {
		return nil
	}
	return entry
}

// checkedOutline returns a source's oldest stretch after a height. Its batches are yet to be checked.
func (w *Writer) checkedOutline(ctx context.Context, source Source, after chain.Height, allowed terms) (*Outline, error) {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	o, err := source.Outline(asking, after)
	if err == nil {
		err = w.Check(o)
	}
	if passedOver := errors.Is(err, history.ErrUnknown) || (err == nil && o.Blocks[0].Height > after); !passedOver {
		return o, err
	}
	var lastResort *Outline
	if allowed.lastResort && err == nil {
		lastResort = o
	}
	entry := w.longProofAfter(ctx, after, lastResort)
	if entry == nil {
		return o, err
	}
	blocks, failure := blocksLeadingTo(ctx, source, *entry.Proof, after, allowed.slack)
	if failure != nil {
		return nil, failure
	} else if len(blocks) < 2 {
		return o, err
	}
	anchored := []anchor.Entry{*entry}
	return &Outline{Blocks: blocks, Anchored: anchored}, w.Check(&Outline{Blocks: blocks[len(blocks)-2:], Anchored: anchored})
}

// blocksLeadingTo returns the blocks from a height up to one, or the newest of them that a source has.
func blocksLeadingTo(ctx context.Context, source Source, top chain.Header, from chain.Height, slack time.Duration) ([]chain.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, patience+slack*time.Duration((top.Height-from)/slowestHeaders)*time.Second)
	defer cancel()
	blocks := []chain.Header{top}
	for top.Height > from {
		page, err := source.Blocks(ctx, top)
		if err != nil && !errors.Is(err, history.ErrUnknown) {
			return nil, err
		} else if len(page) < 2 {
			break
		}
		for _, parent := range slices.Backward(page[:len(page)-1]) {
			if top.Height == from {
				break
			} else if parent.Hash() != top.Parent {
				return nil, fmt.Errorf("its block %d is not the anchored one", top.Height-1)
			}
			blocks, top = append(blocks, parent), parent
		}
	}
	slices.Reverse(blocks)
	return blocks, nil
}

// Blocks makes the archive a Source. It reads only the block's height.
func (a *Archive) Blocks(_ context.Context, top chain.Header) (blocks []chain.Header, err error) {
	span, held := a.holds(top.Height)
	if !held {
		return nil, history.ErrUnknown
	}
	from := max(top.Height, PageBlocks) - PageBlocks
	if from <= span.After.Height {
		blocks, from = append(blocks, span.After), span.After.Height+1
	}
	rows, err := readRows[blockRow](&a.blocks, uint64(from), int(top.Height-from+1))
	for i := range rows {
		blocks = append(blocks, rows[i].Header)
	}
	return blocks, err
}
