package ask

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
)

// ErrForeign marks a successful answer that is not of the kind asked for.
var ErrForeign = errors.New("its answer is not what Kestrel sends")

// Decode is json.Unmarshal for an answer that a gateway may have replaced. Go would take null, or any other
// object, for one whose fields are all zero. So an object must have most of the fields that its type always
// writes, which leaves another release room to lack a few.
func Decode(data []byte, into any) error {
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%w (%w)", ErrForeign, err)
	}
	if string(bytes.TrimSpace(data)) == "null" {
		return ErrForeign
	}
	blank, _ := json.Marshal(reflect.New(reflect.TypeOf(into).Elem()).Interface()) // a failure leaves no field to look for
	always, got, found := fieldsOf(blank), fieldsOf(data), 0
	for name := range always {
		if got[name] != nil {
			found++
		}
	}
	if len(always) > 0 && 2*found <= len(always) {
		return ErrForeign
	}
	return nil
}

// fieldsOf returns none unless data is an object.
func fieldsOf(data []byte) (fields map[string]json.RawMessage) {
	_ = json.Unmarshal(data, &fields)
	return fields
}
