package devnettest

import (
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// ProposeRules opens a proposal with the default notice.
func (n *Net) ProposeRules(set chain.Settings) {
	_, err := n.anchor.ProposeRules(n.Context, n.plan.Token, set, chain.DefaultNotice)
	must.Pass(n.t, err)
}

// ChangeRules has every validator approve a change with no notice, and waits until the anchor has begun it.
func (n *Net) ChangeRules(set chain.Settings) { n.enact(set, 0, true) }

// EnactRules has every validator approve a change, and waits until the anchor has enacted it.
func (n *Net) EnactRules(set chain.Settings, notice time.Duration) { n.enact(set, notice, false) }

func (n *Net) enact(set chain.Settings, notice time.Duration, begun bool) {
	var rules api.Rules
	var err error
	// The anchor hears who can vote only by their next polls, so a change of seats may come too early.
	Eventually(n.t, "the anchor to hear the validators", func() bool {
		rules, err = n.anchor.ProposeRules(n.Context, n.plan.Token, set, notice)
		return err == nil || !strings.Contains(err.Error(), "is ready to vote")
	})
	must.Pass(n.t, err)
	id := rules.Proposal.ID
	for _, node := range n.plan.Nodes {
		_, err := n.anchor.ApproveRules(n.Context, id, node.Key)
		must.Pass(n.t, err)
	}
	Eventually(n.t, "the change to begin", func() bool {
		rules, err := n.anchor.Rules(n.Context)
		return err == nil && rules.Enactment(id) != nil && (rules.Enactment(id).Begun || !begun)
	})
}
