package anchor

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// A Prefix names the first Len entries of a log by the hash of the last.
type Prefix struct {
	Len  uint64     `json:"len"`
	Hash chain.Hash `json:"hash"`
}

// Terms are the anchor's word, after it was shown Challenge, on which certificates count.
// They are all that a wallet needs of the log.
type Terms struct {
	Challenge chain.Hash `json:"challenge"`
	// Log is the whole log, and Since the part of it whose length the reader named.
	Log   Prefix `json:"log"`
	Since Prefix `json:"since"`

	Fork       chain.Fork   `json:"fork"`
	Checkpoint chain.Header `json:"checkpoint"`
	// Required and Registrations bound the cursors whose sets may still sign.
	Required      uint64 `json:"required"`
	Registrations uint64 `json:"registrations"`
	// Cursor is the one within those bounds that is nearest to the one asked for, and SetHash names its set.
	Cursor    uint64          `json:"cursor"`
	SetHash   chain.Hash      `json:"set_hash"`
	Signature chain.Signature `json:"signature"`
	// Handovers lead to the key that signed.
	Handovers []chain.Handover `json:"handovers,omitempty"`

	// Validators are left out for a reader that has the set.
	Validators []Member `json:"validators,omitempty"`
	// Set is nil in terms that came from outside, until they are checked.
	Set *chain.Set `json:"-"`
}

// A Member is what a set's hash covers of a validator.
type Member struct {
	Key   chain.Key   `json:"key"`
	Stake chain.Stake `json:"stake"`
}

// Terms returns the unsigned terms for a certificate by the set at cursor.
func (l *Log) Terms(cursor uint64) *Terms {
	t := &Terms{
		Log: Prefix{l.Len(), l.head}, Fork: l.Fork(), Checkpoint: l.Checkpoint(), Handovers: l.Keys().Handovers,
		Required: l.Required(), Registrations: l.Registrations(), Cursor: min(max(cursor, l.Required()), l.Registrations()),
	}
	t.Set = l.SetAt(t.Cursor)
	t.SetHash = t.Set.Hash()
	return t
}

// ListValidators fills in Validators from Set.
func (t *Terms) ListValidators() { t.Validators = MembersOf(t.Set) }

// MembersOf is the reverse of SetOf.
func MembersOf(set *chain.Set) (members []Member) {
	for _, v := range set.Members() {
		members = append(members, Member{v.Key, v.Stake})
	}
	return members
}

// SetOf returns the set of some members.
func SetOf(members []Member) *chain.Set {
	validators := make([]chain.Validator, len(members))
	for i, m := range members {
		validators[i] = chain.Validator{Key: m.Key, Stake: m.Stake}
	}
	return chain.NewSet(validators, chain.MaxSetSize)
}

// Digest is what the anchor signs.
func (t *Terms) Digest(chainID chain.Hash) chain.Hash {
	return chain.Digest("kestrel/anchor-terms/v1", []chain.Hash{chainID, t.Challenge, t.Log.Hash, t.Since.Hash, t.Checkpoint.Hash(), t.SetHash},
		t.Log.Len, t.Since.Len, uint64(t.Fork), t.Required, t.Registrations, t.Cursor)
}

// A Question asks for Terms.
type Question struct {
	// Challenge must be new and unguessable.
	Challenge chain.Hash
	Cursor    uint64
	// Since and Set are from the reader's last terms, if it has had any.
	Since Prefix
	Set   *chain.Set
	// Handovers are those that the reader knows.
	Handovers []chain.Handover
}

// Check checks that the anchor signed the terms in answer to q, and fills in Set. The key is that of genesis.
func (t *Terms) Check(chainID chain.Hash, first chain.Key, v chain.Verifier, q Question) error {
	_, err := Keys{chainID, first, q.Handovers}.Signers(v, t.Handovers, t.Digest(chainID), t.Signature)
	switch {
	case t.Challenge != q.Challenge:
		return errors.New("the terms answer another challenge")
	case err != nil:
		return fmt.Errorf("the terms are %w", err)
	case q.Since.Len > 0 && t.Since != q.Since:
		return fmt.Errorf("%w (its first %d entries are not those that it showed before)", ErrDiverged, q.Since.Len)
	}
	set := q.Set
	if set == nil || set.Hash() != t.SetHash {
		set = SetOf(t.Validators)
	}
	if set.Hash() != t.SetHash {
		return errors.New("the validators are not the set that the anchor signed for")
	}
	t.Set = set
	return nil
}
