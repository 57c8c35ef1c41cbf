package chain

import "slices"

// smallOrderKeys are the encodings of the curve's eight small-order points,
// canonical or not, with the sign bit cleared.
var smallOrderKeys = [...]string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
}

// Forgeable reports whether anyone can sign for k. Under ZIP-215 the all-zero
// signature is valid for every message from such a key, and the zero key is one.
func (k Key) Forgeable() bool {
	k[31] &= 0x7f
	switch k[31] { // this spares nearly all keys the spelling
	case 0x00, 0x05, 0x7a, 0x7f:
		return slices.Contains(smallOrderKeys[:], k.String())
	}
	return false
}
