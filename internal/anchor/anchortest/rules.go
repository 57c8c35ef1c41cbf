package anchortest

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/keys"
)

// Write signs an entry and appends it, with no check.
func (c *Chain) Write(log *anchor.Log, now chain.Time, e anchor.Entry) {
	run := []anchor.Entry{e}
	log.Seal(c.Anchor, now, run)
	log.Append(run)
}

// Propose writes a proposal, and returns its ID.
func (c *Chain) Propose(log *anchor.Log, now chain.Time, set chain.Settings, notice time.Duration) chain.Hash {
	change := log.NextRuleChange()
	change.Set, change.NoticeMS = set, notice.Milliseconds()
	c.Write(log, now, anchor.RuleStep{ID: change.ID(c.ID), Change: &change}.Entry(anchor.RulesProposed))
	return change.ID(c.ID)
}

// Approvals returns those of the first signers members of a set.
func (c *Chain) Approvals(change chain.Hash, set *chain.Set, signers int) (approvals []chain.Approval) {
	for _, v := range set.Members()[:signers] {
		approvals = append(approvals, chain.Approve(change, c.byKey[v.Key]))
	}
	return approvals
}

// Enact writes a proposal and its enactment by the whole set, and returns its ID.
func (c *Chain) Enact(log *anchor.Log, now chain.Time, set chain.Settings, notice time.Duration) chain.Hash {
	id, approvers := c.Propose(log, now, set, notice), log.Approvers()
	c.Write(log, now, anchor.RuleStep{ID: id, Approvals: c.Approvals(id, approvers, approvers.Len())}.Entry(anchor.RulesEnacted))
	return id
}

// ChangeRules is Enact with no notice, and then begins the change.
func (c *Chain) ChangeRules(log *anchor.Log, now chain.Time, set chain.Settings) {
	c.Write(log, now, anchor.RuleStep{ID: c.Enact(log, now, set, 0)}.Entry(anchor.RulesBegun))
}

// HandOver writes a change of the anchor's key, by which the Chain then signs.
func (c *Chain) HandOver(log *anchor.Log, now chain.Time, next *keys.Private) {
	c.ChangeRules(log, now, chain.Settings{"anchor_key": next.Public().String()})
	entry := log.HandoverEntry(c.Anchor, next)
	c.Anchor = next
	c.Write(log, now, entry)
}
