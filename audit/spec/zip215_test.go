package spec

import (
	"crypto/ed25519"
	"encoding/hex"
	"testing"
)

// An ordinary key made these, and the chain's verifier accepts them.
func TestSignaturesThatOnlyZIP215Accepts(t *testing.T) {
	decode := func(text string) []byte {
		bytes, _ := hex.DecodeString(text)
		return bytes
	}
	key, digest := Hash(decode("88aa55e6afeed8960a3191de78600347db8acd0a3795412f275f049b86260488")), Hash{1}
	for name, text := range map[string]string{
		"R has a part of small order": "5b61c2e3b93e6c06450f327ea72cdfeb8cde6aa020d2dd827ab3f86e708c8393cc5c615464cd7ed3f6ba8322538d52d1e2f9068b5fcc077d55c7fc33f8e13203",
		"R has a y past the prime":    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f33079f638d19931bfa62216221b4383582a9d29432a9e55d763f81e620fd8709",
		"R has a negative zero":       "0100000000000000000000000000000000000000000000000000000000000080c8e08eebb446a7e247d5770e089f0995a9e8287eeb81c769f07e55d7f2686c00",
	} {
		s := Signature(decode(text))
		if ed25519.Verify(key[:], digest[:], s[:]) || !Verify(key, digest, s) || Verify(key, Hash{2}, s) {
			t.Errorf("%s: it must pass under ZIP-215 alone, and only for its own digest", name)
		}
	}
}
