package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/base/manyhash"
)

// EntrySize is the length of one entry in a batch's body: a payment, then its
// Result. The fixed size lets a receipt be read by its index.
const EntrySize = PaymentSize + 1

// A Result is what came of a payment in a batch.
type Result uint8

// Only a chain with an opening fee has the last.
const (
	Failed      Result = iota // it used its nonce or its order, and moved no money
	Paid                      // it paid, with the fee
	PaidOpening               // it paid, with the fee and the fee for opening its payee's account
)

// ResultOf names the result of a payment that paid no opening fee.
func ResultOf(paid bool) Result { return Result(bit(paid)) }

// A BatchRef names a batch and its distance from genesis.
type BatchRef struct {
	ID  Hash   `json:"id"`
	Seq uint64 `json:"seq"`
}

// A BatchHeader names no fork, height or validator, so a batch outlives a reset.
type BatchHeader struct {
	Parent       Hash   `json:"parent"`
	Seq          uint64 `json:"seq"`
	Time         Time   `json:"time"`
	Count        uint32 `json:"count"`
	BodyHash     Hash   `json:"body_hash"`
	ReceiptsRoot Hash   `json:"receipts_root"`
	LedgerRoot   Hash   `json:"ledger_root"`
}

// ID returns the batch's hash.
func (h *BatchHeader) ID() Hash {
	return Digest("kestrel/batch/v1", []Hash{h.Parent, h.BodyHash, h.ReceiptsRoot, h.LedgerRoot},
		h.Seq, uint64(h.Time), uint64(h.Count))
}

// Ref returns the batch's name.
func (h *BatchHeader) Ref() BatchRef { return BatchRef{ID: h.ID(), Seq: h.Seq} }

// ParentRef returns the name of the batch before it.
func (h *BatchHeader) ParentRef() BatchRef { return BatchRef{ID: h.Parent, Seq: h.Seq - 1} }

// A Batch is a run of payments with their results. It is never changed once built.
type Batch struct {
	Header BatchHeader `json:"header"`
	Body   []byte      `json:"body"`
	// Attached has the bytes of its transactions, whose hashes are in their entries.
	Attached []byte `json:"attached,omitempty"`
	// These are kept from building or verifying the batch, so that a node hashes each payment once.
	ids, groups []Hash
}

// AppendEntry adds a payment and its result to a batch's body.
func AppendEntry(body []byte, p *Payment, result Result) []byte {
	return append(p.Append(body), byte(result))
}

// NewBatch seals a body that follows parent and leaves the ledger at ledgerRoot.
func NewBatch(chainID Hash, parent BatchRef, at Time, body []byte, ledgerRoot Hash) *Batch {
	b := &Batch{Body: body}
	b.ids = b.IDs(chainID)
	return new(Sealer).Seal(parent, at, body, b.ids, ledgerRoot)
}

// Len returns the number of payments.
func (b *Batch) Len() int { return len(b.Body) / EntrySize }

// Payment returns the payment at index i.
func (b *Batch) Payment(i int) Payment { return DecodePayment(b.Body[i*EntrySize:]) }

// Nonce returns that of the entry at index i, which tells its kind.
func (b *Batch) Nonce(i int) uint64 { return binary.BigEndian.Uint64(b.Body[i*EntrySize+nonceAt:]) }

// Result returns that of the payment at index i.
func (b *Batch) Result(i int) Result { return Result(b.Body[i*EntrySize+PaymentSize]) }

// Paid reports whether the payment at index i moved money.
func (b *Batch) Paid(i int) bool { return b.Result(i) != Failed }

// IDs returns the payments' IDs, which the caller must not change. It costs nothing
// if the batch was built or verified here.
func (b *Batch) IDs(chainID Hash) []Hash {
	if b.ids != nil {
		return b.ids
	}
	ids := make([]Hash, b.Len())
	cores.Split(len(ids), func(from, to int) {
		AppendEntryIDs(ids[from:from], chainID, b.Body[from*EntrySize:to*EntrySize])
	})
	return ids
}

