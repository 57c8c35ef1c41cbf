package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/internal/payments/history"
)

const (
	// settlementLimit is for a whole cluster that is well again. No promise gives a figure.
	settlementLimit = 3 * time.Minute
	// followEvery spaces out the looks at payments that wait for longer.
	followEvery = 5 * time.Second
)

func (w *world) healAll() {
	w.endFaults()
	w.wallets.stopped = true
	w.note("all healed")
	for _, n := range w.nodes {
		n.retired = n.retired && n.byzantine
		n.start()
	}
	w.connect(func(n *node) bool { return !n.faulty() })
}

// demandSettlement heals everything. Then each payment that the cluster owes must enter a block, with no client
// sending it again, and every node must catch up. One that has cause to wait is followed to its end.
func (w *world) demandSettlement() {
	w.healAll()
	m, fork := w.model, w.model.fork()
	for limit := w.now.Add(settlementLimit); w.unsettled(nil) != "" && w.now <= limit; {
		w.runFor(250 * time.Millisecond)
	}
	followed := w.followExcused()
	goal := m.head()
	w.await("every node catches up", func() string {
		if fork != m.fork() {
			fork, goal = m.fork(), m.current().base
		}
		for _, n := range w.nodesWhere((*node).honest) {
			if p := n.process; p == nil || p.watch.final.Height < goal.Height || !p.history.Chain().Ready {
				return fmt.Sprintf("%s has not finalized height %d", n, goal.Height)
			}
		}
		return ""
	})
	w.demandTree()
	w.auditReceipts()
	w.demandReports(followed)
}

// unsettled says what the chain has yet to do, or "". excused may be nil.
func (w *world) unsettled(excused func(*payment) bool) string {
	m := w.model
	if head := m.head(); head.Fork != m.fork() || head.Carrying || head.Cursor != uint64(len(m.postedIn)) {
		return "the chain is at " + describeBlock(head)
	}
	if pay := w.owedPayment(excused); pay != nil {
		return fmt.Sprintf("%s payment %s, which was in %d batches, could enter a batch", pay.Kind(), short(pay.id), len(pay.places))
	}
	return ""
}

// followExcused runs until each payment that is still owed has entered, or final data rules it out. All must have cause
// to wait now. Later one may lack it for as long as a commit takes, since the end of one lets the next go on.
func (w *world) followExcused() (followed []*payment) {
	excused := func(pay *payment) bool {
		if !w.mayWait(pay) {
			return false
		}
		if !slices.Contains(followed, pay) {
			w.counts["a waiting payment was followed to its end"]++
			followed = append(followed, pay)
		}
		return true
	}
	isOpen := func(pay *payment) bool {
		_, entered := pay.placeIn(w.model.batch(w.model.head().Tip.ID))
		return !entered && len(pay.dropReasons(w.model.batch(w.model.checkpoint().Tip.ID))) == 0
	}
	for due := w.now; ; w.runFor(followEvery) {
		lacks := w.unsettled(excused)
		if i := slices.IndexFunc(followed, func(pay *payment) bool { return pay.ExpiredAt(w.now.Add(-settlementLimit)) && isOpen(pay) }); i >= 0 {
			w.fail(checkSettlement, "no final batch shows that payment %s has expired\n%s", short(followed[i].id), w.describeNodes())
		}
		switch {
		case lacks != "" && w.now >= due:
			w.fail(checkSettlement, "%s\n%s", lacks, w.describeNodes())
		case lacks == "" && !slices.ContainsFunc(followed, isOpen):
			return followed
		case lacks == "":
			due = w.now.Add(followEvery + commitLimit)
		}
	}
}

// demandReports has some honest node say that each of the payments which never entered was dropped, or that it has since pruned the reason.
func (w *world) demandReports(followed []*payment) {
	tip := w.model.batch(w.model.head().Tip.ID)
	for _, pay := range followed {
		reports := func(n *node) bool {
			if receipt, known := n.process.askReceipt(pay); known {
				return receipt.Status == chain.StatusDropped
			}
			_, err := n.process.history.Receipt(pay.id)
			return errors.Is(err, history.ErrGone)
		}
		if _, entered := pay.placeIn(tip); !entered && !slices.ContainsFunc(w.nodesWhere((*node).honest), reports) {
			w.fail(checkSettlement, "payment %s waited until it could enter no more, and no node says so", short(pay.id))
		}
	}
}

// await runs until nothing is lacking.
func (w *world) await(check string, lacking func() string) {
	for end := w.now.Add(settlementLimit); lacking() != ""; w.runFor(250 * time.Millisecond) {
		if w.now > end {
			w.fail(check, "%s\n%s", lacking(), w.describeNodes())
		}
	}
}

// owedPayment finds one that could enter the next batch, and that the cluster owes. excused may be nil.
func (w *world) owedPayment(excused func(*payment) bool) *payment {
	tip := w.model.batch(w.model.head().Tip.ID)
	for _, pay := range w.wallets.payments {
		if w.mayEnter(pay, tip) && !pay.ExpiredAt(w.now.Add(time.Minute)) && w.model.owes(pay) && !w.awaitsItsMoney(pay, tip) &&
			!w.wasLeftOut(pay, tip) && !w.isBehindARevokedOne(pay, tip) && (excused == nil || !excused(pay)) {
			return pay
		}
	}
	return nil
}

func (w *world) mayEnter(pay *payment, tip *batchState) bool {
	if pay.bill != nil {
		return pay.refusalAt(tip) == nil && pay.Since() <= w.now.Seconds()
	}
	sender, exists := tip.accounts[pay.From]
	return exists && tip.orders.Refusal(sender, &pay.Payment, w.now.Seconds()) == ""
}

