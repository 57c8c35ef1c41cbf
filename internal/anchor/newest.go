package anchor

import (
	"errors"

	"harbor.example/kestrel/chain"
)

// Newest shows a restored anchor how far the chain had got, and who its validators then were.
type Newest struct {
	// Proof is the entry of a reader's checkpoint, and Signers is the set that signed that block.
	Proof   Entry    `json:"proof"`
	Signers []Member `json:"signers"`
}

// Newest returns nil while nothing is anchored.
func (l *Log) Newest() *Newest {
	block := l.Checkpoint()
	proof := l.ProofOf(block.Height)
	if proof == nil {
		return nil
	}
	return &Newest{*proof, membersOf(l.SetAt(block.SetCursor))}
}

// Check returns the set, if the anchor's signature covers it.
func (n *Newest) Check(chainID chain.Hash, anchor chain.Key, v chain.Verifier) (*chain.Set, error) {
	if err := n.Proof.Verify(chainID, anchor, v); err != nil {
		return nil, err
	}
	if set := setOfMembers(n.Signers); n.Proof.Proof != nil && n.Proof.Proof.SetHash == set.Hash() {
		return set, nil
	}
	return nil, errors.New("the signers are not those of an anchored block")
}

// RegistrationOf returns the entry of a key's newest registration, or nil if none is held.
func (l *Log) RegistrationOf(key chain.Key) *Entry {
	for i := len(l.entries) - 1; i >= 0; i-- {
		if r := l.entries[i].Registration; r != nil && r.Key == key {
			return &l.entries[i]
		}
	}
	return nil
}
