package devnettest

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// SuspendAbsent returns once a set with a keyless member has signed a final block. Some validator must be absent.
func (n *Net) SuspendAbsent() {
	n.ChangeRules(chain.Settings{"suspend_after": chain.MinSuspendAfter.String()})
	Eventually(n.t, "a final block of a set with a suspension", func() bool {
		status, err := n.anchor.Status(n.Context)
		must.Pass(n.t, err)
		return status.Registrations.Anchored > 0
	})
	anchored := must.Get(n.anchor.Status(n.Context)).Checkpoint.Height
	Eventually(n.t, "the next final block", func() bool { return must.Get(n.Status(n.Context, 0)).FinalHeight > anchored })
}
