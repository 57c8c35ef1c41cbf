package sim

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
)

func forNaming(protocol release.Protocol) func(*plan) {
	return func(p *plan) { forRevocation(p); p.directBytes, p.protocol = 1, protocol }
}

// sentInParts returns a count of the payments that have since committed in batches which came with no body.
func (w *world) sentInParts() func() int {
	inParts := map[chain.Hash]bool{}
	w.drop(func(_, _ *node, m *wire.Message) bool {
		if p := m.Proposal; p != nil && len(p.Parts) > 0 {
			inParts[p.Header.Tip.ID] = true
		}
		return false
	})
	return func() (count int) {
		for b := w.model.batch(w.model.head().Tip.ID); b.body != nil; b = b.parent {
			if inParts[b.header.ID()] {
				count += b.body.Len()
			}
		}
		return count
	}
}

func TestTheFallbackNamesOrphansOnceTheProtocolAllows(t *testing.T) {
	t.Parallel()
	for _, protocol := range []release.Protocol{release.FirstProtocol, release.NamedOrphans} {
		once(t, 0, forNaming(protocol), func(w *world) {
			r := w.revokePayments(80)
			named := w.sentInParts()
			r.holder.start()
			r.expectAllBack()
			w.expect((protocol == release.FirstProtocol && named() == 0) || (protocol > release.FirstProtocol && named() >= 60), "%d payments were named", named())
			each(w.nodes[1:], func(n *node) {
				pulled := statusOf(n).Counters.BatchesPulled
				w.expect(protocol == release.FirstProtocol || pulled < 8, "%s pulled %d batches", n, pulled)
			})
		})
	}
}

// One voter gets no orphans, and seems to have read them all. The quorum needs it.
func TestAVoterThatLacksTheNamedOrphansStopsNothing(t *testing.T) {
	t.Parallel()
	once(t, 0, forNaming(release.NamedOrphans), func(w *world) {
		r := w.revokePayments(40)
		lacking, named := w.nodes[1], 0
		w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Proposal != nil && len(m.Proposal.Parts) > 0 {
				named++
			}
			if from == r.holder && to != lacking && m.Report != nil {
				w.transmit(lacking.process, to, &wire.Message{Report: &wire.Report{Fork: 1, Serves: m.Report.Serves}})
			}
			return to == lacking && m.Report != nil
		})
		w.nodes[4].kill()
		r.holder.start()
		r.expectAllBack()
		w.expect(named > 0, "no orphan was named")
	})
}
