package chain

// A SpareType says what an entry of the spare kind is. Nobody signs such an entry, and a reader that knows no better credits nobody.
type SpareType uint8

// This is the one list of them. A number is never used again.
const (
	NotSpare     SpareType = iota
	SpareLead              // begins a transaction's entries, and has its ID
	SparePosting           // what a transaction did to one balance, besides its transfers
	SpareOwed              // sets what a reset has left owed
)

// SpareNumberBits is what a spare entry's nonce has left for its type's own use.
const SpareNumberBits = numberBits - 8

// SpareNonce returns the nonce of a spare entry. It keeps the low SpareNumberBits of the number.
func SpareNonce(t SpareType, number uint64) uint64 {
	return orderNonces | uint64(KindSpare-KindOrder)<<numberBits | uint64(t)<<SpareNumberBits | number%(1<<SpareNumberBits)
}

// Spare returns what SpareNonce was given, or NotSpare for an entry of another kind.
func (p *Payment) Spare() (t SpareType, number uint64) {
	if p.Kind() != KindSpare {
		return NotSpare, 0
	}
	return SpareType(p.Nonce >> SpareNumberBits), p.Nonce % (1 << SpareNumberBits)
}

// TransferNonce returns the nonce of a transfer's entry. It keeps the low 48 bits of the number, which must not all be zero.
func TransferNonce(number uint64) uint64 {
	return KindDeposit.firstNonce() + number%(1<<anchorNumberBits)
}

// IsTransfer reports whether an entry is a transaction's transfer. That has a deposit's kind, so that
// readers which know no transactions credit it, but it is from a payer and no Movement.
func (p *Payment) IsTransfer() bool {
	return p.Kind() == KindDeposit && p.Nonce != KindDeposit.firstNonce()
}

// Signed reports whether an entry in a batch of payments carries its own signature.
func (p *Payment) Signed() bool { return p.Kind() != KindSpare && !p.IsTransfer() }
