package client

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/keys"
)

// The reasons why a wallet won't pay an order.
var (
	ErrKeyReused = book.ErrKeyReused
	ErrCancelled = errors.New("the order was cancelled")
	ErrNoOrder   = errors.New("the book has no such order")
	ErrFuture    = errors.New("the order is dated in the future")
	// ErrPaidOtherwise means that an order is cancelled, but that its key has paid with another date or other padding.
	ErrPaidOtherwise = errors.New("the cancel has ended only an order that never paid")
	// ErrNeedsArchive means that the answer lies in blocks which the nodes have pruned, from before the orders that the ledger remembers.
	ErrNeedsArchive = keeper.ErrNeedsArchive
	// ErrHeld means that the key paid by nonce before it converted, and that one of those payments,
	// which no order in the book owns, may be the same debt. Order.IfHeld settles it.
	ErrHeld = errors.New("the order is held, since it may have been paid before the key converted to orders")
)

const maxKeyBytes = 200

var rowKeys = regexp.MustCompile(`^row-[0-9a-f]{24}$`)

// isBookKey reports whether a key means something only to the book that has it.
func isBookKey(key string) bool { return rowKeys.MatchString(key) || book.IsReleasedKey(key) }

// An Order asks for one payment. The ledger knows it by its payer, Key and Placed, and pays it at most once.
type Order struct {
	// Key names the order, such as "invoice 7". Without one, every call is a new order.
	// White space at its ends, and the form of its accents, make no difference.
	Key string
	// Placed is the order's own date, to the second. It must be the same in every call, since another date makes another order.
	// Without it, the wallet first proves that none of the key's past orders had this Key.
	Placed    time.Time
	To        chain.Key
	Amount    uint64
	Reference uint64
	// Expiry can't be shortened, since the ledger gives every payment chain.OrderLife. Cancel an order to end it sooner.
	Expiry time.Duration
	// IfHeld set to PayAnyway overrules ErrHeld.
	IfHeld Choice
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
	if o.To.IsExit() { // it has a checksum of its own
		return o.checkGiven(nil)
	}
	return o.checkGiven(keys.CheckPayee(o.To))
}

func (o *Order) checkGiven(badPayee error) error {
	switch {
	case o.Expiry != 0 && (o.Expiry < chain.OrderLife || o.Expiry > chain.MaxExpiry):
		return fmt.Errorf("the expiry is %s, but the ledger gives every payment %s; cancel an order to end it sooner", o.Expiry, chain.OrderLife)
	case o.To.Forgeable():
		return fmt.Errorf("anyone could spend what is paid to %s; is the payee's address missing?", o.To)
	}
	return errors.Join(o.checkName(), o.IfHeld.check(), badPayee)
}

func (o *Order) checkName() error {
	key := book.Plain(o.Key)
	made := book.MadeDate(key)
	switch {
	case min(len(o.Key), len(key)) > maxKeyBytes || !utf8.ValidString(key) || strings.ContainsFunc(key, unicode.IsControl) || (key == "" && o.Key != ""):
		return fmt.Errorf("the order's key is %.40q; want at most %d bytes of printable text", o.Key, maxKeyBytes)
	case o.Key == "" && !o.Placed.IsZero():
		return errors.New("an order with a date needs a key, by which a repeat is known")
	case made != 0 && !o.Placed.IsZero() && book.Seconds(o.Placed) != made:
		return fmt.Errorf("the key %q carries another date than the order's", o.Key)
	}
	return checkDate(o.Placed)
}

func checkDate(placed time.Time) error {
	if !placed.IsZero() && placed.Unix() <= 0 {
		return fmt.Errorf("the date is %s; want one after 1970", placed.Format(time.RFC3339))
	}
	return nil
}

// date returns the order's in Unix seconds, or 0.
func (o *Order) date() uint64 { return max(book.MadeDate(book.Plain(o.Key)), book.Seconds(o.Placed)) }

func (o *Order) entry() *book.Entry {
	return &book.Entry{Key: o.Key, State: Recorded, Placed: o.date(), To: o.To, Amount: o.Amount, Reference: o.Reference}
}

func (o *Order) terms() book.Terms {
	return book.Terms{To: o.To, Amount: o.Amount, Reference: o.Reference}
}

// errUnseen is ErrHeld for nonce payments that no node shows.
var errUnseen = fmt.Errorf("%w: the book lacks some of the payments of that time, and the nodes have pruned them", ErrHeld)

func payeesOf(orders []Order) []chain.Key {
	payees := make([]chain.Key, len(orders))
	for i := range orders {
		payees[i] = orders[i].To
	}
	return payees
}

func mistyped(key string) error {
	advice := "if it is your own, give the order a date"
	if date := book.MadeDate(key); date != 0 {
		advice = "if an earlier release made it up, also give its date, " + book.Dated(chain.Time(1000*date))
	}
	return fmt.Errorf("%w: %q; check every letter; %s", ErrMistyped, key, advice)
}
