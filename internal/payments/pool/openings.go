package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// unspentOpenings are the savings of payers whose orders have all gone. A step may take longer to save up than one signing lasts.
type unspentOpenings map[chain.Key]int32

// mostUnspent bounds the payers that are remembered. Each has had a turn at the ration.
const mostUnspent = 1 << 14

func (u unspentOpenings) keep(of *payer) {
	if of.openings == 0 {
		return
	}
	if len(u) >= mostUnspent {
		clear(u)
	}
	u[of.sender.key], of.openings = of.openings, 0
}

func (u unspentOpenings) giveBack(of *payer) {
	if len(u) > 0 {
		of.openings = u[of.sender.key]
		delete(u, of.sender.key)
	}
}

// opens returns how much of the ration of openings a payment needs after the head.
func (p *Pool) opens(payment *chain.Payment) int {
	if revokes(payment) {
		return 0
	} else if p.ledgerIsFull.Load() {
		return p.newAccounts(payment) + newRecords(payment)
	}
	return p.newAccounts(payment)
}

// newAccounts counts the payees that the head lacks.
func (p *Pool) newAccounts(payment *chain.Payment) int {
	payees := ledger.Payees(payment)
	if payees <= 1 {
		if _, exists, _ := p.head.Head(payment.To); exists {
			return 0
		}
		return payees
	}
	var strangers []chain.Key
	for i, payee := range p.head.HeadSenders(payees, func(i int) (*chain.Key, ledger.Places) { return ledger.Payee(payment, i), ledger.Places{} }) {
		if payee.Nonce == ledger.NoAccount {
			strangers = append(strangers, *ledger.Payee(payment, i))
		}
	}
	slices.SortFunc(strangers, chain.Key.Compare)
	return len(slices.Compact(strangers))
}

// newRecords counts the lasting records that a transaction adds. It leaves a cancel and a step to the ledger, since their order may have begun.
func newRecords(payment *chain.Payment) int {
	if payment.Attached == nil || payment.Attached.Part != 0 || isCancel(payment) {
		return 0
	}
	return payment.Cost().Openings - ledger.Payees(payment)
}
