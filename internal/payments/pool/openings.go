package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
)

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
	var transfers []tx.Transfer
	if payment.Attached != nil {
		if transfers = tx.Of(payment).Transfers(); len(transfers) == 0 {
			return 0
		}
	}
	if len(transfers) <= 1 {
		if _, exists, _ := p.head.Head(payment.To); exists {
			return 0
		}
		return 1
	}
	var strangers []chain.Key
	for i, payee := range p.head.HeadSenders(len(transfers), func(i int) (*chain.Key, ledger.Places) { return &transfers[i].To, ledger.Places{} }) {
		if payee.Nonce == ledger.NoAccount {
			strangers = append(strangers, transfers[i].To)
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
	return payment.Cost().Openings - len(tx.Of(payment).Transfers())
}
