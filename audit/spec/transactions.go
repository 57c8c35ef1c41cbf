package spec

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
)

const (
	spareNonce    = 1<<51 + 3<<49
	leadNonce     = spareNonce + 1<<41
	postingNonce  = spareNonce + 2<<41
	transferNonce = 1<<50 + 1<<48
)

// Transfer is one row of a step.
type Transfer struct {
	To        Hash
	Amount    uint64
	Reference Hash
}

// Envelope is what a payer signs.
type Envelope struct {
	Made                                                       bool
	Chain, OrderID, Root, Payer                                Hash
	Date, Steps, Total, Placed, Since, Expiry, Cutover, MaxFee uint64
	Right                                                      Right `json:",omitzero"`
	Space, Sponsor                                             Hash  `json:",omitzero"`
}

// Migration is a step that imports one old order with no terms, and then migrates its payer.
type Migration struct {
	Old           OrderKey
	Count, Second uint64
}

// Transaction is an envelope and one step. A step with no other operation is a cancel.
type Transaction struct {
	Envelope
	Step      uint64
	Transfers []Transfer
	Migration *Migration `json:",omitempty"`
	Change
	Path []Hash
	// Signature is that of the payer's own key, unless there are Consents.
	Signature Signature
	Consents  []Consent `json:",omitempty"`
}

func appendNumber(data []byte, n uint64, width int) []byte {
	return append(data, binary.BigEndian.AppendUint64(nil, n)[8-width:]...)
}

func (e *Envelope) bytes() []byte {
	data := slices.Concat([]byte{1, byte(flag(e.Made) + 2*flag(e.Space != Hash{}) + 4*flag(e.Sponsored()))}, e.Chain[:], e.OrderID[:])
	data = append(appendNumber(data, e.Date, 4), e.Root[:]...)
	for _, field := range [][2]uint64{{e.Steps, 2}, {e.Total, 8}, {e.Placed, 4}, {0, 4}, {e.Since, 4}, {e.Expiry, 4}, {e.Cutover, 4}, {e.MaxFee, 8}} {
		data = appendNumber(data, field[0], int(field[1]))
	}
	return append(data, e.parties()...)
}

// Hash is what is signed.
func (e *Envelope) Hash() Hash { return H("kestrel/transaction/v1"+string(e.bytes()), nil) }

// Key is the order's, and Undated the one under which its ID is taken.
func (e *Envelope) Key() OrderKey     { return e.keyOn(e.Date) }
func (e *Envelope) Undated() OrderKey { return e.keyOn(0) }

func (e *Envelope) keyOn(date uint64) OrderKey {
	if e.Space == (Hash{}) {
		return singleKey(e.Payer, e.OrderID, date)
	}
	key := singleKey(H("kestrel/space/v1", []Hash{e.Payer, e.Space}), e.OrderID, date)
	key.Payer = e.Payer
	return key
}

// Terms is what a lasting record keeps of the order.
func (e *Envelope) Terms() []byte {
	return new(H("kestrel/terms/v1", []Hash{e.Root}, e.Steps, e.Total, e.Placed, 0))[:16]
}

func (t *Transaction) Cancels() bool {
	return len(t.Transfers) == 0 && t.Migration == nil && t.Change == Change{}
}

func (t *Transaction) operations() uint64 {
	return uint64(len(t.Transfers)) + flag(t.Cancels()) + t.Change.operations() + 2*flag(t.Migration != nil)
}

// Weight counts its operations and its signatures, less one.
func (t *Transaction) Weight() uint64 {
	return t.operations() + t.keyholders().weight() + flag(t.Sponsored()) - 1
}

// Entries is how many it has in a batch. The last before its transfers has its fee.
func (t *Transaction) Entries() int { return 2 + int(flag(t.Sponsored())) + len(t.Transfers) }

func (t *Transaction) stepBytes() []byte {
	data := appendNumber(appendNumber(nil, t.Step, 2), t.operations(), 2)
	for _, row := range t.Transfers {
		data = append(appendNumber(append(append(data, 1), row.To[:]...), row.Amount, 8), row.Reference[:]...)
	}
	if m := t.Migration; m != nil {
		data = append(appendNumber(appendNumber(append(data, 6), m.Old.Series, 3), m.Old.Number, 7), make([]byte, 16)...)
		return appendNumber(appendNumber(append(data, 7), m.Count, 8), m.Second, 4)
	} else if t.Cancels() {
		return append(data, 2)
	}
	return append(data, t.encoded()...)
}

func (t *Transaction) leaf() Hash { return H("kestrel/step/v1"+string(t.stepBytes()), nil) }

// Bytes is the transaction as it is posted, and as its batch keeps it.
func (t *Transaction) Bytes() []byte {
	data := append(t.bytes(), t.stepBytes()...)
	for _, sibling := range t.Path {
		data = append(data, sibling[:]...)
	}
	signatures, _ := t.signatures()
	return append(data, signatures...)
}

