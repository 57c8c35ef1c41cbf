// Package codec owns the one encoding of peer messages and stored records: CBOR,
// with fields named by their json tags. Nothing is hashed in this form.
package codec

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/internal/base/must"
)

// maxElements stops a short message from claiming a huge list.
const maxElements = 8192

var decoder = must.Get(cbor.DecOptions{MaxArrayElements: maxElements, IndefLength: cbor.IndefLengthForbidden}.DecMode())

// Encode panics on a type that CBOR can't hold, which is a bug and not bad input.
func Encode(value any) []byte { return must.Get(cbor.Marshal(value)) }

// Decode reads exactly one value. The result shares no memory with data.
func Decode(data []byte, into any) error {
	if err := decoder.Unmarshal(data, into); err != nil {
		return fmt.Errorf("malformed %T: %w", into, err)
	}
	return nil
}
