package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/history"
)

// An Outline is a stretch of anchored history without its payments. It proves itself: the anchor
// signed for its last block, and each block and batch names the one before it.
type Outline struct {
	// Blocks starts with the block before the stretch, and Batches with that block's tip.
	// A source may leave out the oldest of the Batches, since a carry can have any number.
	Blocks  []chain.Header      `json:"blocks"`
	Batches []chain.BatchHeader `json:"batches"`
	// Anchored are the anchor's entries for those of the blocks that ended a proof.
	Anchored []anchor.Entry `json:"anchored"`
}

// A Source gives out history. It need not be honest.
type Source interface {
	// Outline returns the oldest stretch that it has after a height, or history.ErrUnknown.
	Outline(ctx context.Context, after chain.Height) (*Outline, error)
	// Blocks returns some of the blocks before a final one, oldest first, and then that one.
	Blocks(ctx context.Context, top chain.Header) ([]chain.Header, error)
	// Ancestors returns the header of a batch, and then some of those before it.
	Ancestors(ctx context.Context, of chain.BatchRef) ([]chain.BatchHeader, error)
	// Body returns a batch's Content.
	Body(ctx context.Context, batch *chain.BatchHeader) ([]byte, error)
}

// An outline ends at the first anchored block by which it has this many blocks or payments.
const (
	outlineBlocks   = 1024
	outlinePayments = 1 << 18
	// MaxOutline is how many blocks it takes to be sure of such an end.
	MaxOutline = 1 + outlineBlocks + anchor.MaxProof
	// OutlineBatches is how many batches a source lists in one answer. Only a carry brings more.
	OutlineBatches = 2 * MaxOutline
)

var errNothingLater = fmt.Errorf("anchored blocks after that height are %w", history.ErrUnknown)

// NewOutline outlines as many of some consecutive blocks as fit. The anchor's entries are for blocks after the first, in order.
func NewOutline(blocks []chain.Header, anchored []anchor.Entry, headerOf func(chain.BatchRef) (chain.BatchHeader, error)) (*Outline, error) {
	if len(anchored) == 0 {
		return nil, errNothingLater
	}
	// Blocks that no entry at hand vouches for are passed over.
	if lead := anchored[0].Proof.Height - blocks[0].Height; lead > anchor.MaxProof {
		blocks = blocks[lead-anchor.MaxProof:]
	}
	base, err := headerOf(blocks[0].Tip)
	if err != nil {
		return nil, err
	}
	o, payments := &Outline{Batches: []chain.BatchHeader{base}}, 0
	for i, entry := range anchored {
		if payments >= outlinePayments || len(o.Blocks) > outlineBlocks || (i > 0 && entry.Proof.Height > anchored[i-1].Proof.Height+anchor.MaxProof) {
			break
		}
		listed := len(o.Batches)
		for tip := entry.Proof.Tip; tip.Seq >= base.Seq+uint64(listed); {
			header, err := headerOf(tip)
			if err != nil {
				return nil, err
			}
			o.Batches, tip, payments = append(o.Batches, header), header.ParentRef(), payments+int(header.Count)
		}
		slices.Reverse(o.Batches[listed:])
		o.Blocks, o.Anchored = blocks[:entry.Proof.Height-blocks[0].Height+1], anchored[:i+1]
	}
	return o, nil
}

// Check returns nil only if some key of the anchor has signed for the outline's blocks.
func (a *Archive) Check(o *Outline) error {
	if len(o.Blocks) < 2 || len(o.Blocks) > MaxOutline || len(o.Anchored) == 0 {
		return errors.New("its outline is empty or too long")
	}
	first, last := &o.Blocks[0], &o.Blocks[len(o.Blocks)-1]
	for i := 1; i < len(o.Blocks); i++ {
		if block, parent := &o.Blocks[i], &o.Blocks[i-1]; block.Parent != parent.Hash() || block.Height != parent.Height+1 || block.Tip.Seq < parent.Tip.Seq {
			return fmt.Errorf("its block %d does not follow the one before", block.Height)
		}
	}
	reached, keys := first.Height, anchor.Keys{ChainID: a.chainID, First: a.cfg.Genesis.Anchor}
	if a.cfg.Keys != nil {
		keys = a.cfg.Keys()
	}
	for _, entry := range o.Anchored {
		// A longer proof takes the anchor's own word, so a source can't make the receipts' proofs long by leaving entries out.
		signed := entry.Proof
		if signed == nil || entry.Registration != nil || entry.Epoch != nil || signed.Height <= reached ||
			signed.Height > min(reached+anchor.MaxProof, last.Height) || *signed != o.Blocks[signed.Height-first.Height] {
			return fmt.Errorf("its entry %d of the anchor's is not for the next of its blocks", entry.Index)
		}
		if _, err := keys.SignerOf(a.cfg.Verifier, &entry); err != nil {
			return err
		}
		reached = signed.Height
	}
	if reached != last.Height {
		return fmt.Errorf("it shows no entry of the anchor's for block %d", last.Height)
	}
	return nil
}

