package anchor

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// EchoKind is the fact that repeats a validator's challenge. It changes nothing, and shows that validator that the log is newer than its start.
const EchoKind Kind = "echo"

// Echo returns the entry that answers a key's challenge.
func Echo(key chain.Key, challenge chain.Hash) Entry {
	return Entry{Fact: &Fact{Kind: EchoKind, Body: slices.Concat(key[:], challenge[:])}}
}

// Repeats reports that the entry holds a hash that a key has sent, as the name of its record or as a challenge.
func (e *Entry) Repeats(key chain.Key, sent chain.Hash) bool {
	if e.Fact != nil {
		return e.Fact.Kind == EchoKind && slices.Equal(e.Fact.Body, Echo(key, sent).Fact.Body)
	}
	return e.Started != nil && *e.Started == key && e.Record != nil && *e.Record == sent
}