// SignSteps fills in an envelope's payer and terms, and returns the transaction of each step.
func SignSteps(e Envelope, payer Secret, steps ...[]Transfer) []*Transaction {
	var all []*Transaction
	var level []Hash
	e.Payer, e.Steps = payer.Key(), uint64(len(steps))
	for i, rows := range steps {
		all = append(all, &Transaction{Step: uint64(i), Transfers: rows})
		level = append(level, all[i].leaf())
		for _, row := range rows {
			e.Total += row.Amount
		}
	}
	for height := 0; len(level) > 1; height++ {
		if len(level)%2 == 1 {
			level = append(level, Hash{})
		}
		for i, t := range all {
			t.Path = append(t.Path, level[i>>height^1])
		}
		for i := range len(level) / 2 {
			level[i] = merkleParent(level[2*i], level[2*i+1])
		}
		level = level[:len(level)/2]
	}
	e.Root = level[0]
	signature := payer.Sign(e.Hash())
	for _, t := range all {
		t.Envelope, t.Signature = e, signature
	}
	return all
}

// SignMigration is SignSteps for a migration.
func SignMigration(e Envelope, payer Secret, m Migration) *Transaction {
	t := &Transaction{Envelope: e, Migration: &m}
	t.Payer, t.Steps, t.Root = payer.Key(), 1, t.leaf()
	t.Signature = payer.Sign(t.Hash())
	return t
}

// Sound says why no ledger may take the transaction, if so.
func (t *Transaction) Sound() error {
	_, enough := t.signatures()
	if MerkleClimb(t.leaf(), t.Step, t.Path) != t.Root || !enough || slices.ContainsFunc(t.consents(), func(a Consent) bool { return !a.holds(t.Hash()) }) {
		return errors.New("its payer did not sign it")
	}
	return nil
}

func pair(first, second Hash) Signature { return Signature(slices.Concat(first[:], second[:])) }

// Lead is its first entry, whose ID is its own.
func (t *Transaction) Lead() Payment {
	lead := Payment{To: t.Hash(), Nonce: leadNonce + t.Step, Expires: t.Expiry, Signature: pair(sha256.Sum256(t.Bytes()), t.Payer)}
	if t.Date != 0 {
		lead.Expires, lead.Reference = t.Key().Series<<32+t.Expiry, t.Key().Number
	}
	return lead
}

func (t *Transaction) ID() Hash { return t.Lead().Digest(t.Chain) }

// entries takes the payer's holds before and after, and its count before and after.
func (t *Transaction) entries(fee uint64, holds, counts [2]uint64) []Payment {
	id := t.ID()
	entries := []Payment{t.Lead(), {
		To: H("kestrel/posting/v1", []Hash{id, t.Payer}), Amount: max(holds[0], holds[1]) - min(holds[0], holds[1]),
		Nonce: postingNonce + 2*(counts[1]-counts[0]) + flag(holds[1] < holds[0]), Expires: t.Expiry, Reference: fee * flag(!t.Sponsored()), Signature: pair(t.Payer, id),
	}}
	if t.Sponsored() {
		entries = append(entries, Payment{To: H("kestrel/posting/v1", []Hash{id, t.Sponsor}), Nonce: postingNonce, Expires: t.Expiry, Reference: fee, Signature: pair(t.Sponsor, id)})
	}
	for i, row := range t.Transfers {
		check := H("kestrel/transfer/v1", []Hash{id, row.Reference})
		entries = append(entries, Payment{
			From: t.Payer, To: row.To, Amount: row.Amount, Nonce: transferNonce + counts[1] - uint64(len(t.Transfers)-1-i),
			Expires:   binary.BigEndian.Uint64(check[:])%(1<<53) | 3<<30,
			Reference: flag([24]byte(row.Reference[:]) == [24]byte{}) * binary.BigEndian.Uint64(row.Reference[24:]), Signature: pair(row.Reference, id),
		})
	}
	return entries
}

// IsLead, IsPosting and IsTransfer tell a transaction's entries apart.
func (p Payment) IsLead() bool    { return p.Nonce>>41 == leadNonce>>41 }
func (p Payment) IsPosting() bool { return p.Nonce>>41 == postingNonce>>41 }
func (p Payment) IsTransfer() bool {
	return p.Nonce>>48 == transferNonce>>48 && p.Nonce != transferNonce
}

// OfTransaction says whether the entry is any of those.
func (p Payment) OfTransaction() bool { return p.IsLead() || p.IsPosting() || p.IsTransfer() }

// Subject is the hash of a lead's transaction, a posting's account, or a transfer's whole reference.
func (p Payment) Subject() Hash { return Hash(p.Signature[:]) }
