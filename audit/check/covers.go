package check

import "harbor.example/audit/record"

// checkCovers holds each answer to what its Kestrel-Covers header says that the node knew.
func (a *audit) checkCovers() {
	for _, probe := range a.Probes {
		a.checkCovered(probe.Call)
	}
	for _, r := range a.Receipts {
		result, included := a.outcomes[r.ID]
		if !a.checkCovered(r.Call) || !included {
			continue
		}
		if r.Code == "not_found" && result.height >= r.Covers.First && result.height <= r.Covers.Final {
			a.violate(Receipts, "%s did not find %v, which is in block %d, in an answer that covers %+v", a.who(r.Call), r.ID, result.height, *r.Covers)
		}
	}
}

// checkCovered says whether the call has a header that can be true.
func (a *audit) checkCovered(call record.Call) bool {
	c := call.Covers
	if c == nil {
		return false
	}
	if a.count("answers that said what they cover"); !a.anchoredBy(c.Final, call.Answered) || !a.openedBy(c.Fork, call.Answered) || c.Final > c.Height {
		a.violate(Finality, "%s claimed to cover %+v, which the anchor's log did not allow", a.who(call), *c)
		return false
	}
	return true
}
