package ledger

import (
	"errors"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
)

// ErrForged means that a payment is not signed by its sender.
var ErrForged = errors.New("a payment has a bad signature")

// Signatures are those of payments that are yet to be checked. Every payment that a node takes passes
// through here. Each Add makes a group, and groups are checked together, since a signature costs less in a larger check.
type Signatures struct {
	claims []chain.Claim
	ends   []int
}

// A Forgery is a bad signature, by its group and its place in that group.
type Forgery struct{ Group, Index int }

// Len returns the number of signatures.
func (s *Signatures) Len() int { return len(s.claims) }

// Grow makes room for so many more.
func (s *Signatures) Grow(count int) { s.claims = slices.Grow(s.claims, count) }

// AddLot adds a lot's signatures.
func (s *Signatures) AddLot(lot Lot) {
	s.Grow(lot.Len())
	for i := range lot.Payments {
		s.claims = append(s.claims, lot.claim(i))
	}
	s.ends = append(s.ends, len(s.claims))
}

// AddSome adds the signatures at some indexes of a lot.
func (s *Signatures) AddSome(lot Lot, indexes []int) {
	s.Grow(len(indexes))
	for _, i := range indexes {
		s.claims = append(s.claims, lot.claim(i))
	}
	s.ends = append(s.ends, len(s.claims))
}

func (l Lot) claim(i int) chain.Claim {
	return chain.Claim{Key: l.Payments[i].From, Digest: l.IDs[i], Signature: l.Payments[i].Signature}
}

// AddBatch adds a batch's signatures, but for those that checked marks. It may be nil.
func (s *Signatures) AddBatch(chainID chain.Hash, batch *chain.Batch, checked []bool) {
	claims := batch.Claims(chainID)
	if batch.ByAnchor() {
		checked = []bool{} // nobody signs its entries
	}
	if checked == nil {
		s.claims = append(s.claims, claims...)
	}
	for i := range checked {
		if !checked[i] {
			s.claims = append(s.claims, claims[i])
		}
	}
	s.ends = append(s.ends, len(s.claims))
}

// Cut returns up to so many of the first signatures, and the rest. Each is one group.
func (s *Signatures) Cut(most int) (first, rest Signatures) {
	at := min(most, len(s.claims))
	return Signatures{s.claims[:at:at], []int{at}}, Signatures{s.claims[at:], []int{len(s.claims) - at}}
}

// Forged checks them all, and returns the bad ones in order.
func (s *Signatures) Forged(verifier chain.Verifier) (forged []Forgery) {
	for _, at := range verifier.Forged(s.claims) {
		group, _ := slices.BinarySearch(s.ends, at+1)
		if group > 0 {
			at -= s.ends[group-1]
		}
		forged = append(forged, Forgery{group, at})
	}
	return forged
}

// Check returns ErrForged if any is bad.
func (s *Signatures) Check(verifier chain.Verifier) error {
	if len(s.Forged(verifier)) > 0 {
		return ErrForged
	}
	return nil
}

var spareSignatures = sync.Pool{New: func() any { return new(Signatures) }}

// DropForged checks some lots together, and takes out the forged payments. It returns the indexes of the lots that had any.
func DropForged(verifier chain.Verifier, lots []Lot) (faulty []int) {
	all := spareSignatures.Get().(*Signatures)
	defer spareSignatures.Put(all)
	all.claims, all.ends = all.claims[:0], all.ends[:0]
	count := 0
	for _, lot := range lots {
		count += lot.Len()
	}
	all.Grow(count)
	for _, lot := range lots {
		all.AddLot(lot)
	}
	bad := map[Forgery]bool{}
	for _, forged := range all.Forged(verifier) {
		bad[forged] = true
		faulty = append(faulty, forged.Group)
	}
	faulty = slices.Compact(faulty)
	for _, group := range faulty {
		lots[group] = lots[group].Only(func(i int) bool { return !bad[Forgery{group, i}] })
	}
	return faulty
}
