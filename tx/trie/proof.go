package trie

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
)

const (
	// MaxProofBytes is the most that the records of one proof from a node take.
	MaxProofBytes = 2 << 20
	// MaxClaimBytes is the same for one from a disk, with which an account claims all of its holds.
	MaxClaimBytes = 24 << 20
)

// ErrTooLarge means that a prefix has too many records for one proof. Longer prefixes have fewer.
var ErrTooLarge = errors.New("too many records for one proof")

// Hex is bytes that JSON shows as hex.
type Hex []byte

// MarshalText writes hex.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText reads hex.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// A Proof shows all the records whose keys begin with a prefix, which may be none.
type Proof struct {
	Prefix Hex `json:"prefix"`
	// Records are a whole part of the trie, in the form of Append. Path leads down to that from the top.
	Records Hex    `json:"records"`
	Path    []Fork `json:"path,omitempty"`
}

// A Fork is a step of a path. The prefix, followed by zeros, says which side the path takes.
type Fork struct {
	Bit   uint8 `json:"bit"`
	Other Sum   `json:"other"`
}

// Prove returns the proof for a prefix, which may be a whole key.
func (t *Trie) Prove(prefix []byte) (Proof, error) { return t.ProveWithin(prefix, MaxProofBytes) }

// ProveWithin is Prove with another limit.
func (t *Trie) ProveWithin(prefix []byte, room int) (Proof, error) {
	found, path := t.descend(prefix)
	if found.Sum().Bytes > uint64(room) {
		return Proof{}, ErrTooLarge
	}
	return Proof{slices.Clone(prefix), found.Append(nil), path}, nil
}

// Verify returns a trie that has the same records under the prefix as the one with a sum. Its other records mean nothing.
func (p *Proof) Verify(whole Sum) (*Trie, error) {
	if len(p.Prefix) > KeySize || len(p.Records) > MaxClaimBytes {
		return nil, errors.New("a proof of records is too long")
	}
	part, err := Decode(p.Records)
	if err != nil {
		return nil, err
	}
	var key Key
	copy(key[:], p.Prefix)
	sum := part.Sum()
	for _, fork := range slices.Backward(p.Path) {
		// Beyond the prefix, all keys under a fork have it or none has. So one key without it clears the other side.
		if bit := int(fork.Bit); bit >= 8*KeySize || part == nil || bit >= 8*len(p.Prefix) && bytes.HasPrefix(part.first[:], p.Prefix) {
			return nil, errors.New("a proof of records leaves some out")
		} else if key.bit(bit) == 0 {
			sum = forkSum(bit, sum, fork.Other)
		} else {
			sum = forkSum(bit, fork.Other, sum)
		}
	}
	if sum != whole {
		return nil, errors.New("a proof of records does not lead to the trie's hash")
	}
	return part, nil
}