// mayYetEnter allows for a sender that has still to get its account, its earlier nonces or its conversion.
func (w *world) mayYetEnter(pay *payment, tip *batchState) bool {
	if pay.bill != nil {
		return !pay.isBarredAt(tip)
	}
	sender := tip.accounts[pay.From]
	if _, isOrder := rules.ReadOrder(&pay.Payment); isOrder {
		sender = chain.Account{}
	} else {
		sender.Nonce = max(sender.Nonce, pay.Nonce)
	}
	_, hasEntered := pay.placeIn(tip)
	return !hasEntered && tip.orders.Refusal(sender, &pay.Payment, w.now.Seconds()) == ""
}

// awaitsItsMoney reports that a revoked payment had paid, and would now fail for want of what earlier revoked payments
// brought its sender. Only those count that the cluster owes, and that may yet enter.
func (w *world) awaitsItsMoney(pay *payment, tip *batchState) bool {
	if pay.bill != nil {
		return false // it may enter only if it has its money
	}
	_, payeeExists := tip.accounts[pay.To]
	fee, _ := rules.Fee(tip.rules, payeeExists)
	balance, cost := tip.accounts[pay.From].Balance, pay.Amount+fee
	return balance < cost && slices.ContainsFunc(pay.places, func(at place) bool {
		paidBefore := func(before place) bool {
			return at.batch.extends(before.batch) && (before.batch != at.batch || before.index < at.index) && before.batch.body.Paid(before.index)
		}
		coming := balance
		for _, funder := range w.wallets.payments {
			if funder.gives(pay.From) > 0 && funder.From != pay.From && slices.ContainsFunc(funder.places, paidBefore) &&
				w.mayYetEnter(funder, tip) && w.model.owes(funder) {
				coming += funder.gives(pay.From)
			}
		}
		return at.batch.body.Paid(at.index) && coming >= cost
	})
}

// owes reports that an honest node still holds the payment for a client, or once gave a receipt for it.
func (m *model) owes(pay *payment) bool { return m.waiting(pay) || m.witnessed(pay) }

// waiting reports whether a node must still forward the payment.
func (m *model) waiting(pay *payment) bool {
	if pay.holder == nil || !pay.holder.alive() {
		return false
	}
	if m.nonceWasUsed(pay) || m.givenUp(pay) {
		return pay.holder.pool.Holds(&pay.Payment, pay.id)
	}
	return true
}

// nonceWasUsed lets a pool forget a payment, even if the batch that used its nonce or closed its order is never carried.
func (m *model) nonceWasUsed(pay *payment) bool {
	order, isOrder := rules.ReadOrder(&pay.Payment)
	for _, batch := range m.batches {
		if pay.bill != nil {
			if pay.isBarredAt(batch) {
				return true
			}
		} else if (isOrder && len(pay.orderReasons(order, batch)) > 0) || (!isOrder && batch.accounts[pay.From].Nonce > pay.Nonce) {
			return true
		}
	}
	return false
}

// givenUp reports that the payment's receipt says so. A pool says that of whatever it lacks,
// so it is believed only if it has also counted every one of them.
func (m *model) givenUp(pay *payment) bool {
	p := pay.holder
	reported := func(pay *payment) bool {
		return pay.holder == p && p.pool.Why(p.localTime(), &pay.Payment, pay.id) == chain.ReasonGivenUp && !m.nonceWasUsed(pay)
	}
	if !reported(pay) {
		return false
	}
	var count uint64
	for _, other := range m.w.wallets.payments {
		if reported(other) {
			count++
		}
	}
	return count <= p.pool.Stats().GivenUp
}

// witnessed reports whether an honest validator that announced the payment's block still has
// its disk. With none, the payment waits for a resend or its expiry. One that skipped the block's
// fork doesn't count: only the simulator makes a summary before that fork's payments have expired.
func (m *model) witnessed(pay *payment) bool {
	set := m.w.members.latest()
	for _, at := range pay.places {
		for _, fork := range m.forks {
			for _, block := range fork.blocks {
				if block != nil && m.batch(block.Tip.ID).extends(at.batch) {
					for _, s := range block.witnesses {
						if s.intact() && !s.node.byzantine && set.Has(s.node.id) && s.node.skippedTo <= block.Fork {
							return true
						}
					}
				}
			}
		}
	}
	return false
}

// auditReceipts asks every node about each payment that it has answered for before.
func (w *world) auditReceipts() {
	for _, n := range w.nodesWhere((*node).honest) {
		p := n.process
		if !p.survives(p.watch.drain()) {
			continue
		}
		final := w.model.batch(p.watch.final.Tip.ID)
		for _, pay := range w.wallets.payments {
			if _, asked := n.shown[pay]; !asked {
				continue
			}
			receipt, known := p.askReceipt(pay)
			_, included := pay.placeIn(final)
			if known && !receipt.Status.Settled() && (included || len(pay.dropReasons(final)) > 0) {
				w.fail(checkSettlement, "%s still says %s", n, receipt.AppendJSON(nil))
			}
		}
	}
}

func (w *world) describeNodes() string {
	var text strings.Builder
	for _, n := range w.nodes[:min(len(w.nodes), 16)] {
		fmt.Fprintf(&text, "  %s stake %d byzantine=%t faulty=%t", n, w.members.stakeOf(n.id), n.byzantine, n.faulty())
		if n.running() {
			fmt.Fprintf(&text, " %+v", n.process.replica.Status())
		}
		text.WriteByte('\n')
	}
	return text.String()
}
