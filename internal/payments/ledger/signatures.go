package ledger

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// ErrForged means that a payment is not signed by its sender.
var ErrForged = errors.New("a payment has a bad signature")

// Signatures are those of payments that are yet to be checked. Every payment that a node takes passes
// through here. Each Add makes a group, and groups are checked together, since a signature costs less in a larger check.
type Signatures struct {
	claims []chain.Claim
	// of says whose each claim is, since a transaction may have any number.
	of       []whose
	passkeys []passkeys
	groups   int32
}

// whose is a Forgery in half the room.
type whose struct{ group, index int32 }

// passkeys are those of one transaction, which can't share a check.
type passkeys struct {
	*tx.Signed
	whose
}

// A Forgery is a payment with a bad signature, by its group and its place in that group.
type Forgery struct{ Group, Index int }

// Len returns the work of checking them, in plain payments' signatures.
func (s *Signatures) Len() int {
	work := len(s.claims)
	for _, t := range s.passkeys {
		work += t.Weight()
	}
	return work
}

// Grow makes room for so many more.
func (s *Signatures) Grow(count int) {
	s.claims, s.of = slices.Grow(s.claims, count), slices.Grow(s.of, count)
}

// AddLot adds a lot's signatures.
func (s *Signatures) AddLot(lot Lot) {
	s.Grow(lot.Len())
	for i := range lot.Payments {
		s.add(i, &lot.Payments[i], &lot.IDs[i])
	}
	s.groups++
}

// AddSome adds the signatures at some indexes of a lot.
func (s *Signatures) AddSome(lot Lot, indexes []int) {
	s.Grow(len(indexes))
	for at, i := range indexes {
		s.add(at, &lot.Payments[i], &lot.IDs[i])
	}
	s.groups++
}

func (s *Signatures) add(index int, p *chain.Payment, id *chain.Hash) {
	if p.Attached != nil {
		s.addTransaction(index, tx.Of(p))
		return
	}
	s.claims = append(s.claims, chain.Claim{Key: p.From, Digest: *id, Signature: p.Signature})
	s.of = append(s.of, whose{s.groups, int32(index)})
}

func (s *Signatures) addTransaction(index int, t *tx.Signed) {
	its := whose{s.groups, int32(index)}
	for s.claims = t.AppendClaims(s.claims); len(s.of) < len(s.claims); {
		s.of = append(s.of, its)
	}
	if t.HasPasskeys() {
		s.passkeys = append(s.passkeys, passkeys{t, its})
	}
}

// AddBatch adds the signatures of a batch whose hashes are right. An error means that the batch is invalid.
func (s *Signatures) AddBatch(chainID chain.Hash, batch *chain.Batch) error {
	defer func() { s.groups++ }()
	if batch.ByAnchor() {
		return nil // nobody signs its entries
	}
	transactions, err := tx.FromBatch(chainID, batch)
	if err != nil {
		return err
	}
	s.Grow(batch.Len())
	var p chain.Payment
	for i, id := range batch.IDs(chainID) {
		switch p.Decode(batch.Body[i*chain.EntrySize:]); {
		case p.IsLead():
			s.addTransaction(i, transactions[0])
			transactions = transactions[1:]
		case p.Signed():
			s.add(i, &p, &id)
		}
	}
	return nil
}

// Cut returns about so much of the first work, and the rest.
func (s *Signatures) Cut(most int) (first, rest Signatures) {
	at, keys := min(most, len(s.claims)), 0
	for work := at; work < most && keys < len(s.passkeys); keys++ {
		work += s.passkeys[keys].Weight()
	}
	return Signatures{s.claims[:at:at], s.of[:at:at], s.passkeys[:keys:keys], s.groups},
		Signatures{s.claims[at:], s.of[at:], s.passkeys[keys:], s.groups}
}

// Forged checks them all, and returns the payments that have a bad one, in order.
func (s *Signatures) Forged(verifier chain.Verifier) (forged []Forgery) {
	note := func(its whose) { forged = append(forged, Forgery{int(its.group), int(its.index)}) }
	for _, at := range verifier.Forged(s.claims) {
		note(s.of[at])
	}
	for _, t := range s.passkeys {
		if t.VerifyPasskeys() != nil {
			note(t.whose)
		}
	}
	slices.SortFunc(forged, func(a, b Forgery) int { return cmp.Or(a.Group-b.Group, a.Index-b.Index) })
	return slices.Compact(forged)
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
	*all = Signatures{claims: all.claims[:0], of: all.of[:0]}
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
