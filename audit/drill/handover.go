package drill

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"harbor.example/audit/spec"
)

var (
	nextSeed = spec.Hash(sha256.Sum256([]byte("the anchor's next key")))
	nextKey  = spec.NewSecret(nextSeed)
)

func writeNextKey(home string) error {
	text := fmt.Appendf(nil, "version = 1\npublic = \"%v\"\nseed = \"%v\"\n", nextKey.Key(), nextSeed)
	return errors.Join(os.MkdirAll(filepath.Join(home, "keys"), 0o700), os.WriteFile(filepath.Join(home, "keys", "next.toml"), text, 0o600))
}

func (l *madeLog) fact(kind string, binding bool, body any) {
	text, _ := json.Marshal(body) // these values always encode
	l.add(spec.Entry{Fact: &spec.Fact{Kind: kind, Body: text, Binding: binding}})
}

// handOver has the founders approve nextKey in the chain's first change of rules, and signs by that from then on.
func (l *madeLog) handOver() {
	type object = map[string]any
	key, before := nextKey.Key(), l.entries[len(l.entries)-1].Link(l.chain)
	set := spec.H("kestrel/rule/v1", []spec.Hash{{}, sha256.Sum256([]byte("anchor_key")), sha256.Sum256([]byte(key.String()))})
	id := spec.H("kestrel/rule-change/v1", []spec.Hash{l.chain, l.chain, before, set}, 1, 0)
	var approvals []object
	for _, founder := range l.net.Nodes[:validators] {
		approvals = append(approvals, object{"key": founder.Key, "signature": founder.Secret.Sign(spec.H("kestrel/rule-approval/v1", []spec.Hash{id}))})
	}
	l.fact("rules-proposed", false, object{"id": id, "change": object{"number": 1, "prev": l.chain, "log": before, "set": object{"anchor_key": key}}})
	l.fact("rules-enacted", true, object{"id": id, "approvals": approvals})
	l.fact("rules-begun", true, object{"id": id})
	digest := l.HandoverDigest(key)
	handover := spec.Handover{Key: key, Given: l.anchor.Sign(digest), Taken: nextKey.Sign(digest)}
	l.anchor = nextKey
	l.fact("handover", true, handover)
}

func handoversIn(entries []spec.Entry) (all []spec.Handover) {
	for _, e := range entries {
		if h := e.Handover(); h != nil {
			all = append(all, *h)
		}
	}
	return all
}