// complete checks the batches of an outline whose blocks are checked, and fetches those that it left out.
func (o *Outline) complete(ctx context.Context, source Source, slack time.Duration) (err error) {
	base, tip, page := o.Blocks[0].Tip, o.Blocks[len(o.Blocks)-1].Tip, slices.Clone(o.Batches)
	slices.Reverse(page)
	ctx, cancel := context.WithTimeout(ctx, patience+slack*time.Duration((tip.Seq-base.Seq)/slowestHeaders)*time.Second)
	defer cancel()
	for o.Batches = nil; ; {
		for _, header := range page {
			if header.Ref() != tip {
				return fmt.Errorf("its batch %d is not the anchored one", tip.Seq)
			}
			o.Batches = append(o.Batches, header)
			if tip == base {
				slices.Reverse(o.Batches)
				return nil
			} else if tip.Seq == base.Seq {
				return errors.New("its batches do not lead to its first block")
			}
			tip = header.ParentRef()
		}
		if page, err = source.Ancestors(ctx, tip); len(page) == 0 {
			// Not wrapped: a source that outlines a batch and then lacks it is at fault.
			return fmt.Errorf("the header of batch %d: %s", tip.Seq, cmp.Or(err, history.ErrUnknown).Error())
		}
	}
}

// Outline makes the archive a Source.
func (a *Archive) Outline(_ context.Context, after chain.Height) (*Outline, error) {
	blocks, anchored, err := a.BlocksAfter(after, MaxOutline-1)
	if len(anchored) == 0 {
		return nil, cmp.Or(err, errNothingLater)
	}
	span, _ := a.spanAt(blocks[1].Height)
	return NewOutline(blocks, anchored, func(ref chain.BatchRef) (chain.BatchHeader, error) { return a.batchHeader(span, ref.Seq) })
}

// BlocksAfter returns the Blocks and Anchored of the oldest stretch after a height, if there is one. most must exceed a proof's length.
func (a *Archive) BlocksAfter(after, most chain.Height) (blocks []chain.Header, anchored []anchor.Entry, err error) {
	spans := a.Spans()
	i := slices.IndexFunc(spans, func(s Span) bool { return s.Through.Height > after })
	if i < 0 {
		return nil, nil, nil
	}
	span := spans[i]
	from := max(after, span.After.Height+1)
	if from > after {
		blocks = append(blocks, span.After)
	}
	rows, err := readRows[blockRow](&a.blocks, uint64(from), int(min(span.Through.Height-from+1, most)))
	if err != nil {
		return nil, nil, err
	}
	for i := range rows {
		blocks = append(blocks, rows[i].Header)
	}
	next := int(blocks[0].Height + 1 - from)
	if end := rows[next].AnchoredAt; end > blocks[0].Height+anchor.MaxProof {
		return a.BlocksAfter(end-anchor.MaxProof, most) // the rest of a long proof is asked for by Blocks
	}
	for i := next; i < len(rows) && int(rows[i].AnchoredAt-from) < min(len(rows), i+anchor.MaxProof); {
		signed := int(rows[i].AnchoredAt - from)
		anchored, i = append(anchored, rows[i].Entry.of(&rows[signed].Header)), signed+1
	}
	if len(anchored) == 0 {
		return nil, nil, nil
	}
	return blocks[:anchored[len(anchored)-1].Proof.Height-blocks[0].Height+1], anchored, nil
}

// Ancestors makes the archive a Source.
func (a *Archive) Ancestors(_ context.Context, of chain.BatchRef) ([]chain.BatchHeader, error) {
	return a.Headers(of.ID, OutlineBatches)
}

// Body makes the archive a Source.
func (a *Archive) Body(_ context.Context, header *chain.BatchHeader) ([]byte, error) {
	batch, err := a.Batch(header.ID())
	if err != nil {
		return nil, err
	}
	return batch.Content(), nil
}
