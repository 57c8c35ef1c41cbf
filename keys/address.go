package keys

import (
	"cmp"
	"errors"
	"strings"

	"harbor.example/kestrel/chain"
)

// FormatAddress writes an address for people to pass on: hex, with a checksum in
// the case of its letters. Letter i is a capital if bit i of the checksum is set.
func FormatAddress(address chain.Key) string {
	return WithChecksum(address.String(), chain.Digest("kestrel/address/v1", []chain.Hash{chain.Hash(address)}))
}

// WithChecksum puts a sum into the case of up to 256 hex digits.
func WithChecksum(digits string, sum chain.Hash) string {
	text := []byte(digits)
	for i, digit := range text {
		isLetter, isSet := digit>>6, sum[i/8]>>(7-i%8)&1 // both are random, so a branch would cost more than the hash
		text[i] -= (isLetter & isSet) * ('a' - 'A')
	}
	return string(text)
}

// An Address is one that is only looked up. It is refused if its checksum is wrong, since it would pass for an empty account.
type Address chain.Key

// UnmarshalText is ReadAddress.
func (a *Address) UnmarshalText(text []byte) error {
	address, err := ReadAddress(string(text))
	*a = Address(address)
	return err
}

// ErrUncheckable refuses a payee for whom neither a checksum nor an account vouches. One slip in 16 still gives an address.
var ErrUncheckable = errors.New("the address has no checksum in its capital letters and no account, so a slip in it would go unnoticed")

// A Payee is an address for money, as a person gave it. Money that is sent to a mistyped one is gone.
type Payee struct {
	address     chain.Key
	checksummed bool
}

// UnmarshalText takes letters of one case too, which carry no checksum.
func (p *Payee) UnmarshalText(text []byte) (err error) {
	p.address, err = ParseAddressAsRead(string(text))
	p.checksummed = HasChecksum(string(text), p.address)
	return err
}

// Key returns the address if it had its checksum, or else if something vouches for it, as an account does.
func (p Payee) Key(vouches func(chain.Key) (bool, error)) (chain.Key, error) {
	if !p.checksummed {
		if vouched, err := vouches(p.address); err != nil || !vouched {
			return chain.Key{}, cmp.Or(err, ErrUncheckable)
		}
	}
	return p.address, nil
}

// AsRead vouches for every payee, if a user has said to take them as read.
func AsRead(said bool) func(chain.Key) (bool, error) {
	return func(chain.Key) (bool, error) { return said, nil }
}

// ErrNoChecksum refuses an address whose letters have one case, where no account can be looked up.
var ErrNoChecksum = errors.New("the address has no checksum in its capital letters, so a slip in it would go unnoticed")

// ParseAddress reads a wallet's address, as FormatAddress writes it. The client's method Payee also takes one with no checksum, if it has an account.
func ParseAddress(text string) (chain.Key, error) {
	address, err := ParseAddressAsRead(text)
	if err == nil && !HasChecksum(text, address) {
		return chain.Key{}, ErrNoChecksum
	}
	return address, err
}

// ParseAddressAsRead is ParseAddress for text that nobody has typed. With no checksum, it catches most slips but not all.
func ParseAddressAsRead(text string) (chain.Key, error) {
	address, err := ReadAddress(text)
	if err != nil {
		return address, err
	}
	return address, CheckPayee(address)
}

// ReadAddress is ParseAddressAsRead without CheckPayee, which is too slow for a million addresses.
func ReadAddress(text string) (address chain.Key, err error) {
	if err := address.UnmarshalText([]byte(text)); err != nil {
		return address, err
	}
	text = strings.TrimSpace(text)
	digits := text[len(text)-2*len(address):]
	if digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) && !HasChecksum(text, address) {
		return address, errors.New("the address fails the checksum in its capital letters, so it is mistyped")
	}
	return address, nil
}

// HasChecksum reports whether text spells an address as FormatAddress does.
func HasChecksum(text string, address chain.Key) bool {
	return strings.HasSuffix(strings.TrimSpace(text), FormatAddress(address))
}
