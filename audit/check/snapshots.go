package check

import (
	"slices"

	"harbor.example/audit/record"
)

// checkDamage wants a node with damaged snapshots back by itself. What it then says is judged with all other answers.
func (a *audit) checkDamage(h health) {
	for _, fault := range a.Faults {
		if fault.Kind != record.Damaged {
			continue
		}
		back := a.End
		if i := slices.IndexFunc(a.Polls, func(p record.Poll) bool { return p.Node == fault.Node && p.Asked > fault.To && p.Serving() }); i >= 0 {
			a.count("starts that outlived damaged snapshots")
			back = a.Polls[i].Asked
		}
		for t := fault.To; t+returnBound <= back; t += step {
			if h.quorumUp(t, t+returnBound) && !a.harmed(fault.Node, t, t+returnBound) {
				a.violate(Snapshots, "node %d started with damaged snapshots at %s, and did not serve in the 30 s from %s", fault.Node, a.at(fault.To), a.at(t))
				break
			}
		}
	}
}
