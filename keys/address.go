package keys

import (
	"errors"
	"strings"

	"harbor.example/kestrel/chain"
)

// FormatAddress writes an address for people to pass on: hex, with a checksum in
// the case of its letters. Letter i is a capital if bit i of the checksum is set.
func FormatAddress(address chain.Key) string {
	text, sum := []byte(address.String()), chain.Digest("kestrel/address/v1", []chain.Hash{chain.Hash(address)})
	for i, digit := range text {
		isLetter, isSet := digit>>6, sum[i/8]>>(7-i%8)&1 // both are random, so a branch would cost more than the hash
		text[i] -= (isLetter & isSet) * ('a' - 'A')
	}
	return string(text)
}

// ParseAddress reads a payee as a person gave it. Letters of one case carry no
// checksum, and then CheckPayee catches most slips but not all.
func ParseAddress(text string) (chain.Key, error) {
	address, err := ReadAddress(text)
	if err != nil {
		return address, err
	}
	return address, CheckPayee(address)
}

// ReadAddress is ParseAddress without CheckPayee, which is too slow for a million addresses.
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