// AppendEntryIDs adds the IDs of some entries to ids. It uses one core.
func AppendEntryIDs(ids []Hash, chainID Hash, entries []byte) []Hash {
	first, count := len(ids), len(entries)/EntrySize
	ids = slices.Grow(ids, count)[:first+count]
	hashPayments(chainID, ids[first:], func(i int, signed []byte) { copy(signed, entries[i*EntrySize:]) })
	return ids
}

// FillEntryIDs sets the IDs of the entries at some indexes of a body. It uses one core.
func FillEntryIDs(ids []Hash, chainID Hash, body []byte, indexes []int) {
	var room [128]Hash
	for some := range slices.Chunk(indexes, len(room)) {
		hashPayments(chainID, room[:len(some)], func(i int, signed []byte) { copy(signed, body[some[i]*EntrySize:]) })
		for i, index := range some {
			ids[index] = room[i]
		}
	}
}

// Claims returns each payment's signature check, and so its ID.
func (b *Batch) Claims(chainID Hash) []Claim {
	ids, claims := b.IDs(chainID), make([]Claim, b.Len())
	cores.Split(len(claims), func(from, to int) {
		for i := from; i < to; i++ {
			entry, claim := b.Body[i*EntrySize:], &claims[i]
			claim.Key, claim.Digest, claim.Signature = Key(entry), ids[i], Signature(entry[signedSize:])
		}
	})
	return claims
}

const receiptTag = "kestrel/receipt"

// ReceiptLeaf is what a batch's receipts root commits to for one payment.
func ReceiptLeaf(id Hash, result Result) Hash { return Digest(receiptTag, []Hash{id}, uint64(result)) }

// hashReceipts is ReceiptLeaf for the first entries of a body.
func hashReceipts(leaves []Hash, body []byte, ids []Hash) {
	manyhash.Sum(leaves, []byte(receiptTag), len(Hash{})+8, func(i int, receipt []byte) {
		*(*Hash)(receipt) = ids[i]
		binary.BigEndian.PutUint64(receipt[len(Hash{}):], uint64(body[i*EntrySize+PaymentSize]))
	})
}

// ReceiptTree builds the tree under ReceiptsRoot.
func (b *Batch) ReceiptTree(chainID Hash) MerkleTree {
	leaves := make([]Hash, b.Len())
	hashReceipts(leaves, b.Body, b.IDs(chainID))
	return NewMerkleTree(leaves)
}

// ReceiptGroups returns the level of that tree at ReceiptGroupHeight, which the caller
// must not change. It is nil unless the batch was built or verified here.
func (b *Batch) ReceiptGroups() []Hash { return b.groups }

// ErrWrongBody means that a body is not the one its header names. It says
// nothing of the batch itself, so the body can be fetched again.
var ErrWrongBody = errors.New("body does not match the batch's header")

// Verify checks all that needs no ledger: the hashes and every signature. It keeps
// the IDs in the batch, so nobody else may use the batch meanwhile.
func (b *Batch) Verify(chainID Hash, v Verifier) error {
	if err := b.VerifyHashes(chainID); err != nil {
		return err
	}
	if b.ByAnchor() {
		return nil // nobody signs its entries
	}
	if forged := v.Forged(b.Claims(chainID)); len(forged) > 0 {
		return fmt.Errorf("payment %d has a bad signature", forged[0])
	}
	return nil
}

// VerifyHashes is Verify without the signatures.
func (b *Batch) VerifyHashes(chainID Hash) error {
	if err := b.VerifyContent(); err != nil {
		return err
	}
	if len(b.Body) != int(b.Header.Count)*EntrySize {
		return fmt.Errorf("body has %d bytes for %d payments", len(b.Body), b.Header.Count)
	}
	for i := range b.Len() {
		if result := b.Result(i); result > PaidOpening {
			return fmt.Errorf("payment %d has unknown result %d", i, result)
		}
	}
	b.ids = nil
	b.ids = b.IDs(chainID)
	root, groups := new(receipts).root(b.Body, b.ids)
	if root != b.Header.ReceiptsRoot {
		return errors.New("receipts root does not match the payments")
	}
	b.groups = groups
	return nil
}
