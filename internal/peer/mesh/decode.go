package mesh

import (
	"fmt"

	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// One byte of CBOR can stand for a whole zero certificate, so a message's length
// says little of the memory that it decodes to. Its count of values does.
const (
	maxValues     = 1 << 18
	bytesPerValue = 256
)

// decode returns a peer's message, and about the most memory that it can hold.
func decode(encoded []byte) (message *wire.Message, size int, err error) {
	values := countValues(encoded)
	if values > maxValues {
		return nil, 0, fmt.Errorf("%w: %d values, over the limit of %d", errMalformed, values, maxValues)
	}
	message = new(wire.Message)
	if err := codec.Decode(encoded, message); err != nil {
		return nil, 0, fmt.Errorf("%w: %w", errMalformed, err)
	}
	return message, len(encoded) + values*bytesPerValue, nil
}

// countValues walks the heads of CBOR items (RFC 8949, section 3). Whether they are well formed is for the decoder.
func countValues(data []byte) (values int) {
	const byteString, textString = 2, 3
	for ; len(data) > 0; values++ {
		major, argument := data[0]>>5, uint64(data[0]&31)
		data = data[1:]
		if argument >= 24 {
			width := min(1<<(argument-24), len(data))
			argument = 0
			for _, b := range data[:width] {
				argument = argument<<8 | uint64(b)
			}
			data = data[width:]
		}
		if major == byteString || major == textString {
			data = data[min(argument, uint64(len(data))):]
		}
	}
	return values
}
