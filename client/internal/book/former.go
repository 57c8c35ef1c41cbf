package book

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"harbor.example/kestrel/chain"
)

// A former is what a book knows of the payments that its key made by nonce, before it converted.
type former struct {
	// nonces counts them. It is nil until the key has converted, and the book has seen how.
	nonces *uint64
	// The book knows which payment used every nonce below compared, and each that is accounted.
	compared  uint64
	accounted map[uint64]bool
	// strangers are those that paid, and that the book had no order for. They are by bare terms, and by rising nonce.
	strangers map[Terms][]Stranger
}

type Stranger struct {
	Payment chain.Payment `json:"payment"`
	Receipt chain.Receipt `json:"receipt"`
	// Taken says that an order has been counted as paid by it.
	Taken bool `json:"taken,omitempty"`
	// Unrelated says that the payer has called it no payroll's.
	Unrelated bool `json:"unrelated,omitempty"`
}

func (f *former) knows(nonce uint64) bool { return nonce < f.compared || f.accounted[nonce] }

func (f *former) account(below uint64, nonces []uint64) {
	f.compared = max(f.compared, below)
	for _, nonce := range nonces {
		if nonce >= f.compared {
			f.accounted[nonce] = true
		}
	}
	for ; f.accounted[f.compared]; f.compared++ {
		delete(f.accounted, f.compared)
	}
}

func (f *former) meet(s Stranger) {
	bare := TermsOf(&s.Payment).Bare()
	at, found := slices.BinarySearchFunc(f.strangers[bare], s.Payment.Nonce, func(known Stranger, nonce uint64) int {
		return int(known.Payment.Nonce) - int(nonce)
	})
	if found {
		f.strangers[bare][at].Taken = f.strangers[bare][at].Taken || s.Taken
	} else {
		f.strangers[bare] = slices.Insert(f.strangers[bare], at, s)
	}
}

// used returns how many nonce payments an anchored account has made, if that is known.
func (f *former) used(account chain.Account) (uint64, bool) {
	switch {
	case !account.UsedNonces():
		return 0, true
	case !account.Converted():
		return account.Nonce, true
	case f.nonces != nil:
		return *f.nonces, true
	}
	return 0, false
}

// LacksSome reports whether the book has yet to see some of an account's nonce payments.
func (f *former) LacksSome(account chain.Account) bool {
	used, known := f.used(account)
	return !known || f.compared < used
}

// ShowsBackTo reports whether all that the book lacks of them is from before a time.
func (f *former) ShowsBackTo(since chain.Time, account chain.Account) bool {
	from, known := f.used(account)
	for known && from > 0 && f.knows(from-1) {
		from--
	}
	for _, equals := range f.strangers {
		if known && slices.ContainsFunc(equals, func(s Stranger) bool { return s.Payment.Nonce >= from && s.Receipt.Time <= since }) {
			return true
		}
	}
	return false
}

// Alike returns the strangers that may have paid a debt, oldest first.
func (f *former) Alike(t Terms) (found []Stranger) {
	for _, s := range f.strangers[t.Bare()] {
		if !s.Taken && t.Like(s.Payment.Reference) {
			found = append(found, s)
		}
	}
	return found
}

// SaltedFor returns the stranger that a released wallet signed for an order's key. A salt is short,
// so the payment must share the order's payee or amount, if those are known. One that Fits goes first.
func (f *former) SaltedFor(e *Entry) (salted Stranger, found bool) {
	for bare, equals := range f.strangers {
		if e.HasTerms() && bare.To != e.To && bare.Amount != e.Amount {
			continue
		}
		for _, s := range equals {
			if s.Payment.Expires == ReleasedSalt(&s.Payment, e.Key) && (!found || s.Fits(e)) {
				salted, found = s, true
			}
		}
	}
	return salted, found
}

// Fits reports whether the payment is on an order's terms, and no other order's.
func (s *Stranger) Fits(e *Entry) bool { return !s.Taken && TermsOf(&s.Payment) == e.Terms() }

// Equals counts the strangers on some very terms.
func (f *former) Equals(t Terms) (count int) {
	for _, s := range f.strangers[t.Bare()] {
		if TermsOf(&s.Payment) == t {
			count++
		}
	}
	return count
}

// Overtaken reports whether another device may have paid an order since a released wallet compared it and signed its Former.
func (f *former) Overtaken(e *Entry, account chain.Account) bool {
	_, salted := f.SaltedFor(e)
	return salted || f.LacksSome(account) || slices.ContainsFunc(f.Alike(e.Terms()), func(s Stranger) bool {
		return !s.Unrelated && s.Receipt.Time.Seconds()+uint64(chain.MaxExpiry.Seconds()) >= e.Former.Expiry()
	})
}

// ReleasedSalt returns a nonce payment's Expires with the salt that released wallets took from an order's key.
func ReleasedSalt(p *chain.Payment, key string) uint64 {
	sum := chain.Digest("kestrel/order/v1", []chain.Hash{chain.Hash(p.From), sha256.Sum256([]byte(key))}, p.Nonce)
	return chain.Salted(p.Expiry(), uint64(binary.BigEndian.Uint32(sum[:])))
}
