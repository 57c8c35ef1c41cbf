package chain

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
)

// paymentFields are a payment's JSON names. Only the last may be left out.
var paymentFields = [...]string{"from", "to", "amount", "nonce", "expires", "signature", "reference"}

// AppendJSON adds the payment's JSON object to buf.
func (p *Payment) AppendJSON(buf []byte) []byte {
	buf = hex.AppendEncode(append(buf, `{"from":"`...), p.From[:])
	buf = hex.AppendEncode(append(buf, `","to":"`...), p.To[:])
	buf = strconv.AppendUint(append(buf, `","amount":"`...), p.Amount, 10)
	buf = strconv.AppendUint(append(buf, `","nonce":`...), p.Nonce, 10)
	buf = strconv.AppendUint(append(buf, `,"expires":`...), p.Expires, 10)
	buf = strconv.AppendUint(append(buf, `,"reference":"`...), p.Reference, 10)
	buf = hex.AppendEncode(append(buf, `","signature":"`...), p.Signature[:])
	return append(buf, `"}`...)
}

// MarshalJSON writes bytes as hex, and the amount and reference as decimal strings.
func (p Payment) MarshalJSON() ([]byte, error) { return p.AppendJSON(make([]byte, 0, 400)), nil }

// UnmarshalJSON takes numbers as numbers or decimal strings, and ignores unknown
// fields. It is written by hand so that each error names its field, and to spare a second scan.
func (p *Payment) UnmarshalJSON(data []byte) error {
	rest, isObject := bytes.CutPrefix(bytes.TrimSpace(data), []byte("{"))
	if !isObject {
		return errors.New("a payment must be a JSON object")
	}
	var parsed Payment
	var seen [len(paymentFields)]bool
	for {
		var name, value []byte
		if name, rest = nextJSONValue(rest); name == nil {
			break
		}
		value, rest = nextJSONValue(rest)
		name = unquote(name)
		field := slices.IndexFunc(paymentFields[:], func(known string) bool { return known == string(name) })
		if field < 0 || string(value) == "null" {
			continue
		}
		if seen[field] {
			return fmt.Errorf("%q is given twice", name)
		}
		seen[field] = true
		if err := parsed.setField(paymentFields[field], unquote(value)); err != nil {
			return fmt.Errorf("%q: %w", name, err)
		}
	}
	if missing := slices.Index(seen[:len(seen)-1], false); missing >= 0 {
		return fmt.Errorf("%q is missing", paymentFields[missing])
	}
	*p = parsed
	return nil
}

func (p *Payment) setField(name string, text []byte) error {
	switch name {
	case "from":
		return p.From.UnmarshalText(text)
	case "to":
		return p.To.UnmarshalText(text)
	case "signature":
		return p.Signature.UnmarshalText(text)
	case "amount":
		return parseDecimal(&p.Amount, text)
	case "nonce":
		return parseDecimal(&p.Nonce, text)
	case "expires":
		return parseDecimal(&p.Expires, text)
	default:
		return parseDecimal(&p.Reference, text)
	}
}

// parseDecimal also takes 7.0, which is how some languages write a whole number.
func parseDecimal(into *uint64, text []byte) (err error) {
	if *into, err = strconv.ParseUint(string(bytes.TrimSuffix(bytes.TrimSpace(text), []byte(".0"))), 10, 64); err != nil {
		return fmt.Errorf("want a whole number from 0 to 2^64-1 in decimal digits, got %.40q", text)
	}
	return nil
}
