package authority

import (
	"encoding/json"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
)

// holdersKind is the fact whose body is a TokenHolders in JSON. Only the anchor acts on it, so it is not binding.
const holdersKind anchor.Kind = "token-holders"

// TokenHolders says which former members' homes may hold an operator's token.
type TokenHolders struct {
	Mark chain.Hash `json:"mark"`
	// Left are those that have left the group while it was the newest.
	Left []string `json:"left,omitempty"`
}

// TokenHolders returns those of the log's newest token.
func (a *Authority) TokenHolders() (h TokenHolders) {
	var newest chain.Hash
	if used := a.log.Tokens(); len(used) > 0 {
		newest = used[len(used)-1]
	}
	if body, found := a.log.Fact(holdersKind); !found || json.Unmarshal(body, &h) != nil || h.Mark != newest {
		return TokenHolders{Mark: newest}
	}
	return h
}

// Leave notes a member that has left, and reports whether that is news.
func (h *TokenHolders) Leave(name string) (added bool) {
	if added = !slices.Contains(h.Left, name); added {
		h.Left = append(h.Left, name)
	}
	return added
}

// Entry returns the holders as an unsigned entry.
func (h TokenHolders) Entry() anchor.Entry {
	return anchor.Entry{Fact: &anchor.Fact{Kind: holdersKind, Body: must.Get(json.Marshal(h))}}
}
