package sim

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/tx"
)

// splitPull commits a hold for a merchant, and returns the first step of that merchant's order of two.
func (w *world) splitPull() *payment {
	k := &treasurers{world: w}
	merchant, making := k.key(poorTransactor).Public(), k.newBill(grantor)
	making.envelope.Since = w.now.Seconds()
	making.steps = []tx.Step{{Grant: &tx.Grant{Keyholders: tx.OneKey(merchant), Payee: merchant, Amount: 50, End: tx.Never}}}
	hold := w.signBill(making, making.envelope, making.steps)[0]
	w.within(commitLimit, "the hold commits", func() bool { w.submitAnywhere(hold); return w.entered(hold) })
	pull := k.newBill(grantor)
	pull.envelope.Since = w.now.Seconds()
	pull.steps = []tx.Step{{Transfers: []tx.Transfer{{Amount: 1}}}, {Transfers: []tx.Transfer{{Amount: 40}}}}
	k.underGrant(pull, making)
	return w.signBill(pull, pull.envelope, pull.steps)[0]
}

func TestAMerchantsOrderOfSeveralStepsEntersOnlyBeforeProtocol9(t *testing.T) {
	t.Parallel()
	play(t, 1, func(p *plan) { noWallets(p); *p = withTransactions(*p); p.protocol = release.StrictBatches - 1 }, func(w *world) {
		w.wallets.stopped = true
		first := w.splitPull()
		w.within(commitLimit, "it commits", func() bool { w.submitAnywhere(first); return w.entered(first) })
	})
}

// The ledger takes its batch, so only the voters can stop it.
func TestNoProposerLetsAMerchantTrapAHold(t *testing.T) {
	t.Parallel()
	play(t, 2, func(p *plan) { noWallets(p); *p = withTransactions(*p) }, func(w *world) {
		w.wallets.stopped = true
		first, liar := w.splitPull(), w.nodes[0]
		for _, n := range w.nodes {
			n.process.submit(first)
		}
		w.commitBlocks(5)
		w.haveALiarPropose(liar, first)
		w.expect(!w.entered(first), "the first step has entered")
	})
}

// haveALiarPropose loses the honest turns until the liar has had its own, in which its batch has just some payments.
func (w *world) haveALiarPropose(liar *node, payments ...*payment) {
	var candidates []chain.Payment
	for _, pay := range payments {
		candidates = append(candidates, pay.Payment)
	}
	liars := w.takeOver([]*node{liar}, func() bool { return false })
	forge := rival(func(f forger, p *wire.Proposal) *chain.Batch { return f.freshBatch(p, candidates) })
	var lie *wire.Proposal
	heal := w.drop(func(from, to *node, m *wire.Message) bool {
		if m.Proposal == nil || m.Proposal == lie {
			return false
		}
		if forged := *m; from == liar && forge(liars.as(liar), &forged) {
			lie = forged.Proposal
			liars.send(liar, to, &forged)
		}
		return true
	})
	w.within(anchoringLimit, "the liar proposes", func() bool { return lie != nil })
	w.runFor(commitLimit)
	heal()
	w.commitBlocks(2)
}
