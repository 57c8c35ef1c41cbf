// Package pack owns the short form of a batch's body, which points into parts
// that its proposer sent ahead instead of repeating their payments.
//
// Each entry is a varint, then a payment if it is in no part. The varint's low
// bit is the result. The rest is 0 for a payment that follows, or else 1 plus the
// zigzag distance from the place after the last one used, counting through all parts.
package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
)

// MaxSize bounds the packed form of count payments.
func MaxSize(count int) int { return count * chain.EntrySize }

// list cuts parts, which are runs of binary payments, into their payments.
func list(parts [][]byte) (payments [][]byte) {
	for _, part := range parts {
		payments = slices.AppendSeq(payments, slices.Chunk(part[:len(part)-len(part)%chain.PaymentSize], chain.PaymentSize))
	}
	return payments
}

// tag is the end of a signature's first half, which is as good as random.
func tag(payment []byte) uint64 { return binary.LittleEndian.Uint64(payment[chain.PaymentSize-40:]) }

// Pack shortens a body.
func Pack(body []byte, parts [][]byte) []byte {
	sent := list(parts)
	places := make(map[uint64]int, len(sent))
	for i, payment := range sent {
		places[tag(payment)] = i
	}
	var packed []byte
	next := 0
	for entry := range slices.Chunk(body, chain.EntrySize) {
		payment, result := entry[:chain.PaymentSize], entry[chain.PaymentSize]
		if at, ok := places[tag(payment)]; ok && bytes.Equal(sent[at], payment) {
			distance := int64(at - next)
			packed = binary.AppendUvarint(packed, (uint64(distance<<1^distance>>63)+1)<<1|uint64(result))
			next = at + 1
		} else {
			packed = append(append(packed, result), payment...)
		}
	}
	return packed
}

// Unpack restores a body of count payments, and says which of them were in no part.
func Unpack(packed []byte, parts [][]byte, count int) (body []byte, unsent []int, err error) {
	sent := list(parts)
	body = make([]byte, 0, min(count, len(packed))*chain.EntrySize)
	next := int64(0)
	for i := range count {
		code, n := binary.Uvarint(packed)
		if n <= 0 || (code < 2 && len(packed) < n+chain.PaymentSize) {
			return nil, nil, errors.New("packed body ends early")
		}
		packed = packed[n:]
		if code < 2 {
			body, packed, unsent = append(body, packed[:chain.PaymentSize]...), packed[chain.PaymentSize:], append(unsent, i)
		} else {
			zigzag := code>>1 - 1
			at := next + (int64(zigzag>>1) ^ -int64(zigzag&1))
			if at < 0 || at >= int64(len(sent)) {
				return nil, nil, errors.New("packed body points outside its parts")
			}
			body, next = append(body, sent[at]...), at+1
		}
		body = append(body, byte(code&1))
	}
	if len(packed) > 0 {
		return nil, nil, errors.New("packed body is too long")
	}
	return body, unsent, nil
}
