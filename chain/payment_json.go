package chain

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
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

// UnmarshalJSON reads a payment in an answer, to which a later release may have added fields.
func (p *Payment) UnmarshalJSON(data []byte) error {
	return p.readJSON(data, json.Unmarshal, func(text string) (address Key, err error) {
		err = address.UnmarshalText([]byte(text))
		return address, err
	})
}

// ReadPosted reads a payment that a client has sent, as one JSON value. It refuses unknown fields, since their author
// expects something of them, and leaves the addresses to a function that knows their checksum.
func (p *Payment) ReadPosted(data []byte, readAddress func(string) (Key, error)) error {
	return p.readJSON(data, func(data []byte, fields any) error {
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(fields); err != nil {
			return fmt.Errorf("%.80s; a payment has only %s", strings.TrimPrefix(err.Error(), "json: "), strings.Join(paymentFields[:], ", "))
		}
		return nil
	}, readAddress)
}

// readJSON takes numbers as numbers or decimal strings. Each error names its field.
func (p *Payment) readJSON(data []byte, decode func([]byte, any) error, readAddress func(string) (Key, error)) error {
	if parsed, isOwn := parseOwnJSON(data); isOwn {
		*p = parsed
		return nil
	}
	if !bytes.HasPrefix(bytes.TrimSpace(data), []byte("{")) {
		return errors.New("a payment must be a JSON object")
	}
	var fields struct{ From, To, Amount, Nonce, Expires, Signature, Reference jsonField }
	if err := decode(data, &fields); err != nil {
		return err
	}
	var parsed Payment
	for i, field := range [...]jsonField{fields.From, fields.To, fields.Amount, fields.Nonce, fields.Expires, fields.Signature, fields.Reference} {
		var err error
		switch name := paymentFields[i]; {
		case field.given > 1:
			return fmt.Errorf("%q is given twice", name)
		case field.given == 0 && i < len(paymentFields)-1:
			return fmt.Errorf("%q is missing", name)
		case name == "from":
			parsed.From, err = readAddress(string(field.text))
		case name == "to":
			parsed.To, err = readAddress(string(field.text))
		case field.given == 1:
			err = parsed.setField(name, field.text)
		}
		if err != nil {
			return fmt.Errorf("%q: %w", paymentFields[i], err)
		}
	}
	*p = parsed
	return nil
}

// parseOwnJSON reads only what AppendJSON writes, which is all that pages and books hold. It guesses
// where the values are, and is right if writing them again gives the same text.
func parseOwnJSON(data []byte) (p Payment, ok bool) {
	rest := data
	for _, name := range [...]string{"from", "to", "amount", "nonce", "expires", "reference", "signature"} {
		var member []byte
		member, rest, _ = bytes.Cut(rest, []byte{','})
		_, value, _ := bytes.Cut(member, []byte{':'})
		if p.setField(name, bytes.Trim(value, `"}`)) != nil {
			return p, false
		}
	}
	return p, bytes.Equal(p.AppendJSON(make([]byte, 0, 448)), data)
}

// A jsonField is a value without its quotes, and how often its name was given with one.
type jsonField struct {
	text  []byte
	given int
}

// UnmarshalJSON borrows the text, which lasts as long as the payment is being read.
func (f *jsonField) UnmarshalJSON(value []byte) error {
	if string(value) == "null" {
		return nil
	}
	f.given++
	if f.text = value; value[0] == '"' {
		f.text = value[1 : len(value)-1]
		if bytes.IndexByte(value, '\\') >= 0 {
			var text string
			err := json.Unmarshal(value, &text)
			f.text = []byte(text)
			return err
		}
	}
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
