package wire

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
)

// A Plea asks a node for a place below it in the tree of followers, or keeps one. The answer is a Place.
type Plea struct {
	// Level is the sender's, or 0 if it will take whichever the place gives it.
	Level uint8 `json:"level,omitempty"`
	// Address is where others can follow the sender, if anywhere.
	Address string `json:"address,omitempty"`
	// Challenge stands for a new nonce of the sender's, and for its downstreams' challenges.
	Challenge chain.Hash `json:"challenge"`
	// Feed asks for each new batch, and Needs is the first that the sender lacks.
	Feed  bool   `json:"feed,omitempty"`
	Needs uint64 `json:"needs,omitempty"`
	// Accounts counts those that the sender has seen anchored. A build that can't read a packed batch leaves it out.
	Accounts uint32 `json:"accounts,omitempty"`
	// Summarized is the length of the sender's newest summary of the anchor's log.
	Summarized uint64 `json:"summarized,omitempty"`
	// Stranded says that it has found no free place anywhere.
	Stranded bool `json:"stranded,omitempty"`
}

// A Room says what kind of place a follower has.
type Room uint8

// The kinds of room.
const (
	NoRoom   Room = iota
	Standing      // the node is full, so the follower must go on looking
	Seated
)

// A Place answers the Plea that had Challenge.
type Place struct {
	Challenge chain.Hash `json:"challenge"`
	Room      Room       `json:"room,omitempty"`
	// Level is the sender's, and Serving says that it is ready and not cut off.
	Level   uint8 `json:"level,omitempty"`
	Serving bool  `json:"serving,omitempty"`
	// Lag is how long payments queue for a batch, as the validator at the top of the branch sees it.
	Lag time.Duration `json:"lag,omitempty"`
	// Others are some of its neighbours in the tree.
	Others []Contact `json:"others,omitempty"`
	// Seen is for operators' pages. Nothing proves it, and nothing is decided by it.
	Seen []Sighting `json:"seen,omitempty"`
}

// A Contact is a node that may have a place.
type Contact struct {
	Key     chain.Key `json:"key"`
	Address string    `json:"address"`
	Level   uint8     `json:"level"`
}

// A Sighting is what the validator at the top of a branch sees of another, or of a candidate.
type Sighting struct {
	_                                   struct{} `cbor:",toarray"`
	Of                                  Tag
	LastVote                            chain.Height
	LostAt                              chain.Time
	Linked, FreeToSign, NewlyFree, Able bool
}

// An Assurance has validators' words that were signed after Challenge was made.
type Assurance struct {
	Challenge chain.Hash `json:"challenge"`
	// Path leads from Challenge to the one that a validator put to the others.
	Path  []chain.Hash `json:"path,omitempty"`
	Words []Word       `json:"words"`
}

// A Word says that a validator was on Fork, and had precommitted no block above Reach.
type Word struct {
	_     struct{} `cbor:",toarray"`
	Key   chain.Key
	Fork  chain.Fork
	Reach chain.Height
	// Entries is the length of its copy of the anchor's log.
	Entries uint64
	// Path leads on to the root of all the challenges that it answered at once.
	Path      []chain.Hash
	Signature chain.Signature
}

// Claim returns the check that the word answers a root of challenges.
func (w *Word) Claim(chainID, root chain.Hash) chain.Claim {
	return chain.Claim{Key: w.Key, Digest: w.Statement(chainID, root).Digest(), Signature: w.Signature}
}

// Statement returns what the validator signs.
func (w *Word) Statement(chainID, root chain.Hash) statement.Statement {
	return statement.Of("kestrel/word/v1", []chain.Hash{chainID, root}, uint64(w.Fork), uint64(w.Reach), w.Entries)
}

// treeWeight is the part of Weight for the fields that the tree uses.
func (m *Message) treeWeight() int {
	const hash, word, contact, sighting = 34, 120, 80, 20
	size := len(m.Posts)
	if m.Pushed != nil {
		size += m.Pushed.Size()
	}
	if p := m.Place; p != nil {
		size += contact*len(p.Others) + sighting*len(p.Seen)
	}
	if a := m.Assurance; a != nil {
		size += hash * len(a.Path)
		for i := range a.Words {
			size += word + hash*len(a.Words[i].Path)
		}
	}
	return size
}
