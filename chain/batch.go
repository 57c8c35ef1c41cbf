package chain

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"harbor.example/kestrel/internal/base/cores"
)

// EntrySize is the length of one entry in a batch's body: a payment, then 1 if
// it paid or 0 if it failed. The fixed size lets a receipt be read by its index.
const EntrySize = PaymentSize + 1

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
}

// AppendEntry adds a payment and its result to a batch's body.
func AppendEntry(body []byte, p *Payment, paid bool) []byte {
	return append(p.Append(body), byte(bit(paid)))
}

// NewBatch seals a body that follows parent and leaves the ledger at ledgerRoot.
func NewBatch(chainID Hash, parent BatchRef, at Time, body []byte, ledgerRoot Hash) *Batch {
	b := &Batch{Body: body, Header: BatchHeader{
		Parent: parent.ID, Seq: parent.Seq + 1, Time: at, Count: uint32(len(body) / EntrySize),
		BodyHash: sha256.Sum256(body), LedgerRoot: ledgerRoot,
	}}
	b.Header.ReceiptsRoot = b.ReceiptTree(b.Claims(chainID)).Root()
	return b
}

// Len returns the number of payments.
func (b *Batch) Len() int { return len(b.Body) / EntrySize }

// Payment returns the payment at index i.
func (b *Batch) Payment(i int) Payment { return DecodePayment(b.Body[i*EntrySize:]) }

// Paid reports whether the payment at index i moved money.
func (b *Batch) Paid(i int) bool { return b.Body[i*EntrySize+PaymentSize] == 1 }

// Claims returns each payment's signature check, and so its ID.
func (b *Batch) Claims(chainID Hash) []Claim {
	claims := make([]Claim, b.Len())
	cores.Split(len(claims), func(from, to int) {
		for i := from; i < to; i++ {
			p := b.Payment(i)
			claims[i] = p.Claim(chainID)
		}
	})
	return claims
}

// ReceiptLeaf is what a batch's receipts root commits to for one payment.
func ReceiptLeaf(id Hash, paid bool) Hash {
	return Digest("kestrel/receipt", []Hash{id}, bit(paid))
}

// ReceiptTree builds the tree under ReceiptsRoot from the batch's Claims.
func (b *Batch) ReceiptTree(claims []Claim) MerkleTree {
	leaves := make([]Hash, len(claims))
	cores.Split(len(leaves), func(from, to int) {
		for i := from; i < to; i++ {
			leaves[i] = ReceiptLeaf(claims[i].Digest, b.Paid(i))
		}
	})
	return NewMerkleTree(leaves)
}

// ErrWrongBody means that a body is not the one its header names. It says
// nothing of the batch itself, so the body can be fetched again.
var ErrWrongBody = errors.New("body does not match the batch's header")

// Verify checks all that needs no ledger: the hashes and every signature.
func (b *Batch) Verify(chainID Hash, v Verifier) error {
	if sha256.Sum256(b.Body) != b.Header.BodyHash {
		return ErrWrongBody
	}
	if len(b.Body) != int(b.Header.Count)*EntrySize {
		return fmt.Errorf("body has %d bytes for %d payments", len(b.Body), b.Header.Count)
	}
	for i := range b.Len() {
		if result := b.Body[i*EntrySize+PaymentSize]; result > 1 {
			return fmt.Errorf("payment %d has unknown result %d", i, result)
		}
	}
	claims := b.Claims(chainID)
	if b.ReceiptTree(claims).Root() != b.Header.ReceiptsRoot {
		return errors.New("receipts root does not match the payments")
	}
	if forged := v.Forged(claims); len(forged) > 0 {
		return fmt.Errorf("payment %d has a bad signature", forged[0])
	}
	return nil
}
