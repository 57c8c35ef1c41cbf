package check

import (
	"fmt"
	"slices"

	"harbor.example/audit/record"
)

// returnBound is how long a member, or a node with damaged snapshots, may take to be ready once nothing is in its way.
const returnBound = 30 * record.Second

func memberFaultName(kind string, led bool) string {
	return fmt.Sprintf("faults: anchor's %s %s", map[bool]string{true: "leader", false: "follower"}[led], kind)
}

// checkGroup wants one log from all the anchor's members, and each of them back with no operator.
func (a *audit) checkGroup(h health) {
	for _, r := range a.Readings {
		if a.count("readings of the log"); r.Len > len(a.Log) || a.Log[r.Len-1].Link(a.chain) != r.Link {
			a.violate(Group, "member %d at %s served another history of %d entries", r.Member, a.at(r.At), r.Len)
		}
	}
	for _, absence := range a.Absences {
		for t := absence.From; t+returnBound <= absence.To; t += step {
			harmed := slices.ContainsFunc(a.MemberFaults, func(f record.MemberFault) bool { return f.To >= t && f.From <= t+returnBound })
			if !harmed && h.quorumUp(t, t+returnBound) {
				a.violate(Group, "member %d was not ready from %s to %s, though the anchor and a quorum were up", absence.Member, a.at(t), a.at(absence.To))
				break
			}
		}
	}
}
