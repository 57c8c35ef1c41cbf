package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
)

// The only holder of 30,000 revoked payments returns as one of four validators, on a link that carries a batch of
// orphans a second, and no body of 10,000 payments in time.
func TestAHolderOnASlowLinkStopsProposingWhatItCannotSend(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for protocol := release.Replays - 2; protocol <= release.Newest(); protocol++ {
		once(t, 0, func(p *plan) { withASlowHolder(p); p.protocol = protocol }, returnOnASlowLink)
	}
}

const slowHoldersPayments = 30_000

func withASlowHolder(p *plan) {
	noWallets(p)
	p.validators, p.spares, p.lateSpares, p.snapshotEvery, p.bulky = 1, 3, 3, 1024, true
	p.maxBatch, p.rich, p.extraWallets = slowHoldersPayments, true, 1
}

func returnOnASlowLink(w *world) {
	const payments, each = slowHoldersPayments, 1000
	holder, release := w.nodes[0], w.holdProofs()
	w.commitBlocks(2)
	for i := range uint64(payments) {
		holder.process.submit(w.smallPayment(payingWallets, i))
		if (i+1)%each == 0 {
			w.commitBlocks(1)
		}
	}
	w.commitBlocks(2)
	holder.kill()
	for _, joiner := range w.nodes[1:] {
		w.post(joiner.key, usualStake)
		joiner.start()
	}
	release()
	w.awaitReset()
	w.within(anchoringLimit, "the new fork goes on", func() bool { return w.model.checkpoint().Fork == 1 && !w.model.checkpoint().Carrying })

	tooLarge, free := map[*wire.Proposal]bool{}, w.now
	proposers := map[chain.Signature]*node{} // all pass a proposal on with their shares of its batch
	w.drop(func(from, _ *node, m *wire.Message) bool {
		if p := m.Proposal; p != nil && proposers[p.Signature] == nil {
			proposers[p.Signature] = from
		}
		switch p := m.Proposal; {
		case from != holder:
		case p != nil && p.Batch != nil && p.Instalment == nil && p.Batch.Count >= payments/3:
			if proposers[p.Signature] == holder {
				tooLarge[p] = true
			}
			return true
		case p == nil && m.Batch != nil:
			if w.now < free {
				return true
			}
			free = w.now.Add(time.Second)
		}
		return false
	})
	holder.start()
	payer := w.wallets.keys[payingWallets].Public()
	w.within(3*time.Minute, "all are re-included", func() bool { return w.model.batch(w.model.head().Tip.ID).accounts[payer].Nonce == payments })
	w.expect(len(tooLarge) == 0, "it proposed %d batches that its link can't carry", len(tooLarge))
}
