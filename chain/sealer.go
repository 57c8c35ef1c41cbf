package chain

import (
	"crypto/sha256"
	"hash"
	"math/bits"
	"slices"

	"harbor.example/kestrel/internal/base/cores"
)

// A Sealer hashes a batch while its body grows, so that little is left to do when it ends.
// The zero value is ready.
type Sealer struct {
	body     hash.Hash
	hashed   int
	receipts receipts
}

// Absorb hashes what a body has gained since the last call. ids has the ID of each of its payments.
func (s *Sealer) Absorb(body []byte, ids []Hash) {
	if s.body == nil {
		s.body = sha256.New()
	}
	s.body.Write(body[s.hashed:])
	s.hashed = len(body)
	s.receipts.absorb(body, ids)
}

// Seal makes the body a batch that follows parent and leaves the ledger at ledgerRoot. The batch keeps body and ids.
func (s *Sealer) Seal(parent BatchRef, at Time, body []byte, ids []Hash, ledgerRoot Hash) *Batch {
	s.Absorb(body, ids)
	return &Batch{Body: body, ids: ids, Header: BatchHeader{
		Parent: parent.ID, Seq: parent.Seq + 1, Time: at, Count: uint32(len(ids)),
		BodyHash: Hash(s.body.Sum(nil)), ReceiptsRoot: s.receipts.root(body, ids), LedgerRoot: ledgerRoot,
	}}
}

// A subtree of receipts is small enough for the nearest caches, and wide enough to fill the lanes at most levels.
const (
	subtreeHeight = 10
	subtreeLeaves = 1 << subtreeHeight
)

// receipts holds the tops of a growing body's full subtrees.
type receipts struct{ tops []Hash }

func (r *receipts) absorb(body []byte, ids []Hash) {
	done := len(r.tops)
	r.tops = append(r.tops, make([]Hash, len(ids)/subtreeLeaves-done)...)
	cores.Split((len(r.tops)-done)*subtreeLeaves, func(from, to int) {
		for i := done + from/subtreeLeaves; i < done+to/subtreeLeaves; i++ {
			r.tops[i] = subtreeTop(body, ids[:(i+1)*subtreeLeaves], i*subtreeLeaves, subtreeHeight)
		}
	})
}

func (r *receipts) root(body []byte, ids []Hash) Hash {
	if len(ids) == 0 {
		return Hash{}
	}
	r.absorb(body, ids)
	tops, height := slices.Clone(r.tops), bits.Len(uint(len(ids)-1))
	if first := len(tops) * subtreeLeaves; first < len(ids) {
		tops = append(tops, subtreeTop(body, ids, first, min(height, subtreeHeight)))
	}
	return MerkleTop(tops, max(0, height-subtreeHeight))
}

// subtreeTop hashes the receipts from first on.
func subtreeTop(body []byte, ids []Hash, first, height int) Hash {
	var room [subtreeLeaves]Hash
	leaves := room[:len(ids)-first]
	hashReceipts(leaves, body[first*EntrySize:], ids[first:])
	return MerkleTop(leaves, height)
}
