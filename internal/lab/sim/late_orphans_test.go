package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// undercutEachProposal signs two payments for each nonce, and posts one of each. At every proposal it shows
// an orphan with one more of the others, which the voters that it aims at read before they vote.
func (o *oldSet) undercutEachProposal(aimedAt func(*node) bool) {
	w, shown, posted := o.w, []chain.Certificate{}, uint64(0)
	o.script(func() {}, func(*node, time.Duration) []chain.Certificate { return shown })
	showOneMore := func() {
		used := w.headAccount(w.wallets.keys[payingWallets].Public()).Nonce
		o.tip = o.extend(int(max(used, o.nonce)-o.nonce) + 1)
		shown = []chain.Certificate{o.certify(o.tip, 100+chain.Height(o.tip.Seq))}
		for ; posted < o.nonce+5; posted++ {
			rival := w.signPayment(payingWallets, chain.Payment{To: w.wallets.keys[3].Public(), Amount: 7, Nonce: posted, Expires: w.now.Add(longLife).Seconds()})
			each(w.nodesWhere(func(n *node) bool { return n.running() && n.honest() }), func(n *node) { n.process.submit(rival) })
		}
	}
	// A proposal takes 500 ms, which stands in for the timing that the old set would choose.
	arrives := map[chain.Position]chain.Time{}
	w.drop(func(from, to *node, m *wire.Message) bool {
		if m.Proposal == nil || m.Proposal.Batch == nil || w.model.head().Fork == 0 || w.model.head().Carrying {
			return false
		}
		at := m.Proposal.Vote().Position
		if arrives[at] == 0 {
			arrives[at] = w.now.Add(500 * time.Millisecond)
			w.after(0, showOneMore)
		}
		late := w.now < arrives[at] && aimedAt(to)
		if late {
			w.at(arrives[at], func() { w.transmit(from.process, to, m) })
		}
		return late
	})
}

func TestOneOrphanARoundCannotHoldPaymentsUpForEver(t *testing.T) {
	t.Parallel()
	once(t, 0, func(p *plan) { newSetOf(4)(p); p.maxBatch = 200 }, func(w *world) {
		w.sufferOldSet(t, func(o *oldSet) { o.undercutEachProposal(func(*node) bool { return true }) }, true)
	})
}
