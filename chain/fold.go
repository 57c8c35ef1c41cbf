package chain

import (
	"errors"
	"strings"
)

// foldMark begins a folded hash. Without it a node could pass one off as a plain one, and so prove that the ledger has no lasting records.
const foldMark = "/records"

// A Fold is the two hashes that a folded supply's is made of.
type Fold struct {
	Movements Hash `json:"movements"`
	Records   Hash `json:"records"`
}

// Folded returns the supply as a ledger's annex has it, given the root of the trie of lasting records. That has no place of its own,
// since earlier verifiers know all of the annex. A ledger with no such records has the root zero, and its supply as it is.
func (s Supply) Folded(records Hash) Supply {
	if !records.IsZero() {
		s.Hash = Digest("kestrel/fold/v1", []Hash{s.Hash, records})
		copy(s.Hash[:], foldMark)
	}
	return s
}

// IsFolded reports whether Folded has changed the supply.
func (s Supply) IsFolded() bool { return strings.HasPrefix(string(s.Hash[:]), foldMark) }

func (s Supply) unfold(f *Fold) (Supply, error) {
	plain, records := s, Hash{}
	if f != nil {
		plain.Hash, records = f.Movements, f.Records
	}
	if plain.IsFolded() || plain.Folded(records) != s {
		return Supply{}, errors.New("the proof does not show what the supply's hash is made of")
	}
	return plain, nil
}
