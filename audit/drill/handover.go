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
	key := nextKey.Key()
	change := spec.RuleProposal{Number: 1, Prev: l.chain, Log: l.entries[len(l.entries)-1].Link(l.chain), Set: map[string]string{"anchor_key": key.String()}}
	id := change.Digest(l.chain)
	var approvals []spec.Approval
	for _, founder := range l.net.Nodes[:validators] {
		approvals = append(approvals, spec.Approval{Key: founder.Key, Signature: founder.Secret.Sign(spec.ApprovalDigest(id))})
	}
	l.fact(string(spec.Proposed), false, spec.RuleStep{ID: id, Change: change})
	l.fact(string(spec.Enacted), true, spec.RuleStep{ID: id, Approvals: approvals})
	l.fact(string(spec.Begun), true, spec.RuleStep{ID: id})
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
