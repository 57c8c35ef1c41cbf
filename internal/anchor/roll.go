package anchor

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"harbor.example/kestrel/chain"
)

// A roll call's name is its number (8 bytes), a nonce (8) and a mark that only the anchor can make (16).
// Numbers are about Unix milliseconds, so the first two bytes are zero. Earlier releases picked all 32 at random.

// NameRoll returns the name of a roll call.
func NameRoll(chainID chain.Hash, key chain.Signer, number, nonce uint64) (name chain.Hash) {
	binary.BigEndian.PutUint64(name[:], number)
	binary.BigEndian.PutUint64(name[8:], nonce)
	seal := key.Sign(chain.Digest("kestrel/roll/v1", []chain.Hash{chainID}, number, nonce))
	mark := sha256.Sum256(seal[:])
	copy(name[16:], mark[:])
	return name
}

// IsRollOf reports that NameRoll gave a name, so that nobody else can claim to have heard a later roll call.
func IsRollOf(name, chainID chain.Hash, key chain.Signer) bool {
	return name == NameRoll(chainID, key, RollNumber(name), binary.BigEndian.Uint64(name[8:]))
}

// RollNumber is 0 for a name that an earlier release picked.
func RollNumber(name chain.Hash) uint64 {
	if name[0] != 0 || name[1] != 0 {
		return 0
	}
	return binary.BigEndian.Uint64(name[:])
}

// RollOutranks reports that one roll call comes after another.
func RollOutranks(name, other chain.Hash) bool {
	return RollNumber(name) > 0 && (RollNumber(other) == 0 || bytes.Compare(name[:], other[:]) > 0)
}
