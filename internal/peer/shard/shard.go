// Package shard owns the erasure code that spreads a batch's body in two hops.
// Any half of the shards rebuild the body, and each shard can be checked alone
// against the layout in the signed proposal.
package shard

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/klauspost/reedsolomon"

	"harbor.example/kestrel/chain"
)

const (
	// MaxCount is the most shards that a code over single bytes can tell apart.
	MaxCount = 256
	// alignment is the block that the library's vector routines work in.
	alignment = 64
)

// A Layout says how a body of Size bytes was cut, and commits to its shards.
type Layout struct {
	Root  chain.Hash `json:"root"`
	Count uint32     `json:"count"`
	Size  uint32     `json:"size"`
}

// A Shard is one piece of a body, with its Merkle path to the layout's root.
type Shard struct {
	Index uint32       `json:"index"`
	Data  []byte       `json:"data"`
	Path  []chain.Hash `json:"path"`
}

// Needed returns how many distinct shards rebuild the body.
func (l Layout) Needed() int { return int((uint64(l.Count) + 1) / 2) }

// Split cuts a body into count shards. It panics on an empty body or a count
// outside 1 to MaxCount, since both are the caller's own choice.
func Split(body []byte, count int) (Layout, []Shard) {
	if count < 1 || count > MaxCount || len(body) == 0 || uint64(len(body)) > math.MaxUint32 {
		panic(fmt.Sprintf("can't split %d bytes into %d shards", len(body), count))
	}
	l := Layout{Count: uint32(count), Size: uint32(len(body))}
	buf := make([]byte, count*l.shardSize())
	copy(buf, body)
	pieces := l.cut(buf)
	if count > 1 {
		if err := l.code().Encode(pieces); err != nil {
			panic(err) // only pieces of unequal size can fail
		}
	}
	leaves := make([]chain.Hash, count)
	for i, piece := range pieces {
		leaves[i] = leaf(piece)
	}
	tree := chain.NewMerkleTree(leaves)
	l.Root = tree.Root()
	shards := make([]Shard, count)
	for i, piece := range pieces {
		shards[i] = Shard{Index: uint32(i), Data: piece, Path: tree.Path(i)}
	}
	return l, shards
}

// Check reports why s is not one of the layout's shards, or nil if it is.
func (l Layout) Check(s *Shard) error {
	if err := l.checkShape(s); err != nil {
		return err
	}
	if depth := bits.Len32(l.Count - 1); len(s.Path) != depth {
		return fmt.Errorf("shard %d has a path of %d hashes, want %d", s.Index, len(s.Path), depth)
	}
	if root, ok := chain.MerkleRoot(leaf(s.Data), uint64(s.Index), s.Path); !ok || root != l.Root {
		return fmt.Errorf("shard %d does not match the layout's root", s.Index)
	}
	return nil
}

// Join rebuilds the body from checked shards, in any order. A faulty proposer's
// shards need not agree with each other, so the caller checks the body's hash.
func Join(l Layout, shards []*Shard) ([]byte, error) {
	if len(shards) == 0 {
		return nil, errors.New("no shards to join")
	}
	var pieces [MaxCount][]byte
	distinct := 0
	for _, s := range shards {
		if err := l.checkShape(s); err != nil {
			return nil, err
		}
		if pieces[s.Index] == nil {
			pieces[s.Index] = s.Data
			distinct++
		}
	}
	if distinct < l.Needed() {
		return nil, fmt.Errorf("have %d distinct shards, need %d", distinct, l.Needed())
	}
	body := make([]byte, l.Needed()*l.shardSize())
	for i, place := range l.cut(body) {
		if pieces[i] == nil {
			pieces[i] = place[:0] // the library rebuilds into spare capacity
		} else {
			copy(place, pieces[i])
		}
	}
	if l.Count > 1 {
		if err := l.code().ReconstructData(pieces[:l.Count]); err != nil {
			return nil, fmt.Errorf("rebuild body: %w", err)
		}
	}
	return body[:l.Size:l.Size], nil
}

func (l Layout) checkShape(s *Shard) error {
	switch {
	case l.Count < 1 || l.Count > MaxCount || l.Size == 0:
		return fmt.Errorf("layout of %d bytes in %d shards is impossible", l.Size, l.Count)
	case s == nil:
		return errors.New("shard is missing")
	case s.Index >= l.Count:
		return fmt.Errorf("shard %d is beyond the layout's %d", s.Index, l.Count)
	case len(s.Data) != l.shardSize():
		return fmt.Errorf("shard %d has %d bytes, want %d", s.Index, len(s.Data), l.shardSize())
	}
	return nil
}

func (l Layout) shardSize() int {
	stripe := l.Needed() * alignment
	return (int(l.Size) + stripe - 1) / stripe * alignment
}

func (l Layout) cut(buf []byte) [][]byte {
	return slices.Collect(slices.Chunk(buf, l.shardSize()))
}

// code needs a count of at least 2. A Cauchy matrix is written down directly, where
// the default kind takes an inversion to build. The library's cache of inversions
// is off because it never forgets, and the same subset of shards hardly recurs.
func (l Layout) code() reedsolomon.Encoder {
	code, err := reedsolomon.New(l.Needed(), int(l.Count)-l.Needed(),
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(4))
	if err != nil {
		panic(err) // every count from 2 to MaxCount is valid
	}
	return code
}

func leaf(data []byte) chain.Hash {
	return chain.Digest("kestrel/shard/v1", []chain.Hash{sha256.Sum256(data)})
}
