package tx

import (
	"encoding/binary"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

var errShort = errors.New("it is cut short")

// A reader takes big-endian fields off some bytes. After its first error it gives zeros.
type reader struct {
	rest []byte
	err  error
}

var zeros [64]byte

// fail keeps the first error. A nil one changes nothing.
func (r *reader) fail(err error) {
	if r.err == nil && err != nil {
		r.rest, r.err = nil, err
	}
}

// take is for lengths up to that of zeros.
func (r *reader) take(n int) []byte {
	if field := r.upTo(n); len(field) == n {
		return field
	}
	return zeros[:n]
}

func (r *reader) upTo(n int) (field []byte) {
	if len(r.rest) < n {
		r.fail(errShort)
		return nil
	}
	field, r.rest = r.rest[:n:n], r.rest[n:]
	return field
}

func (r *reader) u8() uint8        { return r.take(1)[0] }
func (r *reader) u16() int         { return int(binary.BigEndian.Uint16(r.take(2))) }
func (r *reader) u32() uint64      { return uint64(binary.BigEndian.Uint32(r.take(4))) }
func (r *reader) u64() uint64      { return binary.BigEndian.Uint64(r.take(8)) }
func (r *reader) hash() chain.Hash { return chain.Hash(r.take(32)) }
func (r *reader) key() chain.Key   { return chain.Key(r.take(32)) }

// end returns the first error, or one for bytes that are left over.
func (r *reader) end() error {
	if len(r.rest) > 0 {
		r.fail(fmt.Errorf("bytes are left over after its end: %d", len(r.rest)))
	}
	return r.err
}

func appendU16(buf []byte, n int) []byte    { return binary.BigEndian.AppendUint16(buf, uint16(n)) }
func appendU32(buf []byte, n uint64) []byte { return binary.BigEndian.AppendUint32(buf, uint32(n)) }
func appendU64(buf []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(buf, n) }

// appendOrderKey takes three bytes for the series, and seven for the number.
func appendOrderKey(buf []byte, key chain.OrderKey) []byte {
	return appendU64(appendU16(buf, int(key.Series>>8)), uint64(key.Series)<<56|key.Number)
}

func (r *reader) orderKey() chain.OrderKey {
	high, low := r.u16(), r.u64()
	return chain.OrderKey{Series: uint32(high)<<8 | uint32(low>>56), Number: low % (1 << 56)}
}

func checkOrderKey(what string, key chain.OrderKey) error {
	if last := chain.AllOrders.Last; key.Series > last.Series || key.Number > last.Number || key == (chain.OrderKey{}) {
		return fmt.Errorf("%s is the key of no order", what)
	}
	return nil
}
