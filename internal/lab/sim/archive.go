package sim

import (
	"slices"
	"time"
)

// An archive stands in for a node's, and outlives its data. It takes the node's final batches, and fills its gaps from linked peers.
type archive struct {
	// has is by Seq, and ends at the newest.
	has []bool
	// guardians know of it and have room, so they may prune nothing that it lacks.
	guardians []*node
	// refused are the nodes that it fills nothing from.
	refused []*node
}

func (a *archive) top() uint64 { return uint64(len(a.has) - 1) }

func (a *archive) take(after, through uint64) {
	a.has = append(a.has, make([]bool, max(through, a.top())-a.top())...)
	for seq := after + 1; seq <= through; seq++ {
		a.has[seq] = true
	}
}

func (a *archive) unbroken() (after, through uint64) {
	for after = a.top(); a.has[after]; after-- {
	}
	return after, a.top()
}

// openArchive returns what replica.Config takes as MayPrune and Archived.
func (p *process) openArchive() (func() uint64, func() (after, through uint64)) {
	if plan := p.w.plan; !plan.lastArchives || p.index != plan.validators+plan.spares-1 {
		return plan.mayPrune, nil
	}
	if p.archive == nil {
		p.archive = &archive{has: []bool{false}}
	}
	p.later(time.Second, p.fillArchive)
	return p.archive.top, p.archive.unbroken
}

func (p *process) fillArchive() {
	p.later(time.Second, p.fillArchive)
	for _, peer := range append(slices.Clone(p.links), p) {
		if peer != nil && peer.alive() && !slices.Contains(p.archive.refused, peer.node) {
			p.archive.take(peer.watch.oldest.Tip.Seq, min(peer.watch.final.Tip.Seq, p.archive.top()))
		}
	}
}

// checkArchived judges a pruning of the batches after one, through another.
func (p *process) checkArchived(after, through uint64) {
	for _, n := range p.w.nodes {
		if a := n.archive; a != nil && slices.Contains(a.guardians, p.node) && after < through && (through > a.top() || slices.Contains(a.has[after+1:through+1], false)) {
			p.w.fail("nothing is pruned that an archive lacks", "%s pruned batches %d to %d, and %s lacks some", p, after+1, through, n)
		}
	}
}
