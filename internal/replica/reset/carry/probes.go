package carry

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// Probes returns nothing while the Goal is all that is to be fetched.
func (d *Demands) Probes() []Probe {
	if !d.view.Carrying() {
		return nil
	}
	return d.probes
}

// Insists reports that a voter demands a carry to a tip.
func (d *Demands) Insists(voter chain.Key, tip chain.BatchRef) bool {
	p := d.roster.Get(voter)
	return p != nil && p.Demand != nil && p.Demand.Header.Tip == tip
}

func (d *Demands) findProbes(routeIsHere bool) {
	lacked := d.lacked()
	d.probes = nil
	if len(lacked) < 2 || !routeIsHere {
		d.answered = nil
		return
	}
	var inHand []chain.BatchRef
	for _, tip := range lacked {
		path, lacks := d.view.Batches.Between(d.view.Head.Tip, tip)
		if held := (holdings{d.view.Batches}).heldOf(path); held < len(path) {
			d.probes = append(d.probes, Probe{Tip: tip, Lacks: path[held]})
			if next, _ := d.view.Batches.Find(path[held].ID); next.InHand {
				inHand = append(inHand, tip)
			}
		} else if !lacks.ID.IsZero() {
			d.probes = append(d.probes, Probe{Tip: tip, Lacks: lacks, Header: true})
		}
	}
	d.answered = slices.DeleteFunc(d.answered, func(tip chain.BatchRef) bool { return !slices.Contains(inHand, tip) })
	for _, tip := range inHand {
		if !slices.Contains(d.answered, tip) {
			d.answered = append(d.answered, tip)
		}
	}
}
