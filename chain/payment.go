package chain

import (
	"encoding/binary"
	"slices"
	"time"

	"harbor.example/kestrel/internal/base/manyhash"
)

const (
	// PaymentSize is the length of a payment's binary form.
	PaymentSize = 160
	// MaxExpiry bounds how long a payment's fate can stay open.
	MaxExpiry = time.Hour

	// saltMask is bits 32 to 52 of Expires, so the number still fits a JSON double.
	saltMask = 1<<53 - 1<<32

	paymentTag = "kestrel/payment/v1"
	// signedSize is the part of the binary form that the ID covers: all but the signature.
	signedSize = PaymentSize - len(Signature{})
)

// A Payment moves Amount between two wallets. It is bound to a chain, not a fork.
type Payment struct {
	// Attached is nil but in a node's handle for a transaction. It comes first, since the collector reads only as far as the last pointer.
	Attached *Attachment `cbor:"-"`

	From, To  Key
	Amount    uint64
	Nonce     uint64 // or an order's kind and number: see Kind
	Expires   uint64 // Unix seconds, and a salt: read it with Expiry
	Reference uint64
	Signature Signature
}

// ID names the payment and is what its sender signs.
func (p *Payment) ID(chainID Hash) Hash {
	if p.Attached != nil {
		return p.Attached.ID
	}
	return Digest(paymentTag, []Hash{chainID, Hash(p.From), Hash(p.To)},
		p.Amount, p.Nonce, p.Expires, p.Reference)
}

// PaymentIDs sets into[i] to the ID of payments[i], several times as fast as ID would. It uses one core.
func PaymentIDs(chainID Hash, payments []Payment, into []Hash) {
	hashPayments(chainID, into[:len(payments)], func(i int, signed []byte) { payments[i].putSigned(signed) })
	for i := range payments {
		if attached := payments[i].Attached; attached != nil {
			into[i] = attached.ID
		}
	}
}

// IDsOf is PaymentIDs for plain payments that are in no slice.
func IDsOf(chainID Hash, into []Hash, payment func(i int) Payment) {
	hashPayments(chainID, into, func(i int, signed []byte) { new(payment(i)).putSigned(signed) })
}

func hashPayments(chainID Hash, ids []Hash, fill func(i int, signed []byte)) {
	var prefix [len(paymentTag) + len(chainID)]byte
	copy(prefix[copy(prefix[:], paymentTag):], chainID[:])
	manyhash.Sum(ids, prefix[:], signedSize, fill)
}

// Sign fills in From and Signature, and returns the ID.
func (p *Payment) Sign(chainID Hash, sender Signer) Hash {
	p.From = sender.Public()
	id := p.ID(chainID)
	p.Signature = sender.Sign(id)
	return id
}

// Claim returns the signature check for the payment. Its Digest is the ID.
func (p *Payment) Claim(chainID Hash) Claim {
	return Claim{Key: p.From, Digest: p.ID(chainID), Signature: p.Signature}
}

// Salted returns the Expires for a last second, with 21 bits of a random number as its salt. Nothing else can differ
// between the equal orders of two wallets with one key, and each would take the very same payment for its own.
func Salted(expiry, random uint64) uint64 { return expiry | random<<32&saltMask }

// Unsalted returns the last second that an Expires names.
func Unsalted(expires uint64) uint64 { return expires &^ saltMask }

// Expiry is the last Unix second in which the payment may enter a batch.
func (p *Payment) Expiry() uint64 { return Unsalted(p.Expires) }

// ExpiredAt reports whether a batch dated t is too late for the payment.
func (p *Payment) ExpiredAt(t Time) bool { return t.Seconds() > p.Expiry() }

// IsVoid reports that the payment only uses up its nonce, or its order, as a wallet does to cancel another.
func (p *Payment) IsVoid() bool {
	kind := p.Kind()
	return kind == KindVoid || kind == KindNonce && p.Amount == 0 && p.Reference == 0 && p.To == p.From
}

// NonceVoid returns the unsigned void of a nonce, which lasts as long from since as an order's payment would.
func NonceVoid(sender Key, nonce, since uint64) Payment {
	return Payment{From: sender, To: sender, Nonce: nonce, Expires: since + uint64(OrderLife/time.Second)}
}

// Append adds the binary form to buf. A handle's has its transaction, and is longer: see FirstListed.
func (p *Payment) Append(buf []byte) []byte {
	if p.Attached != nil {
		return p.Attached.appendListed(buf)
	}
	buf = slices.Grow(buf, PaymentSize)[:len(buf)+PaymentSize]
	form := buf[len(buf)-PaymentSize:]
	p.putSigned(form)
	*(*Signature)(form[signedSize:]) = p.Signature
	return buf
}

func (p *Payment) putSigned(buf []byte) {
	_ = buf[signedSize-1]
	*(*Key)(buf), *(*Key)(buf[32:]) = p.From, p.To
	binary.BigEndian.PutUint64(buf[64:], p.Amount)
	binary.BigEndian.PutUint64(buf[72:], p.Nonce)
	binary.BigEndian.PutUint64(buf[80:], p.Expires)
	binary.BigEndian.PutUint64(buf[88:], p.Reference)
}

// DecodePayment reads the binary form from the first PaymentSize bytes of buf.
func DecodePayment(buf []byte) (p Payment) {
	p.Decode(buf)
	return p
}

// Decode is DecodePayment in place, which saves a copy.
func (p *Payment) Decode(buf []byte) {
	p.Attached, p.Signature = nil, Signature(buf[signedSize:PaymentSize])
	p.From, p.To = Key(buf), Key(buf[32:])
	p.Amount, p.Nonce = binary.BigEndian.Uint64(buf[64:]), binary.BigEndian.Uint64(buf[72:])
	p.Expires, p.Reference = binary.BigEndian.Uint64(buf[80:]), binary.BigEndian.Uint64(buf[88:])
}
