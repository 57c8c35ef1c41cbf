package client

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

const (
	// DefaultExpiry is the least time that a payment gets to enter a block, unless its order says otherwise.
	DefaultExpiry = 10 * time.Minute
	maxKeyBytes   = 200
	// madeKey starts the keys that a wallet makes up.
	madeKey = "auto-"
)

// madeKeys is the shape of those keys, here and in the TypeScript client. Any other is a caller's.
var madeKeys = regexp.MustCompile(`^auto-([a-z2-7]{16}|[0-9a-f]{32})$`)

// An Order asks for one payment.
type Order struct {
	// Key names the order, such as "invoice 7". A book pays each key once, however often it is asked.
	// Without one, every call is a new order.
	Key       string
	To        chain.Key
	Amount    uint64
	Reference uint64
	// Expiry is at most an hour, and by default twice DefaultExpiry. The payment gets from half of it to all of it.
	Expiry time.Duration
	// IfHeld says what to do if the chain may have paid this Key's order without the book's knowledge: see ErrHeld.
	IfHeld Choice
	// Accept is the ID of the payment that Skip takes: see HeldError. Without it, Skip takes only one that no order has,
	// and that was signed for this Key, or was named first when the order was last held with no IfHeld.
	Accept string
	// Nonce is nil for the next free one, and can't go with a Key. Of all payments with one nonce, at most
	// one ever pays. If an earlier try on the same terms used the nonce, the outcome is that try's.
	Nonce *uint64
}

// A Choice settles a doubt about an order. With none, the order is not paid, and the error says why.
type Choice string

// The choices.
const (
	PayAnyway Choice = "pay"
	Skip      Choice = "skip"
)

func (c Choice) check() error {
	if c != "" && c != PayAnyway && c != Skip {
		return fmt.Errorf("the choice is %q; want pay, skip or none", c)
	}
	return nil
}

func (o *Order) check() error {
	switch expiry := o.longestExpiry(); {
	case expiry < time.Second || expiry > chain.MaxExpiry:
		return fmt.Errorf("the expiry is %s; want 1s to %s", expiry, chain.MaxExpiry)
	case len(o.Key) > maxKeyBytes || !utf8.ValidString(o.Key) || strings.ContainsFunc(o.Key, unicode.IsControl):
		return fmt.Errorf("the order's key is %.40q; want at most %d bytes of printable text", o.Key, maxKeyBytes)
	case o.Key != "" && o.Nonce != nil:
		return errors.New("an order has a key or a nonce, not both")
	case o.Accept != "" && (o.IfHeld != Skip || o.Key == ""):
		return errors.New("only an order with a key that is to be skipped can accept a payment")
	case o.To.Forgeable():
		return fmt.Errorf("anyone could spend what is paid to %s; is the payee's address missing?", o.To)
	}
	return errors.Join(o.IfHeld.check(), keys.CheckPayee(o.To))
}

func (o *Order) longestExpiry() time.Duration { return cmp.Or(o.Expiry, 2*DefaultExpiry) }

// expiry is drawn at random, and then salted, since nothing else can differ between the equal orders of two devices.
func (o *Order) expiry(now time.Time) uint64 {
	seconds := uint64(o.longestExpiry() / time.Second)
	return uint64(now.Unix()) + seconds - mathrand.Uint64N(seconds/2+1)
}

// saltedFor returns a payment's Expires with the salt of an order's key, by which a book that has lost the order knows it again.
func saltedFor(p *chain.Payment, key string) uint64 {
	sum := chain.Digest("kestrel/order/v1", []chain.Hash{chain.Hash(p.From), sha256.Sum256([]byte(key))}, p.Nonce)
	return chain.Salted(p.Expiry(), uint64(binary.BigEndian.Uint32(sum[:])))
}

func signedFor(p *chain.Payment, key string) bool { return p.Expires == saltedFor(p, key) }

func newKey() string { return madeKey + strings.ToLower(rand.Text()[:16]) }

// terms are what two tries of one order have in common.
type terms struct {
	to                chain.Key
	amount, reference uint64
}

func (o *Order) terms() terms        { return terms{o.To, o.Amount, o.Reference} }
func termsOf(p *chain.Payment) terms { return terms{p.To, p.Amount, p.Reference} }

// same reports whether two payments of one sender have one ID, which does not cover the signature.
func same(a, b *chain.Payment) bool {
	return a != nil && b != nil && termsOf(a) == termsOf(b) && a.Nonce == b.Nonce && a.Expires == b.Expires
}

func byNonce(a, b *chain.Payment) int { return cmp.Compare(a.Nonce, b.Nonce) }
