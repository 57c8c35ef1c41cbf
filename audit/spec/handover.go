package spec

import (
	"crypto/sha256"
	"encoding/json"
)

// Fact is an entry's part of any later kind.
type Fact struct {
	Kind    string `json:"kind"`
	Body    []byte `json:"body"`
	Binding bool   `json:"binding,omitempty"`
}

func (f *Fact) digest(rest Hash) Hash {
	return H("kestrel/fact/v1", []Hash{rest, sha256.Sum256([]byte(f.Kind)), sha256.Sum256(f.Body)}, map[bool]uint64{true: 1}[f.Binding])
}

// Handover passes the anchor's role to Key, which signs its entry and all after it.
type Handover struct {
	Key   Hash      `json:"key"`
	Given Signature `json:"given"`
	Taken Signature `json:"taken"`
}

// Handover returns nil unless the entry is one.
func (e Entry) Handover() *Handover {
	if e.Fact == nil || e.Fact.Kind != "handover" {
		return nil
	}
	h := new(Handover)
	_ = json.Unmarshal(e.Fact.Body, h) // a malformed one has no good signatures
	return h
}

// Key is the anchor's newest.
func (l *Log) Key() Hash { return l.Keys[len(l.Keys)-1] }

// HandoverDigest is what both keys sign for the next hand-over.
func (l *Log) HandoverDigest(next Hash) Hash {
	digest := l.chain
	for _, key := range l.Keys[1:] {
		digest = H("kestrel/handover/v1", []Hash{digest, key})
	}
	return H("kestrel/handover/v1", []Hash{digest, next})
}
