package anchor

import (
	"encoding/json"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// The evidence against each key is a fact of a kind of its own, so that every summary keeps it. Only the anchor acts on it.
func evidenceKind(key chain.Key) Kind { return Kind("signed-twice-" + key.String()) }

// Evidence returns checked evidence as an unsigned entry.
func Evidence(e *chain.Equivocation) Entry {
	return Entry{Fact: &Fact{Kind: evidenceKind(e.Validator), Body: must.Get(json.Marshal(e))}}
}

// HasSignedTwice reports that the log holds evidence against a key.
func (r *roster) HasSignedTwice(key chain.Key) bool {
	_, found := r.facts[evidenceKind(key)]
	return found
}

// AwaitsEvidence reports that some is news, is against a key with stake, and is no older than the log's summary.
func (l *Log) AwaitsEvidence(e *chain.Equivocation) bool {
	return l.Allows(release.Suspensions) && l.HasStake(e.Validator) && e.First.Height > l.anchored[0].Height && !l.HasSignedTwice(e.Validator)
}
