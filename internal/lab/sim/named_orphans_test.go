package sim

import (
	"slices"
	"testing"
	"time"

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

// A wallet's first payment expires, and more wait behind it than a node keeps.
func TestMoreBlockedPaymentsThanANodeKeepsAllComeBack(t *testing.T) {
	t.Parallel()
	needsFaultsTag(t)
	const batches, batchSize, mostKept = 29, 20_000, 1 << 19
	shape := func(p *plan) {
		noWallets(p)
		p.validators, p.spares, p.lateSpares, p.snapshotEvery, p.bulky = 1, 1, 1, 1024, true
		p.maxBatch, p.rich, p.extraWallets = batchSize, true, 1
	}
	once(t, 0, shape, func(w *world) {
		holder, joiner, release := w.nodes[0], w.nodes[1], w.holdProofs()
		w.commitApart(w.newPaymentFor(payingWallets, 0, 30*time.Second))
		var last *payment
		for i := range uint64(batches * batchSize) {
			last = w.smallPayment(payingWallets, 1+i)
			holder.process.submit(last)
			if (i+1)%batchSize == 0 {
				w.within(commitLimit, "the batch commits", func() bool { return w.hasCommitted(last) })
			}
		}
		free := w.smallPayment(1, 0)
		w.commitApart(free)
		holder.kill()
		w.post(joiner.key, usualStake)
		w.post(holder.key, 0)
		joiner.start()
		release()
		w.awaitReset()
		w.within(anchoringLimit, "the new fork goes on", w.freshBatchIsAnchored)

		holder.start()
		w.within(time.Minute, "the payment after them is re-included", func() bool { return w.hasCommitted(free) })
		w.runFor(5 * time.Second)
		kept := joiner.process.pool.OwedBlocked()
		w.expect(kept > mostKept/2 && kept <= mostKept, "%d are kept", kept)
		rival := last.Payment
		rival.Amount++
		joiner.process.submit(w.smallPayment(payingWallets, 0))
		spoiler := w.signPayment(payingWallets, rival)
		w.within(time.Minute, "all are re-included", func() bool {
			joiner.process.submit(spoiler)
			return w.hasCommitted(last)
		})
		w.expect(slices.Contains(w.committedPayments(), last.Payment), "a rival has taken a shelved payment's nonce")
	})
}
