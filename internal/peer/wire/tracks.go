package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/peer/shard"
)

// A message for all validators goes on some tracks, each of which has its own collectors.
const (
	TrackCount = 16
	// Votes and statuses go on a pair of twin tracks, so that either may fail.
	Pairs = TrackCount / 2
)

// Tracks has a bit for each track.
type Tracks uint16

// Track returns the set of one.
func Track(number int) Tracks { return 1 << number }

// A Pair is the number of one, below Pairs.
type Pair uint8

// Tracks returns the twins.
func (p Pair) Tracks() Tracks { return 3 << (2 * p) }

// TrackOf returns the one for a shard. Those of a layout are in a row, so twins share them, and others' turns come with other layouts.
func TrackOf(layout shard.Layout, index uint32) Tracks {
	return Track(int((2*uint32(layout.Root[0]) + index) % TrackCount))
}

// TracksOf returns those of all of a layout's shards.
func TracksOf(layout shard.Layout) (tracks Tracks) {
	for index := range min(layout.Count, TrackCount) {
		tracks |= TrackOf(layout, index)
	}
	return tracks
}

// A Probe measures a round trip, and names all the tracks that its sender wants passed on.
type Probe struct {
	Stamp Stamp `json:"stamp"`
	// Nonce can't be guessed, so no answer can come early.
	Nonce   uint64 `json:"nonce"`
	Tracks  Tracks `json:"tracks,omitempty"`
	Answers bool   `json:"answers,omitempty"`
}

// A Post asks collectors to pass on its bulletin, and the votes that come with it.
type Post struct {
	Pair Pair `json:"pair"`
	// Hasty says that others may be waiting for it, whether or not it makes a quorum.
	Hasty    bool      `json:"hasty,omitempty"`
	Bulletin *Bulletin `json:"bulletin,omitempty"`
	// Run is for the run that comes with it.
	Run *RunSeal `json:"run,omitempty"`
}

// A Collection is a collector's bundle of others' votes and bulletins, or of their runs.
type Collection struct {
	Pair      Pair        `json:"pair"`
	Hasty     bool        `json:"hasty,omitempty"`
	Sheets    []Sheet     `json:"sheets,omitempty"`
	Bulletins []Bulletin  `json:"bulletins,omitempty"`
	Runs      []SignedRun `json:"runs,omitempty"`
}

// Weight is about its encoded size.
func (c *Collection) Weight() (size int) {
	for i := range c.Sheets {
		size += c.Sheets[i].Weight()
	}
	for i := range c.Bulletins {
		size += c.Bulletins[i].Weight()
	}
	for i := range c.Runs {
		size += 128 + len(c.Runs[i].Run.Body)
	}
	return size
}

// A Sheet is some validators' votes for one ballot.
type Sheet struct {
	chain.Ballot
	// Signed has each voter's tag, and then its signature.
	Signed []byte `json:"signed"`
}

const tagSize, lineSize = 8, tagSize + len(chain.Signature{})

// Len counts the votes.
func (s Sheet) Len() int { return len(s.Signed) / lineSize }

// Add appends a vote.
func (s *Sheet) Add(voter Tag, signature chain.Signature) {
	s.Signed = append(binary.BigEndian.AppendUint64(s.Signed, uint64(voter)), signature[:]...)
}

// From returns a sheet without the first few votes.
func (s Sheet) From(first int) Sheet { return Sheet{s.Ballot, s.Signed[first*lineSize:]} }

// Votes yields each, unchecked.
func (s Sheet) Votes(yield func(Tag, chain.Vote) bool) {
	for rest := s.Signed; len(rest) >= lineSize; rest = rest[lineSize:] {
		if !yield(Tag(binary.BigEndian.Uint64(rest)), chain.Vote{Ballot: s.Ballot, Signature: chain.Signature(rest[tagSize:lineSize])}) {
			return
		}
	}
}

// Weight is about its encoded size.
func (s Sheet) Weight() int { return 88 + len(s.Signed) }

// A Bulletin is a validator's status, signed so that collectors can pass it on.
// It is encoded as a list, since a node of a large set takes thousands a second.
type Bulletin struct {
	_    struct{} `cbor:",toarray"`
	From Tag
	// Stamp is that of Status, which is encoded.
	Stamp     Stamp
	Status    []byte
	Signature chain.Signature
}

// Claim returns the check that the validator with this key sent the bulletin.
func (b *Bulletin) Claim(chainID chain.Hash, sender chain.Key) chain.Claim {
	return chain.Claim{Key: sender, Digest: b.Statement(chainID).Digest(), Signature: b.Signature}
}

// Statement returns what the sender signs.
func (b *Bulletin) Statement(chainID chain.Hash) statement.Statement {
	return statement.Of("kestrel/bulletin/v2", []chain.Hash{chainID, sha256.Sum256(b.Status)}, uint64(b.Stamp))
}

// Weight is about its encoded size.
func (b *Bulletin) Weight() int { return 88 + len(b.Status) }

// A RunSeal makes a SignedRun of the run that it comes with.
type RunSeal struct {
	Stamp     Stamp           `json:"stamp"`
	Signature chain.Signature `json:"signature"`
}

// A SignedRun is one that collectors can pass on, since its owner answers for what it holds.
type SignedRun struct {
	_         struct{} `cbor:",toarray"`
	From      Tag
	Stamp     Stamp
	Run       Run
	Signature chain.Signature
}

// Claim returns the check that the validator with this key sent the run.
func (r *SignedRun) Claim(chainID chain.Hash, owner chain.Key) chain.Claim {
	return chain.Claim{Key: owner, Digest: r.Statement(chainID).Digest(), Signature: r.Signature}
}

// Statement returns what the owner signs.
func (r *SignedRun) Statement(chainID chain.Hash) statement.Statement {
	var after chain.Hash
	if r.Run.After != nil {
		copy(after[:], r.Run.After[:])
	}
	return statement.Of("kestrel/sealed-run/v1", []chain.Hash{chainID, sha256.Sum256(r.Run.Body), after}, uint64(r.Stamp), uint64(r.Run.CutAt))
}
