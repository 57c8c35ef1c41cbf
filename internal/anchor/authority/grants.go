package authority

import (
	"encoding/json"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
)

// grantKind is the fact whose body is a Grant in JSON. Each key has a kind of its own, so that the summaries of
// any release keep its newest. Only the anchor acts on it, so it is not binding.
func grantKind(key chain.Key) anchor.Kind { return anchor.Kind("grant-" + key.String()) }

// A Grant bounds all of a key's tokens.
type Grant struct {
	MaxStake chain.Stake `json:"max_stake"`
	// Index is that of its entry.
	Index uint64 `json:"index"`
}

// Grant returns a key's newest. The tokens of earlier releases have none.
func (s *Stakes) Grant(key chain.Key) (g Grant, found bool) {
	body, found := s.log.Fact(grantKind(key))
	found = found && json.Unmarshal(body, &g) == nil
	return g, found
}

// DraftGrant returns nil if the log shows that grant already. One from before the last start is logged again, since
// a restore may have lost a larger one, which could come back until a quorum has saved that start.
func (s *Stakes) DraftGrant(now chain.Time, key chain.Key, maxStake chain.Stake) *Change {
	if was, _ := s.Grant(key); was.MaxStake == maxStake && !s.log.HasStartedSince(was.Index) {
		return nil
	}
	body := must.Get(json.Marshal(Grant{MaxStake: maxStake, Index: s.log.Len()}))
	return s.Draft(now, anchor.Entry{Fact: &anchor.Fact{Kind: grantKind(key), Body: body}})
}
