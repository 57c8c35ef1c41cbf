package httpapi

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
)

// getOutline, getBody and getSpan are what an archive fills in its past from. Every node answers them.
func (rd *reader) getOutline(c *call) error {
	after, err := strconv.ParseUint(c.r.PathValue("after"), 10, 63)
	if err != nil {
		return api.Refuse(api.CodeBadRequest, "after must be a block's height or 0, not %.40q", c.r.PathValue("after"))
	}
	return rd.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			var source archive.Source = recent{rd}
			if past := rd.past.Past; past != nil && chain.Height(after) < past.Top() {
				source = past
			}
			o, err := source.Outline(c.r.Context(), chain.Height(after))
			if err == nil {
				o.Batches = newest(o.Batches, archive.OutlineBatches)
			}
			return o, err
		})
	})
}

func (rd *reader) getBlockHeaders(c *call) error {
	height, err := rd.heightNamed(c)
	if err != nil {
		return err
	}
	ctx, top := c.r.Context(), chain.Header{Height: height}
	return c.answer(func() (any, error) {
		blocks, err := recent{rd}.Blocks(ctx, top)
		blocks, err = archive.OrArchived(rd.past.Past, blocks, err, func() ([]chain.Header, error) { return rd.past.Past.Blocks(ctx, top) })
		return archive.BlockPage{Blocks: blocks}, about("final block", height, err)
	})
}

func (rd *reader) getBody(c *call) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	attached, err := c.choice("attached", "true", "false")
	if err != nil {
		return err
	}
	var batch *chain.Batch
	if err := c.work(func() (err error) { batch, err = rd.batch(id); return err }); err != nil {
		return err
	}
	if attached == "true" { // only on request, since released readers refuse an answer that is longer than the body
		return c.send("application/octet-stream", batch.Content())
	}
	return c.send("application/octet-stream", batch.Body)
}

func (rd *reader) getSpan(c *call) error {
	end, err := strconv.ParseUint(c.r.PathValue("end"), 10, 63)
	if err != nil {
		return api.Refuse(api.CodeBadRequest, "end must be a count of records, not %.40q", c.r.PathValue("end"))
	}
	var stored []byte
	if err := c.work(func() (err error) { stored, err = rd.Store.ReadSpan(end, archive.MaxSpanBytes); return err }); errors.Is(err, store.ErrNotFound) {
		return api.Refuse(api.CodeNotFound, "this node keeps no span of orders that ends at %d records", end)
	} else if err != nil {
		return err
	}
	return c.send("application/octet-stream", stored)
}

func (b *backend) batch(id chain.Hash) (*chain.Batch, error) {
	batch, err := b.Store.Batch(id)
	return archive.OrArchived(b.past.Past, batch, err, func() (*chain.Batch, error) { return b.past.Past.Batch(id) })
}

// recent is the node's own final history, as an archive's source.
type recent struct{ *reader }

func (recent) String() string { return "this node" }

func (s recent) Outline(ctx context.Context, after chain.Height) (*archive.Outline, error) {
	// Final blocks hold whether or not the node is ready, and one that is behind waits for its archive before it jumps.
	now := s.History.Chain()
	var blocks []chain.Header
	var entries []anchor.Entry
	if err := s.OnLoop(ctx, func(r Replica) {
		entries = r.AnchorLog().Entries(0, int(r.AnchorLog().Len()))
		if oldest := r.FinalHeaders(after, 1); len(oldest) > 0 {
			after = oldest[0].Height
		}
		// A log that starts at a summary vouches for no block long before its first proof, and a long proof's are asked for apart.
		if first := slices.IndexFunc(entries, func(e anchor.Entry) bool { return e.Proof != nil && e.Proof.Height > after }); first >= 0 {
			after = max(after+anchor.MaxProof, entries[first].Proof.Height) - anchor.MaxProof
		}
		blocks = r.FinalHeaders(after, archive.MaxOutline)
	}); err != nil {
		return nil, errStopping
	}
	var anchored []anchor.Entry
	for _, entry := range slices.Backward(entries) {
		if entry.Proof == nil {
			continue
		}
		if len(blocks) == 0 || entry.Proof.Height <= blocks[0].Height {
			break
		}
		if entry.Proof.Height <= min(blocks[len(blocks)-1].Height, now.FinalHeight) {
			anchored = append(anchored, entry)
		}
	}
	slices.Reverse(anchored)
	return archive.NewOutline(blocks, anchored, func(ref chain.BatchRef) (chain.BatchHeader, error) {
		header, kept := s.Store.BatchHeader(ref.ID)
		if !kept {
			return header, history.ErrBusy // it has just been pruned
		}
		return header, nil
	})
}

func (s recent) Blocks(ctx context.Context, top chain.Header) (blocks []chain.Header, err error) {
	if top.Height > s.History.Chain().FinalHeight {
		return nil, history.ErrUnknown
	}
	from := max(top.Height, archive.PageBlocks) - archive.PageBlocks
	if err := s.OnLoop(ctx, func(r Replica) { blocks = r.FinalHeaders(from, archive.PageBlocks+1) }); err != nil {
		return nil, errStopping
	}
	blocks = slices.DeleteFunc(blocks, func(block chain.Header) bool { return block.Height > top.Height })
	if len(blocks) < 2 {
		return nil, history.ErrUnknown
	}
	return blocks, nil
}

func (s recent) Ancestors(_ context.Context, of chain.BatchRef) ([]chain.BatchHeader, error) {
	return s.headers(of.ID, maxPage)
}

func (s recent) Body(_ context.Context, header *chain.BatchHeader) ([]byte, error) {
	batch, err := s.Store.Batch(header.ID())
	if err != nil {
		return nil, err
	}
	return batch.Content(), nil
}

// An ArchiveStatus is the overview's part about the archive.
type ArchiveStatus struct {
	Payments uint64 `json:"payments"`
	// Through is its newest block, and Missing counts the older ones that it lacks.
	Through chain.Height `json:"through_height"`
	Missing chain.Height `json:"missing_blocks"`
	// Stopped says that it has no room to grow.
	Stopped bool `json:"stopped"`
	// Damaged says that it has found damage that is not yet mended.
	Damaged bool `json:"damaged"`
}

func (con *console) archiveStatus() *ArchiveStatus {
	if con.Keeper == nil {
		return nil
	}
	past := con.Keeper.Archive
	return &ArchiveStatus{Payments: past.Size(), Through: past.Top(), Missing: past.Missing(), Stopped: con.Keeper.Stopped() != nil, Damaged: past.Damaged()}
}

func (o *Overview) judgeArchive(v verdict) {
	var a ArchiveStatus
	if o.Archive != nil {
		a = *o.Archive
	}
	v.warn(a.Stopped, "archive_stopped", "The archive has stopped at block %d for want of room. It deletes nothing, and goes on once space is freed.", a.Through)
	v.warn(o.Archive != nil && !a.Stopped && o.FinalHeight > a.Through+archive.MaxOutline, "archive_behind",
		"The archive ends at block %d, and its node is final at %d. The node deletes nothing that the archive has yet to take.", a.Through, o.FinalHeight)
	v.warn(a.Damaged, "archive_damaged", "Part of the archive is damaged, and calls that need it fail. It mends that from its peers or archive.sources, if any has those blocks.")
	v.warn(a.Missing > 0, "archive_incomplete", "The archive lacks %d older blocks. It fills them in from its peers or archive.sources, if any has them.", a.Missing)
}
