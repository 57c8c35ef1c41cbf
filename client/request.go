package client

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/boombuler/barcode"
	"github.com/boombuler/barcode/qr"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/wording"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// A Request asks for a payment. However often one account pays it, it pays once.
type Request struct {
	Chain  chain.Hash
	To     chain.Key
	Amount uint64
	// ID must be another for each of the payee's requests.
	ID string
	// Reference is up to 32 bytes of text, which each payee sees. Number takes its place for a reference that books and searches know as a number.
	Reference string
	Number    uint64
	// Made is when the payee began to ask. No wallet pays it after Expires, unless that is zero.
	Made, Expires time.Time
	// Shares are paid to others on top of the Amount, in the same transaction.
	Shares []Share
}

// A Share is another payee's part of a Request.
type Share struct {
	To     chain.Key
	Amount uint64
}

const (
	linkScheme        = "kestrel"
	maxRequestIDBytes = 100
)

// Order returns what pays the request. Its ID has the payee in it, so that no link can take an ID that the payer uses otherwise.
func (r *Request) Order() (Order, error) {
	reference, badReference := tx.TextReference(r.Reference)
	if r.Number != 0 && r.Reference != "" {
		return Order{}, errors.New("a request's reference is a text or a number, and not both")
	} else if r.Number != 0 {
		reference = tx.ShortReference(r.Number)
	}
	_, badMade := secondOf(r.Made)
	_, badExpiry := secondOf(r.Expires)
	order := Order{Key: fmt.Sprintf("request %s %s", r.To, r.ID)}
	var total uint64
	for _, share := range append([]Share{{r.To, r.Amount}}, r.Shares...) {
		if share.Amount == 0 || share.To.IsExit() {
			return Order{}, errors.New("each payee of a request needs a wallet's address, and an amount of at least 1")
		} else if total += share.Amount; total < share.Amount {
			return Order{}, errors.New("the request's amounts add up to more than 64 bits hold")
		}
		order.Transfers = append(order.Transfers, tx.Transfer{To: share.To, Amount: share.Amount, Reference: reference})
	}
	switch _, badPayee := order.steps(); {
	case r.ID == "" || len(r.ID) > maxRequestIDBytes || r.ID != PlainID(r.ID):
		return Order{}, fmt.Errorf("the request's ID is %.40q; want 1 to %d bytes, in Unicode's form NFC and with no white space at the ends", r.ID, maxRequestIDBytes)
	case r.Chain.IsZero() || r.Made.IsZero():
		return Order{}, errors.New("a request needs its chain, and the time when it was made")
	case !r.Expires.IsZero() && r.Expires.Before(r.Made):
		return Order{}, errors.New("the request expires before it was made")
	default:
		return order, cmp.Or(checkID(r.ID), badReference, badMade, badExpiry, badPayee)
	}
}

// Link writes the request as docs/guides/checkout.md describes. It fails for one that no wallet would pay.
func (r *Request) Link() (string, error) {
	if _, err := r.Order(); err != nil {
		return "", err
	}
	fields := url.Values{"amount": {fmt.Sprint(r.Amount)}, "id": {r.ID}, "made": {fmt.Sprint(r.Made.Unix())}}
	if r.Reference != "" {
		fields.Set("reference", r.Reference)
	}
	if r.Number != 0 {
		fields.Set("number", fmt.Sprint(r.Number))
	}
	if !r.Expires.IsZero() {
		fields.Set("expires", fmt.Sprint(r.Expires.Unix()))
	}
	for _, share := range r.Shares {
		fields.Add("share", fmt.Sprint(keys.FormatAddress(share.To), ".", share.Amount))
	}
	return linkScheme + ":" + keys.FormatAddress(r.To) + "?" + fields.Encode() + "&chain=" + r.checkedChain(), nil
}

