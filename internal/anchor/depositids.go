package anchor

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// Every summary holds the IDs, so their number is bounded. These make it half a million, in 12 MB.
const (
	idsPerPage = 1 << 12
	idPages    = 1 << 7
)

// A DepositMark stands for a deposit's ID, and for its other terms.
type DepositMark struct {
	ID    [16]byte
	Terms [8]byte
}

const markSize = len(DepositMark{}.ID) + len(DepositMark{}.Terms)

// MarkOf returns that of a deposit.
func MarkOf(m chain.Movement) DepositMark {
	id, terms := sha256.Sum256([]byte(m.ID)), chain.Digest("kestrel/deposit-terms/v1", []chain.Hash{chain.Hash(m.To)}, m.Amount, m.Reference, m.Placed)
	return DepositMark{[16]byte(id[:]), [8]byte(terms[:])}
}

// DepositIDs remember the newest deposits. Any that ranks up to the highest that they have forgotten may have been made.
type DepositIDs struct {
	Floor api.DepositRank `json:"floor,omitzero"`
	Full  []IDPage        `json:"full,omitempty"`
	Open  IDPage          `json:"open"`
}

// An IDPage holds the marks of some deposits, end to end.
type IDPage struct {
	Marks   []byte          `json:"marks,omitempty"`
	Highest api.DepositRank `json:"highest,omitzero"`
}

func rankOf(m chain.Movement) api.DepositRank { return api.DepositRank{Placed: m.Placed, ID: m.ID} }

// higher goes by length before spelling, so that numbers need no zeros in front.
func higher(a, b api.DepositRank) api.DepositRank {
	if cmp.Or(cmp.Compare(a.Placed, b.Placed), cmp.Compare(len(a.ID), len(b.ID)), cmp.Compare(a.ID, b.ID)) > 0 {
		return a
	}
	return b
}

func (d *DepositIDs) add(m chain.Movement) {
	mark := MarkOf(m)
	d.Open = IDPage{append(append(d.Open.Marks, mark.ID[:]...), mark.Terms[:]...), higher(d.Open.Highest, rankOf(m))}
	if len(d.Open.Marks) < idsPerPage*markSize {
		return
	}
	d.Full, d.Open = append(slices.Clip(d.Full), d.Open), IDPage{}
	if len(d.Full) > idPages {
		d.Floor, d.Full = higher(d.Floor, d.Full[0].Highest), d.Full[1:]
	}
}

// MayHaveForgotten reports that a deposit which Marks lacks may have been made all the same.
func (d DepositIDs) MayHaveForgotten(m chain.Movement) bool {
	return higher(rankOf(m), d.Floor) == d.Floor
}

// HasForgotten reports that there have been more deposits than it remembers.
func (d DepositIDs) HasForgotten() bool { return d.Floor != api.DepositRank{} }

// Marks yields those that it remembers.
func (d DepositIDs) Marks(yield func(DepositMark) bool) {
	for _, page := range append(slices.Clip(d.Full), d.Open) {
		for mark := range slices.Chunk(page.Marks, markSize) {
			if !yield(DepositMark{[16]byte(mark), [8]byte(mark[16:])}) {
				return
			}
		}
	}
}
