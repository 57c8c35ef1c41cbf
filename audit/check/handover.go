package check

import (
	"encoding/json"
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
	if !a.rulesNamed(h.Key, index) {
		a.violate(Interface, "entry %d hands over to a key that no change of rules has named", index)
	}
}

// rulesNamed reports that a change to an anchor's key had begun before an entry.
func (a *audit) rulesNamed(key spec.Hash, index int) bool {
	naming := map[spec.Hash]bool{}
	for _, entry := range a.Log[:index] {
		var step struct {
			ID     spec.Hash
			Change struct {
				Set struct {
					Key spec.Hash `json:"anchor_key"`
				}
			}
		}
		switch {
		case entry.Fact == nil || json.Unmarshal(entry.Fact.Body, &step) != nil:
		case entry.Fact.Kind == "rules-proposed":
			naming[step.ID] = step.Change.Set.Key == key
		case entry.Fact.Kind == "rules-begun" && naming[step.ID]:
			return true
		}
	}
	return false
}
