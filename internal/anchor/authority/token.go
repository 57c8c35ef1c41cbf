package authority

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
)

// firstTokenName holds the mark of the token with which the folder was first opened.
const firstTokenName = "first-token"

// unrecorded stands first in the log for any tokens that were used before it kept them.
var unrecorded chain.Hash

// A Token is the operator's token that this start was given.
type Token struct {
	// mark stands for it in the log. It rests on the anchor's first key, so that no reader can try guesses on it.
	mark chain.Hash
	// written means that the operator has been seen to change it. Any other may have come from an old backup.
	written bool
	// young means that it is known to be younger than the log's marks.
	young bool
	// shared means that the anchor has other members, whose homes should hold the same.
	shared bool
}

// Token takes the hash of the operator's token, and whether it is known to be younger than the log's marks.
func (a *Authority) Token(hash chain.Hash, young bool) (Token, error) {
	seal := a.ring.First().Sign(chain.Digest("kestrel/operator/v1", []chain.Hash{a.log.ChainID(), hash}))
	mark := sha256.Sum256(seal[:])
	names, err := a.dir.List()
	if err != nil {
		return Token{}, err
	}
	if !slices.Contains(names, firstTokenName) {
		return Token{mark: mark, young: young}, disk.Replace(a.dir, firstTokenName, disk.Bytes(mark[:]))
	}
	first, err := disk.ReadAll(a.dir, firstTokenName)
	return Token{mark: mark, young: young, written: len(first) == len(mark) && !bytes.Equal(first, mark[:])}, err
}

// Shared returns the token as that of one member among several.
func (t Token) Shared() Token {
	t.shared = true
	return t
}

// RevokedBy reports that the token is not the log's newest, and may not replace that. One that the log has never seen
// may, if the operator wrote it. Otherwise it may be a member's mistake, or one of the first tokens that a log lacks.
func (t Token) RevokedBy(log *anchor.Log) bool {
	switch used := log.Tokens(); {
	case len(used) == 0 || used[len(used)-1] == t.mark:
		return false
	case slices.Contains(used, t.mark):
		return true
	default:
		return !t.written && (t.shared || (!t.young && used[0] == unrecorded && len(used) > 1))
	}
}

// DraftStart writes the first entry of a start, which names its roll call. It marks the token, which revokes all
// before it, or the newest if that one is revoked. A new chain's first epoch comes with it.
func (a *Authority) DraftStart(now chain.Time, t Token, roll chain.Hash) *Change {
	var before []anchor.Entry
	switch used := a.log.Tokens(); {
	case a.log.Len() == 0:
		before = a.nextEpoch(now)
	case t.RevokedBy(a.log):
		t.mark = used[len(used)-1]
	case len(used) == 0 && a.log.Len() > 1:
		before = append(before, anchor.Entry{Token: new(unrecorded)})
	}
	return a.Draft(now, append(before, anchor.Entry{Token: &t.mark, Record: &roll})...)
}

// IsNewTo reports that a token is neither the log's newest nor revoked.
func (t Token) IsNewTo(log *anchor.Log) bool {
	return !slices.Contains(log.Tokens(), t.mark) && !t.RevokedBy(log)
}
