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

// TokenHolders says in which members' homes an operator's token has been.
type TokenHolders struct {
	Mark chain.Hash `json:"mark"`
	// Counted says that Heard has been kept since the token came in. Otherwise every member may have had it.
	Counted bool     `json:"counted,omitempty"`
	Heard   []string `json:"heard,omitempty"`
	// Left are those that have left the group with it.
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

// Hear notes a member that has the token, and reports whether that is news.
func (h *TokenHolders) Hear(name string) bool { return h.Counted && addName(&h.Heard, name) }

// Leave notes a member that has left, and reports whether that is news.
func (h *TokenHolders) Leave(name string) bool {
	return (!h.Counted || slices.Contains(h.Heard, name)) && addName(&h.Left, name)
}

func addName(names *[]string, name string) (added bool) {
	if added = !slices.Contains(*names, name); added {
		*names = append(*names, name)
	}
	return added
}

// Entry returns the holders as an unsigned entry.
func (h TokenHolders) Entry() anchor.Entry {
	return anchor.Entry{Fact: &anchor.Fact{Kind: holdersKind, Body: must.Get(json.Marshal(h))}}
}