// checkedChain writes the chain's ID with a checksum of all the terms in the case of its letters, which an earlier wallet passes over.
// It ends the link, so even that wallet refuses one whose end is damaged.
func (r *Request) checkedChain() string {
	expires, _ := secondOf(r.Expires) // Order has checked it
	hashes := []chain.Hash{r.Chain, tx.HashID(r.ID), tx.HashID(r.Reference)}
	numbers := []uint64{uint64(r.Made.Unix()), expires, r.Number}
	for _, share := range append([]Share{{r.To, r.Amount}}, r.Shares...) {
		hashes, numbers = append(hashes, chain.Hash(share.To)), append(numbers, share.Amount)
	}
	return keys.WithChecksum(r.Chain.String(), chain.Digest("kestrel/request/v1", hashes, numbers...))
}

// QR returns the link's code as an image, with one pixel for each module and no margin.
func (r *Request) QR() (barcode.Barcode, error) {
	link, err := r.Link()
	if err != nil {
		return nil, err
	}
	code, err := qr.Encode(link, qr.M, qr.Unicode)
	if err != nil {
		return nil, fmt.Errorf("a link of %d bytes does not fit a QR code: %w", len(link), err)
	}
	return code, nil
}

// ErrUncheckedLink refuses a link of an earlier release, which could have lost or gained a character unnoticed.
var ErrUncheckedLink = errors.New("it has no checksum in the capital letters of its chain, so damage to it would go unnoticed")

// ParseRequest reads a link. It refuses one that fails its checksum, and a field that it does not know, since that may be a term of the payment.
func ParseRequest(link string) (*Request, error) { return parseRequest(link, false) }

// ParseRequestAsRead also takes a link with no checksum. It is for one that a program has stored, or a person has checked.
func ParseRequestAsRead(link string) (*Request, error) { return parseRequest(link, true) }

func parseRequest(link string, asRead bool) (*Request, error) {
	head, query, _ := strings.Cut(strings.TrimSpace(link), "?")
	scheme, address, _ := strings.Cut(head, ":")
	if !strings.EqualFold(scheme, linkScheme) {
		return nil, fmt.Errorf("%.40q is no payment request; want a link that begins with %q", link, linkScheme+":")
	}
	r := new(Request)
	fields, badQuery := url.ParseQuery(query)
	to, err := keys.ParseAddress(address)
	r.To, err = to, cmp.Or(err, badQuery)
	for name, values := range fields {
		if len(values) > 1 && name != "share" {
			err = cmp.Or(err, fmt.Errorf("it has %.40q twice", name))
		}
		for _, value := range values {
			if bad := r.read(name, value); bad != nil {
				err = cmp.Or(err, fmt.Errorf("its field %.40q: %w", name, bad))
			}
		}
	}
	if err == nil {
		_, err = r.Order()
	}
	switch spelled := fields.Get("chain"); {
	case err != nil || spelled == r.checkedChain():
	case spelled != r.Chain.String():
		err = errors.New("it fails its checksum, so it has been damaged")
	case !asRead:
		err = ErrUncheckedLink
	}
	if err != nil {
		return nil, fmt.Errorf("the link is no sound payment request: %w", err)
	}
	return r, nil
}

func (r *Request) read(name, value string) (err error) {
	readTime := func(into *time.Time) error {
		second, err := strconv.ParseUint(value, 10, 32)
		*into = time.Unix(int64(second), 0)
		return err
	}
	switch name {
	case "amount":
		r.Amount, err = strconv.ParseUint(value, 10, 64)
	case "chain":
		err = r.Chain.UnmarshalText([]byte(value))
	case "id":
		r.ID = value
	case "reference":
		r.Reference = value
	case "number":
		r.Number, err = strconv.ParseUint(value, 10, 64)
	case "made":
		err = readTime(&r.Made)
	case "expires":
		err = readTime(&r.Expires)
	case "share":
		address, digits, _ := strings.Cut(value, ".")
		to, badAddress := keys.ParseAddress(address)
		amount, badAmount := strconv.ParseUint(digits, 10, 64)
		r.Shares, err = append(r.Shares, Share{to, amount}), cmp.Or(badAddress, badAmount)
	default:
		err = errors.New("this release does not know it")
	}
	return err
}

// Words says what paying the request costs, for its payer to see first.
func (r *Request) Words() string {
	text := fmt.Sprintf("The request %q asks for:\n", r.ID)
	order, _ := r.Order() // one that is unsound can't be paid
	for _, t := range order.Transfers {
		text += "  " + wording.Transfer(t) + "\n"
	}
	return text
}
