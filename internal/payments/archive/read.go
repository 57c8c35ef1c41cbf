package archive

import (
	"fmt"
	"math"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive/places"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// lookUp returns what read finds at the first of a name's places that is really that name's.
func lookUp[T any](a *Archive, k kind, name chain.Hash, read func(place uint64) (T, chain.Hash, error)) (none T, err error) {
	found, unindexed, err := a.find(places.Search{Key: k.key(name[:]), Until: everyPlace, Limit: math.MaxInt})
	if err != nil {
		return none, err
	}
	for _, place := range found {
		if value, its, err := read(place); err != nil || its == name {
			return value, err
		}
	}
	return none, unindexed.notFound()
}

// A reading remembers the last batch, since the next payment is often in it too.
type reading struct {
	*Archive
	batch batchRow
	id    chain.Hash
	// unindexed are the holes that its searches have met.
	unindexed holes
}

func (r *reading) search(s places.Search) ([]uint64, error) {
	found, unindexed, err := r.find(s)
	r.unindexed = append(r.unindexed, unindexed...)
	return found, err
}

func (r *reading) payment(place uint64) (found api.AccountPayment, err error) {
	seq, index := place>>indexBits, uint32(place&lastIndex)
	if r.batch.Header.Seq != seq {
		r.batch, err = readRow[batchRow](&r.batches, seq)
		if err != nil {
			return found, err
		}
		r.id = r.batch.Header.ID()
	}
	entry, err := r.payments.Read(r.batch.Payments+uint64(index), 1)
	if err != nil {
		return found, err
	}
	one := chain.Batch{Body: entry}
	found.Payment = one.Payment(0)
	found.Receipt = chain.Receipt{
		ID: found.Payment.ID(r.chainID), Status: chain.StatusFinal,
		Fork: r.batch.Fork, Height: r.batch.Height, Batch: r.id, Index: index, Time: r.batch.Header.Time,
		Fee: r.rulesOf(chain.BatchRef{ID: r.id, Seq: seq}).ChargeOf(&found.Payment, one.Result(0)),
	}
	if !one.Paid(0) {
		found.Receipt.Status, found.Receipt.Reason = chain.StatusDropped, chain.ReasonInsufficientFunds
	}
	if found.Payment.IsLead() {
		found.Receipt.Fee, err = r.feeAt(index)
	}
	return found, err
}

func (a *Archive) rulesOf(batch chain.BatchRef) chain.LedgerRules {
	if a.cfg.RulesOf == nil {
		return a.cfg.Genesis.LedgerRules()
	}
	return a.cfg.RulesOf(batch)
}

func (r *reading) byID(id chain.Hash) (api.AccountPayment, error) {
	return lookUp(r.Archive, byPayment, id, func(place uint64) (api.AccountPayment, chain.Hash, error) {
		found, err := r.payment(place)
		return found, found.Receipt.ID, err
	})
}

// Payment returns a payment with its receipt, or history.ErrUnknown.
func (a *Archive) Payment(id chain.Hash) (api.AccountPayment, error) {
	return (&reading{Archive: a}).byID(id)
}

// record is Payment, with what stands behind the receipt.
func (a *Archive) record(id chain.Hash) (history.Record, error) {
	r := reading{Archive: a}
	found, err := r.byID(id)
	record := history.Record{Receipt: found.Receipt, Payment: found.Payment}
	if err != nil || found.Receipt.Status.Paid() || !found.Payment.Signed() {
		return record, err
	}
	first, err := r.payments.Read(r.batch.Payments, 1)
	record.FailedBefore = err == nil && new(chain.DecodePayment(first)).SaysForced()
	return record, err
}

// Prove returns the proof of a payment's receipt, with at most so many headers, or history.ErrUnknown.
func (a *Archive) Prove(id chain.Hash, headers int) (*receiptproof.Proof, error) {
	r := reading{Archive: a}
	found, err := r.byID(id)
	if err != nil {
		return nil, err
	}
	tree, err := a.tree(&r.batch)
	if err != nil {
		return nil, err
	}
	in, err := tree.Include(found.Receipt.Index)
	if err != nil {
		return nil, err
	}
	own, err := readRow[blockRow](&a.blocks, uint64(r.batch.Height))
	if err != nil {
		return nil, err
	}
	block, err := readRow[blockRow](&a.blocks, uint64(own.AnchoredAt))
	if err != nil {
		return nil, err
	}
	rows, err := readRows[batchRow](&a.batches, r.batch.Header.Seq, min(int(block.Header.Tip.Seq-r.batch.Header.Seq+1), headers))
	p := &receiptproof.Proof{Payment: found.Payment, Inclusion: in, Anchored: new(own.Entry.of(&block.Header))}
	for i := range rows {
		p.Batches = append(p.Batches, rows[i].Header)
	}
	return p, err
}

// Tree returns the receipt tree of a batch, or history.ErrUnknown.
func (a *Archive) Tree(id chain.Hash) (*receiptproof.Tree, error) {
	batch, err := a.batchByID(id)
	if err != nil {
		return nil, err
	}
	return a.tree(&batch)
}

func (a *Archive) tree(batch *batchRow) (*receiptproof.Tree, error) {
	tree := &receiptproof.Tree{
		ChainID: a.chainID, Count: batch.Header.Count, GroupHeight: groupHeight,
		Read: func(first, count int) ([]byte, error) { return a.payments.Read(batch.Payments+uint64(first), count) },
	}
	tops := make([]chain.Hash, topsOf(batch.Header.Count))
	if len(tops) == 0 {
		return tree, nil
	}
	data, err := a.tops.Read(batch.Tops, len(tops))
	if err != nil {
		return nil, err
	}
	for i := range tops {
		tops[i] = chain.Hash(data[i*len(chain.Hash{}):])
	}
	tree.Tops = chain.NewMerkleTree(tops)
	return tree, nil
}

// ByNonce returns the payment that used a sender's nonce, or history.ErrUnknown. A sender's nonces rise with their places, so it bisects.
func (a *Archive) ByNonce(sender chain.Key, nonce uint64) (api.AccountPayment, error) {
	r := reading{Archive: a}
	low, high := uint64(0), uint64(0)
	if spans := a.Spans(); len(spans) > 0 {
		high = placeOf(spans[len(spans)-1].Through.Tip.Seq+1, 0)
	}
	for low < high {
		middle := low + (high-low)/2
		found, place, err := r.firstSent(sender, middle, high)
		switch {
		case err != nil:
			return found, err
		case place == high || found.Payment.Nonce > nonce:
			high = middle
		case found.Payment.Nonce < nonce:
			low = place + 1
		case found.Payment.Kind() != chain.KindNonce:
			high = low // an order's nonce is no place in a sequence
		default:
			return found, nil
		}
	}
	return api.AccountPayment{}, r.unindexed.notFound()
}

// firstSent returns a sender's first payment between two places, but for forced withdrawals, which come amid its nonces. If there is none, its place is until.
func (r *reading) firstSent(sender chain.Key, from, until uint64) (found api.AccountPayment, place uint64, err error) {
	for {
		at, err := r.search(places.Search{Key: bySender.key(sender[:]), From: from, Until: until, Limit: 1})
		if err != nil || len(at) == 0 {
			return found, until, err
		}
		if found, err = r.payment(at[0]); err != nil || (found.Payment.From == sender && found.Payment.Kind() != chain.KindForced) {
			return found, at[0], err
		}
		from = at[0] + 1
	}
}

func (a *Archive) batchByID(id chain.Hash) (batchRow, error) {
	return lookUp(a, byBatch, id, func(seq uint64) (batchRow, chain.Hash, error) {
		row, err := readRow[batchRow](&a.batches, seq)
		return row, row.Header.ID(), err
	})
}

// Batch returns a batch, or history.ErrUnknown.
func (a *Archive) Batch(id chain.Hash) (*chain.Batch, error) {
	row, err := a.batchByID(id)
	if err != nil {
		return nil, fmt.Errorf("batch %s: %w", id, err)
	}
	return a.readBatch(&row)
}

// Headers returns at most so many headers, of a batch and its ancestors, or history.ErrUnknown.
func (a *Archive) Headers(id chain.Hash, most int) (headers []chain.BatchHeader, err error) {
	for _, span := range a.Spans() {
		if span.AfterTip.ID() == id {
			return []chain.BatchHeader{span.AfterTip}, nil
		}
	}
	newest, err := a.batchByID(id)
	if err != nil {
		return nil, err
	}
	span, _ := a.spanAt(newest.Height)
	count := min(uint64(most), newest.Header.Seq-span.AfterTip.Seq)
	rows, err := readRows[batchRow](&a.batches, newest.Header.Seq-count+1, int(count))
	for _, row := range slices.Backward(rows) {
		headers = append(headers, row.Header)
	}
	return headers, err
}

// HeightOf returns the height of the block with a hash, or history.ErrUnknown.
func (a *Archive) HeightOf(hash chain.Hash) (chain.Height, error) {
	return lookUp(a, byBlock, hash, func(height uint64) (chain.Height, chain.Hash, error) {
		row, err := readRow[blockRow](&a.blocks, height)
		return row.Header.Height, row.Header.Hash(), err
	})
}

// Block returns the block at a height, or history.ErrUnknown.
func (a *Archive) Block(height chain.Height) (api.Block, error) {
	if _, held := a.holds(height); !held {
		return api.Block{}, history.ErrUnknown
	}
	row, added, err := a.readBlock(height)
	block := api.Block{
		Fork: row.Header.Fork, Height: height, Hash: row.Header.Hash(), Parent: row.Header.Parent,
		Status: chain.StatusFinal, Batches: []chain.Hash{}, Time: row.Time,
	}
	for i := range added {
		block.Batches, block.Payments = append(block.Batches, added[i].Header.ID()), block.Payments+uint64(added[i].Header.Count)
	}
	return block, err
}

func (a *Archive) readBlock(height chain.Height) (row blockRow, added []batchRow, err error) {
	if row, err = readRow[blockRow](&a.blocks, uint64(height)); err == nil {
		added, err = readRows[batchRow](&a.batches, row.Header.Tip.Seq-row.Batches+1, int(row.Batches))
	}
	return row, added, err
}
