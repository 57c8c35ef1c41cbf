package check

import (
	"slices"

	"harbor.example/audit/spec"
)

// checkHandover must come before the log has the entry.
func (a *audit) checkHandover(index int, h *spec.Handover) {
	a.count("hand-overs")
	digest := a.log.HandoverDigest(h.Key)
	if !spec.Verify(a.log.Key(), digest, h.Given) || !spec.Verify(h.Key, digest, h.Taken) || slices.Contains(a.log.Keys, h.Key) {
		a.violate(Interface, "entry %d is a hand-over that is forged, or to a key that the anchor has had", index)
	}
	if !slices.ContainsFunc(a.log.Changes, func(c spec.RuleChange) bool { return c.Stage == spec.Begun && c.Set["anchor_key"] == h.Key.String() }) {
		a.violate(Interface, "entry %d hands over to a key that no change of rules has named", index)
	}
}
