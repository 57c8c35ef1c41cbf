package cli

import (
	"regexp"
	"strconv"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/tx"
)

// A reference is written as a number if it fits 64 bits, and otherwise as 64 hex digits.
type reference tx.Reference

var longReference = regexp.MustCompile(`^(?:0x)?([0-9a-fA-F]{64})$`)

func (r *reference) UnmarshalText(text []byte) error { return r.read(string(text), sheet.Whole) }

func (r *reference) read(text string, readNumber func(string) (uint64, error)) error {
	if long := longReference.FindStringSubmatch(strings.TrimSpace(text)); long != nil {
		return (*tx.Reference)(r).UnmarshalText([]byte(strings.ToLower(long[1])))
	}
	short, err := readNumber(text)
	*r = reference(tx.ShortReference(short))
	return err
}

// inWords is String, unless the reference holds a text.
func (r reference) inWords() string {
	if text, isText := tx.Reference(r).Text(); isText {
		return strconv.Quote(text)
	}
	return r.String()
}

func (r reference) String() string {
	if short, fits := tx.Reference(r).Short(); fits {
		return decimal(short)
	}
	return chain.Hash(r).String()
}
