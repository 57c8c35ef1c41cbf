package anchor

import (
	"encoding/json"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// HandoverKind is the fact that replaces the anchor's key. Its body is a chain.Handover in JSON. The new key signs its
// entry, so a thief of the old one can't put it at the end of another history.
const HandoverKind Kind = "handover"

// A loggedHandover is one with the index of its entry.
type loggedHandover struct {
	chain.Handover
	Index uint64 `json:"index"`
}

// HandoverEntry returns the unsigned entry that passes the log from its key to the next.
func (l *Log) HandoverEntry(from, to chain.Signer) Entry {
	h := chain.HandOver(l.chainID, l.Keys().Handovers, from, to)
	return Entry{Fact: &Fact{Kind: HandoverKind, Body: must.Get(json.Marshal(h)), Binding: true}}
}

// Handover returns the one that the entry holds, or nil.
func (e *Entry) Handover() *chain.Handover {
	if e.Fact == nil || e.Fact.Kind != HandoverKind {
		return nil
	}
	h := new(chain.Handover)
	_ = json.Unmarshal(e.Fact.Body, h) // a malformed one fails the check of its signatures
	return h
}

// Keys returns the anchor's, as of the end of the log.
func (l *Log) Keys() Keys { return l.KeysWithin(l.Len()) }

// KeysWithin returns them as of so many entries.
func (l *Log) KeysWithin(length uint64) Keys {
	keys := Keys{ChainID: l.chainID, First: l.genesis.Anchor}
	for _, h := range l.handovers {
		if h.Index < length {
			keys.Handovers = append(keys.Handovers, h.Handover)
		}
	}
	return keys
}

// HandedOverAt returns the index of the newest hand-over, or 0.
func (l *Log) HandedOverAt() uint64 {
	if len(l.handovers) == 0 {
		return 0
	}
	return l.handovers[len(l.handovers)-1].Index
}

// checkLastSignature checks a run's last entry against the key that the run leads to.
func (l *Log) checkLastSignature(v chain.Verifier, run []Entry) (err error) {
	keys := l.Keys()
	for i := range run {
		if h := run[i].Handover(); h != nil {
			if keys, err = keys.then(v, *h); err != nil {
				return fmt.Errorf("entry %d: %w", run[i].Index, err)
			}
		}
	}
	return run[len(run)-1].Verify(l.chainID, keys.Current(), v)
}

// checkApproved keeps whoever holds the anchor's key from handing it over with no quorum.
func (l *Log) checkApproved(h *chain.Handover) error {
	if h.Key != l.Rules().AnchorKey {
		return fmt.Errorf("no quorum has approved %s as the anchor's key", h.Key)
	}
	return nil
}
