package service

import (
	"cmp"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/keyring"
)

// checkKey says why the anchor could not sign by a key.
func (m *member) checkKey(key chain.Key) error {
	switch log := m.authority.Log(); {
	case key == log.Rules().AnchorKey || key == log.Keys().Current():
		return nil
	case log.Keys().Has(key) || len(log.Keys().Handovers) == anchor.MaxHandovers:
		return fmt.Errorf("the anchor has had the key %s before, or has had too many", key)
	}
	lacking := m.membersThat(func(other group.MemberStatus) bool { return !slices.Contains(other.Keys, key) })
	if lacking != "" || m.cfg.Keys.Find(key) == nil {
		return fmt.Errorf("%s lacks the secret of %s; make a key with 'kestrel group new-key', and copy its file to every member's home", cmp.Or(lacking, "the anchor"), key)
	}
	return nil
}

// rollKey names roll calls. It is the newest that a quorum has approved, since a group that has made that hand-over may
// still run, and must be silenced by one whose restore lost it.
func (m *member) rollKey() chain.Signer {
	log := m.authority.Log()
	if key := m.cfg.Keys.Find(log.Rulebook().Newest().AnchorKey); key != nil && !log.Keys().HasRetired(key.Public()) {
		return key
	}
	return m.authority.Key()
}

func (m *member) isRollOf(key chain.Signer, name chain.Hash) bool {
	return anchor.IsRollOf(name, m.authority.Log().ChainID(), key)
}

func (m *member) isTrueRoll(name chain.Hash) bool {
	return slices.ContainsFunc(m.cfg.Keys.Live(), func(key *keyring.Key) bool { return m.isRollOf(key, name) })
}

// knownKeys are the log's, or later ones that a reader has shown.
func (m *member) knownKeys() anchor.Keys {
	if m.lacksHandover() {
		return m.turn.shownKeys
	}
	return m.authority.Log().Keys()
}

// lacksHandover reports that the log is from before one that this anchor has made.
func (m *member) lacksHandover() bool {
	return m.turn != nil && len(m.turn.shownKeys.Handovers) > len(m.authority.Log().Keys().Handovers)
}

// noteKeys believes a reader's hand-overs up to a key whose secret is here, since no thief could have signed that one.
func (h *handing) noteKeys() error {
	known := h.knownKeys()
	shown, err := known.Follow(h.cfg.Verifier, h.Handovers)
	for len(shown.Handovers) > len(known.Handovers) && h.cfg.Keys.Find(shown.Current()) == nil {
		shown.Handovers = shown.Handovers[:len(shown.Handovers)-1]
	}
	if len(shown.Handovers) > len(known.Handovers) && !h.state.Stage.Signs() {
		h.turn.shownKeys, h.turn.call = shown, h.newCall() // what it has heard so far may be a thief's
	}
	return err
}

// discountRetired leaves what a retired key signed to count only as a validator's own word.
func (h *handing) discountRetired() {
	known := h.knownKeys()
	if h.turn.call.IsValidator(h.from.Reader) {
		return
	}
	if known.HasRetired(h.signed.entries) {
		h.Entries = nil
	}
	if known.HasRetired(h.signed.summary) {
		h.Summary = nil
	}
}
