package book

import (
	"harbor.example/kestrel/chain"
)

// Terms are what an order is to be paid on.
type Terms struct {
	To                chain.Key
	Amount, Reference uint64
}

func TermsOf(p *chain.Payment) Terms { return Terms{p.To, p.Amount, p.Reference} }
func (t Terms) Bare() Terms          { return Terms{To: t.To, Amount: t.Amount} }

// Like reports whether the same payee and amount with a reference may be the same debt.
func (t Terms) Like(reference uint64) bool {
	return t.Reference == 0 || reference == 0 || reference == t.Reference
}

// Same reports whether two payments of one sender have one ID, which does not cover the signature.
func Same(a, b *chain.Payment) bool {
	return a != nil && b != nil && TermsOf(a) == TermsOf(b) && a.Nonce == b.Nonce && a.Expires == b.Expires
}
