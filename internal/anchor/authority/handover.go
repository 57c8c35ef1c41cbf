package authority

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// ErrNoSecret stops a member that can't sign for its log.
var ErrNoSecret = errors.New("the anchor's key has been replaced, and this home lacks the secret; copy the folder keys from another member's home or a newer backup, and start again")

func (a *Authority) secretOf(key chain.Key) (chain.Signer, error) {
	secret := a.ring.Find(key)
	if secret == nil {
		a.failure = fmt.Errorf("%w (it needs %s)", ErrNoSecret, key)
		return nil, a.failure
	}
	return secret, nil
}

// Key returns the one that signs for the log as it is.
func (a *Authority) Key() chain.Signer { return a.key }

// followKey takes up the log's key. Readers that have the hand-over take no summary of the old one, so it signs that again.
func (a *Authority) followKey() error {
	keys := a.log.Keys()
	if keys.Current() == a.key.Public() {
		return nil
	}
	secret, err := a.secretOf(keys.Current())
	if err != nil {
		return err
	}
	a.key = secret
	for _, old := range keys.All()[:len(keys.Handovers)] {
		a.ring.Retire(old)
	}
	if a.summary != nil && len(a.summary.Handovers) < len(keys.Handovers) {
		a.summary = a.log.SignSummary(a.key, *a.summary)
	}
	return nil
}

// signerOf goes by a change's own place, since the log may be past it.
func (a *Authority) signerOf(c *Change) (chain.Signer, error) {
	if h := c.handover(); h != nil {
		return a.secretOf(h.Key)
	}
	return a.secretOf(a.log.KeysWithin(c.After.Len).Current())
}

// handover returns nil unless the change is one. That is always a change of its own.
func (c *Change) handover() *chain.Handover {
	if len(c.Entries) == 0 {
		return nil
	}
	return c.Entries[0].Handover()
}

// DraftHandover returns nil unless the rules name a key that the log has yet to pass to. It waits for a notice from
// before the roll call, whose block may be final, since no roll call after the hand-over would take that back.
func (a *Authority) DraftHandover(now chain.Time) *Change {
	named := a.log.Rules().AnchorKey
	if named == a.key.Public() || a.log.Keys().Has(named) || a.log.Rulebook().AwaitsRepair("anchor_key", now) || (a.agreed.Announced != nil && a.agreed.Announced.Inherited) {
		return nil
	}
	next := a.ring.Find(named)
	if next == nil {
		return nil
	}
	return a.Draft(now, a.log.HandoverEntry(a.key, next))
}
