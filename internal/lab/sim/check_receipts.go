package sim

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/rules"
)

const checkReceipts = "the receipt table"

type shownReceipt struct {
	chain.Receipt
	// fork is the one that the node was on.
	fork chain.Fork
}

// askReceipt judges the node's answer for one payment. It may always say that it doesn't know.
func (p *process) askReceipt(pay *payment) (chain.Receipt, bool) {
	p.askOrder(pay)
	p.askRecord(pay)
	receipt, err := p.history.Receipt(pay.id)
	if err != nil {
		return receipt, false
	}
	p.checkReceipt(pay, receipt)
	return receipt, true
}

func (p *process) checkReceipt(pay *payment, r chain.Receipt) {
	if why := p.untruth(pay, r); why != "" {
		p.w.fail(checkReceipts, "%s said %s, but %s", p, r.AppendJSON(nil), why)
	}
	before, asked := p.shown[pay]
	if asked && !rules.MayFollow(before.Status, r.Status, before.fork != p.watch.indexedFork) {
		p.w.fail(checkReceipts, "%s said %s, and then %s", p, before.AppendJSON(nil), r.AppendJSON(nil))
	}
	if before.Status != r.Status {
		p.w.counts["receipt "+string(r.Status)]++
	}
	p.shown[pay] = shownReceipt{r, p.watch.indexedFork}
}

// untruth says what is wrong with a receipt, or "".
func (p *process) untruth(pay *payment, r chain.Receipt) string {
	m := p.w.model
	final := m.batch(m.checkpoint().Tip.ID)
	switch r.Status {
	case chain.StatusFinal:
		return m.misplaced(pay, r, final, true)
	case chain.StatusCommitted, chain.StatusFailed:
		return m.misplaced(pay, r, m.batch(p.watch.indexed.Tip.ID), r.Status == chain.StatusCommitted)
	case chain.StatusDropped:
		if want := pay.dropReasons(final); !slices.Contains(want, r.Reason) {
			return fmt.Sprintf("anchored data gives the reasons %q", want)
		}
		p.w.counts["dropped: "+string(r.Reason)]++
	case chain.StatusReverted:
		if _, included := pay.placeIn(m.batch(p.watch.indexed.Tip.ID)); included || len(pay.places) == 0 || m.fork() == 0 {
			return "no reset has left it out of the node's chain"
		}
	}
	return ""
}

func (m *model) misplaced(pay *payment, r chain.Receipt, tip *batchState, paid bool) string {
	at, included := pay.placeIn(tip)
	block, decided := m.decided[slot{r.Fork, r.Height}]
	switch {
	case !included:
		return "it is not on that chain"
	case at.paid() != paid:
		return "it had the other result"
	case r.Fee != at.fee():
		return "it paid another fee"
	case r.Batch != at.batch.header.ID() || int(r.Index) != at.index:
		return "it is in another place"
	case !decided || !m.batch(block.Tip.ID).extends(at.batch):
		return "that block does not hold it"
	case r.Status == chain.StatusFinal && !m.isAnchored(block):
		return "that block is not anchored"
	}
	return ""
}

// dropReasons lists the ways in which the chain up to final proves that the payment never pays.
func (p *payment) dropReasons(final *batchState) (reasons []chain.Reason) {
	at, included := p.placeIn(final)
	order, isOrder := rules.ReadOrder(&p.Payment)
	switch {
	case included && at.paid():
		return nil
	case included:
		return []chain.Reason{chain.ReasonInsufficientFunds}
	case p.bill != nil:
		reasons = p.transactionReasons(final)
	case isOrder:
		reasons = p.orderReasons(order, final)
	case final.noncesUsed(p.From) > p.Nonce:
		reasons = append(reasons, chain.ReasonReplaced)
	case final.accounts[p.From].Converted():
		reasons = append(reasons, chain.ReasonConverted)
	}
	if final.header.Time.Seconds() > p.Expiry() {
		reasons = append(reasons, chain.ReasonExpired)
	}
	return reasons
}
