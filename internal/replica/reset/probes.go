package reset

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A Probe is the next thing that a demanded carry lacks here. It is pulled from those who demand it, and all are pulled
// at once, since liars can demand any number that nobody serves. One valid batch is enough for a block to move the tip.
type Probe struct {
	Tip, Lacks chain.BatchRef
	// Header says that the batch's header is lacked, and not only its body.
	Header bool
}

// Probes returns nothing while the Goal is all that is to be fetched.
func (m *Machine) Probes() []Probe {
	if !m.carrying() {
		return nil
	}
	return m.carry.others.probes
}

// Insists reports that a voter demands a carry to a tip.
func (m *Machine) Insists(voter chain.Key, tip chain.BatchRef) bool {
	p := m.peers.byKey[voter]
	return p != nil && p.demand != nil && p.demand.Header.Tip == tip
}

func (m *Machine) findProbes() {
	d, lacked := &m.carry.others, m.lackedDemands()
	d.probes = nil
	if len(lacked) < 2 || !m.missing().ID.IsZero() {
		d.answered = nil
		return
	}
	var inHand []chain.BatchRef
	for _, tip := range lacked {
		path, lacks := m.cfg.Batches.Between(m.in.Head.Tip, tip)
		if held := m.heldOf(path); held < len(path) {
			d.probes = append(d.probes, Probe{Tip: tip, Lacks: path[held]})
			if next, _ := m.cfg.Batches.Find(path[held].ID); next.InHand {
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
