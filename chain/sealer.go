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
	receiptsRoot, groups := s.receipts.root(body, ids)
	return &Batch{Body: body, ids: ids, groups: groups, Header: BatchHeader{
		Parent: parent.ID, Seq: parent.Seq + 1, Time: at, Count: uint32(len(ids)),
		BodyHash: Hash(s.body.Sum(nil)), ReceiptsRoot: receiptsRoot, LedgerRoot: ledgerRoot,
	}}
}

// A subtree of receipts is small enough for the nearest caches, and wide enough to fill the lanes at most levels.
const (
	subtreeHeight = 10
	subtreeLeaves = 1 << subtreeHeight
)

// ReceiptGroupHeight is the level of the receipts' tree that a batch keeps, at half a byte for each payment. A proof then hashes 64 of them.
const ReceiptGroupHeight = 6

const groupsPerSubtree = subtreeLeaves >> ReceiptGroupHeight

// receipts holds the hashes of the groups in a growing body's full subtrees.
type receipts struct{ groups []Hash }

func (r *receipts) absorb(body []byte, ids []Hash) {
	done, full := len(r.groups)/groupsPerSubtree, len(ids)/subtreeLeaves
	r.groups = append(r.groups, make([]Hash, (full-done)*groupsPerSubtree)...)
	cores.Split((full-done)*subtreeLeaves, func(from, to int) {
		for i := done + from/subtreeLeaves; i < done+to/subtreeLeaves; i++ {
			appendLevel(r.groups[:i*groupsPerSubtree], body, ids[:(i+1)*subtreeLeaves], i*subtreeLeaves, ReceiptGroupHeight)
		}
	})
}

func (r *receipts) root(body []byte, ids []Hash) (root Hash, groups []Hash) {
	if len(ids) == 0 {
		return Hash{}, nil
	}
	r.absorb(body, ids)
	groups, height := slices.Clone(r.groups), bits.Len(uint(len(ids)-1))
	if first := len(groups) << ReceiptGroupHeight; first < len(ids) {
		groups = appendLevel(groups, body, ids, first, min(height, ReceiptGroupHeight))
	}
	return MerkleTop(slices.Clone(groups), max(0, height-ReceiptGroupHeight)), groups
}

// appendLevel hashes the receipts from first on, up to a height.
func appendLevel(to []Hash, body []byte, ids []Hash, first, height int) []Hash {
	var room [subtreeLeaves]Hash
	level := room[:len(ids)-first]
	hashReceipts(level, body[first*EntrySize:], ids[first:])
	return append(to, levelAbove(level, height)...)
}
