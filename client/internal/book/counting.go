package book

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// PassByCount moves the horizon to a sight of the account, if the book knows as many payments as that has made.
func (b *Book) PassByCount(s Sight) {
	knowsConversion := !s.Account.UsedNonces() || (b.nonces != nil && b.of(chain.ConversionKey) != nil)
	if knowsConversion && b.Waived == 0 && s.Second > b.Through && b.uncounted(s.Account)+b.count(s) == s.Account.Sent() {
		b.Write(Page{Horizon: b.Reaching(s.Second)})
	}
}

// Lacking counts the key's payments up to a sight that the book has not seen. It is negative if the book is ahead of the sight.
func (b *Book) Lacking(s Sight) int64 {
	if s.Second < b.Through {
		return -1
	}
	return int64(s.Account.Sent() - b.uncounted(s.Account) - b.count(s))
}

// LacksNonces reports whether a nonce payment that the book has not seen, and that was not waived, may have paid an order.
func (b *Book) LacksNonces(account chain.Account) bool { return !b.Dismissed && b.LacksSome(account) }

// HasFormer reports whether an order waits for the fate of a nonce payment.
func (b *Book) HasFormer() bool { return len(b.byFormer) > 0 }

// NeedsNonces reports whether the book would learn something from an account's nonce payments.
func (b *Book) NeedsNonces(account chain.Account) bool {
	used, _ := b.used(account)
	for nonce := range b.byFormer {
		if nonce < used {
			return true
		}
	}
	return b.LacksNonces(account)
}

// UnknownAmong returns the listed payments that are worth a proof. It ends a list that has passed the nonce payments, if only those are wanted.
func (b *Book) UnknownAmong(page *api.AccountHistory, onlyNonces bool) (unknown []api.AccountPayment) {
	for i := range page.Payments {
		p, second := &page.Payments[i].Payment, page.Payments[i].Receipt.Time.Seconds()
		_, converts := p.Converts()
		switch {
		case p.From != b.Payer:
		case p.Kind() == chain.KindNonce && !onlyNonces:
		case p.Kind() == chain.KindNonce && b.knows(p.Nonce) && b.byFormer[p.Nonce] == nil:
		case p.Kind() == chain.KindNonce, converts && b.nonces == nil:
			unknown = append(unknown, page.Payments[i])
		case onlyNonces:
			page.More = false
		case !b.has(p.OrderKey(), second):
			unknown = append(unknown, page.Payments[i])
		}
	}
	return unknown
}

// uncounted returns how many of an account's payments the register's count leaves out: those by nonce, as far as they are known, and their conversion.
func (b *Book) uncounted(account chain.Account) (nonces uint64) {
	if b.Waived != 0 {
		return 0
	}
	if nonces, _ = b.used(account); account.UsedNonces() && account.Converted() {
		nonces++
	}
	return nonces
}

// Reach moves the horizon on to a sight of all records since an earlier one. It returns the sight as it rests on the register.
func (b *Book) Reach(from Horizon, s Sight) (Sight, error) {
	s.ByRegister, s.Waived = true, b.Waived
	if b.Through < from.Through {
		return s, errors.New("the wallet's book was replaced while it was being filled")
	} else if s.Second > b.Through {
		b.Write(Page{Horizon: b.Reaching(s.Second)})
	}
	return s, nil
}
