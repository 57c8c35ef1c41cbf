package authority

import (
	"encoding/json"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// grantKind is the fact whose body is a Grant in JSON. Each key has a kind of its own, so that the summaries of
// any release keep its newest. Only the anchor acts on it, so it is not binding.
func grantKind(key chain.Key) anchor.Kind { return anchor.Kind("grant-" + key.String()) }

// A Grant bounds all of a key's tokens.
type Grant struct {
	MaxStake chain.Stake `json:"max_stake"`
	// Most is the largest stake of any token that the key may hold.
	Most chain.Stake `json:"most"`
	// Lowered is the index of its entry, if it is below that.
	Lowered uint64 `json:"lowered,omitempty"`
}

// Grant returns a key's newest. The tokens of earlier releases have none.
func (a *Authority) Grant(key chain.Key) (g Grant, found bool) {
	body, found := a.log.Fact(grantKind(key))
	found = found && json.Unmarshal(body, &g) == nil
	return g, found
}

// DraftGrant returns nil if the log shows that grant already.
func (a *Authority) DraftGrant(now chain.Time, key chain.Key, maxStake chain.Stake) *Change {
	was, found := a.Grant(key)
	if was.MaxStake == maxStake {
		return nil
	}
	if !found && !a.log.BeganOn(release.Grants) {
		was.Most = chain.MaxStake
	}
	next := Grant{MaxStake: maxStake, Most: max(was.Most, maxStake)}
	if maxStake < next.Most {
		next.Lowered = a.log.Len()
	}
	return a.Draft(now, anchor.Entry{Fact: &anchor.Fact{Kind: grantKind(key), Body: must.Get(json.Marshal(next))}})
}
