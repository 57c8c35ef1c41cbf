package chain

import "errors"

// A PaymentKind says what a payment asks of the ledger. It follows from the signed nonce.
type PaymentKind uint8

// A wallet may sign only the first four.
const (
	KindNonce   PaymentKind = iota // pays in its sender's sequence
	KindOrder                      // pays an order
	KindVoid                       // takes an order's place, so that it never pays
	KindStop                       // ends a series of orders, or converts a key
	KindSpare                      // an entry that nobody signs: see SpareType
	KindChange                     // the entry of a change of the ledger's rules
	KindDeposit                    // the entry of a Movement
	KindClaim                      // the same
	KindOpening                    // the same
	KindUnknown                    // what a wallet that knows no orders signs on a converted key
	KindForced                     // the entry of a Movement
)

// The ranges of a payment's nonce. An order's holds two bits for its kind, and then its number.
const (
	anchorNonces  = 1 << 50
	orderNonces   = 1 << 51
	unknownNonces = 1 << 52
	numberBits    = 49
	// The anchor's nonces hold two bits for their kind too.
	anchorNumberBits = 48
)

// Kind decodes the payment's kind.
func (p *Payment) Kind() PaymentKind {
	switch {
	case p.Nonce < anchorNonces:
		return KindNonce
	case p.Nonce < orderNonces:
		return anchorsKind(p.Nonce)
	case p.Nonce < unknownNonces:
		return KindOrder + PaymentKind((p.Nonce-orderNonces)>>numberBits)
	}
	return KindUnknown
}

// anchorsKind finds forced withdrawals among the opening's nonces, since that needs only its first.
func anchorsKind(nonce uint64) PaymentKind {
	if nonce > KindOpening.firstNonce() {
		return KindForced
	}
	return KindChange + PaymentKind((nonce-anchorNonces)>>anchorNumberBits)
}

// NamesOrder reports whether such a payment has an OrderKey and a Since in place of a nonce.
func (k PaymentKind) NamesOrder() bool { return k >= KindOrder && k <= KindStop }

// BySender reports whether such a payment is of its sender's making, and not the anchor's or the ledger's.
func (k PaymentKind) BySender() bool { return k <= KindStop || k == KindUnknown }

// Credits reports whether such a payment, if it pays, gives its amount to its payee.
func (k PaymentKind) Credits() bool {
	return k == KindNonce || k == KindOrder || k == KindDeposit || k == KindForced
}

// Moves reports whether such an entry is a Movement, which has no sender's nonce.
func (k PaymentKind) Moves() bool { return (k >= KindDeposit && k <= KindOpening) || k == KindForced }

// firstNonce is for the kinds that the anchor originates.
func (k PaymentKind) firstNonce() uint64 {
	return anchorNonces + uint64(k-KindChange)<<anchorNumberBits
}

func (k PaymentKind) String() string {
	return [...]string{"nonce", "order", "void", "stop", "spare", "change", "deposit", "claim", "opening", "unknown", "forced"}[k]
}

var (
	errReservedKind = errors.New("its nonce is of a kind that this chain does not take")
	errUnknownKind  = errors.New("its nonce is that of a key that has converted to orders, and pays by nonce no more")
	errOrderKey     = errors.New("it names an order that is kept for stops")
	errCredits      = errors.New("a void or a stop must be a payment of 0 to its own sender")
	errStopKey      = errors.New("a stop must name a series, or else the nonce at which its key converts")
)

// CheckForm refuses a payment that no ledger takes, whatever its state and time.
func (p *Payment) CheckForm() error {
	kind, key := p.Kind(), p.OrderKey()
	_, converts := p.Converts()
	switch {
	case kind == KindNonce:
		return nil
	case kind == KindUnknown:
		return errUnknownKind
	case kind >= KindSpare:
		return errReservedKind
	case kind != KindStop && key.Number == 0:
		return errOrderKey
	case kind != KindOrder && (p.To != p.From || p.Amount != 0):
		return errCredits
	case kind == KindStop && !converts && (!key.InSeries() || key.Number != 0):
		return errStopKey
	}
	return nil
}

// InSequence reports that the ledger itself lets the payment pass no earlier one of its sender's.
func (p *Payment) InSequence() bool {
	_, converts := p.Converts()
	return p.Kind() == KindNonce || converts
}

// Excludes reports whether p, by entering a batch dated at, shows that a different payment has not entered and never can.
func (p *Payment) Excludes(other *Payment, at Time, paid bool) (Reason, bool) {
	next, converts := p.Converts()
	otherNext, otherConverts := other.Converts()
	switch {
	case p.From != other.From:
		return "", false
	case other.Kind() == KindNonce && converts:
		return ReasonConverted, other.Nonce >= next
	case p.Kind() == KindNonce && otherConverts:
		return ReasonReplaced, p.Nonce >= otherNext
	case !other.Kind().NamesOrder() && other.ExpiredAt(at):
		return ReasonExpired, p.Nonce == other.Nonce
	case !other.Kind().NamesOrder():
		return ReasonReplaced, p.Nonce == other.Nonce
	}
	// Had the other entered first, it would have kept p out, unless that was before p's since.
	return p.Outcome(paid).rivalsReason(), p.Kind().NamesOrder() && p.OrderKey() == other.OrderKey() &&
		p.Since() <= other.Since() && other.Since() <= at.Seconds()
}

// Outcome returns what a payment whose kind NamesOrder makes of its order. A void or a stop works even if it can't pay the fee.
func (p *Payment) Outcome(paid bool) Outcome {
	switch kind := p.Kind(); {
	case kind == KindStop:
		return OrderStopped
	case kind == KindVoid:
		return OrderVoided
	case paid:
		return OrderPaid
	}
	return OrderFailed
}

// rivalsReason says why the order's other payments are dropped.
func (o Outcome) rivalsReason() Reason {
	switch o {
	case OrderPaid:
		return ReasonAlreadyPaid
	case OrderVoided:
		return ReasonCancelled
	default:
		return ReasonReplaced
	}
}
