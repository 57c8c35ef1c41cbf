package carry

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// Judge is the rule for a first proposal that moves the tip during a carry.
func (m *Machine) Judge(block chain.Header) view.Verdict {
	p := m.Progress()
	switch {
	case !block.Carrying && p.Done:
		return view.Accept
	case block.Carrying && (slices.Contains(m.ripe(p), block.Tip) || m.tolerates(p, block.Tip)):
		return view.Accept
	case m.view.Now >= m.clock.countUntil:
		// The carry's clock has stopped, and only a commit starts it again.
	case !p.Lacks.ID.IsZero() || (!block.Carrying && len(p.Path) == 0) || slices.Contains(p.Path, block.Tip):
		return view.Wait // the missing header or reports may be a moment away
	}
	return view.Refuse
}

// tolerates reports that a certified batch lies beyond the route, where this node would take a fresh one too, or that its
// certificate outranks the target. So every voter takes the highest of the honest voters' targets.
// It can't know which certificates other voters have kept or given up, and so which they insist on.
func (m *Machine) tolerates(p Progress, tip chain.BatchRef) bool {
	if !p.Reported || !p.Lacks.ID.IsZero() {
		return false
	}
	end, oldest := m.view.Head.Tip, m.view.Origin().Fork
	if len(p.Path) > 0 {
		end = p.Path[len(p.Path)-1]
	}
	backs := func(cert *chain.Certificate) bool {
		from := end
		if p.outrankedBy(cert) {
			from = m.view.Head.Tip
		}
		path, _ := m.batches.Between(from, cert.Header.Tip)
		return slices.Contains(path, tip)
	}
	return (m.Demands.proposed != nil && backs(m.Demands.proposed)) ||
		slices.ContainsFunc(m.book.Certs(), func(o *orphan.Cert) bool { return o.Header.Fork >= oldest && backs(o.Certificate) })
}
