package mandate

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica/jobs"
)

// supplyEvery is the time between a validator's words to the anchor on its final supply.
const supplyEvery = 2 * time.Second

// A sum says how far the adding up of the opening balances has got.
type sum uint8

const (
	unsummed sum = iota
	summing
	summed
)

// supply is what a validator keeps in order to tell the anchor how much money the ledger holds.
type supply struct {
	// opening is the total of all balances before the first movement, once they are summed.
	opening chain.Supply
	sum     sum
	told    chain.Time
}

// TellSupply gives the anchor the final ledger's supply, until its log shows that.
func (m *Mandates) TellSupply() {
	logged, final := m.Anchor.Escrow(), &m.Store.FinalBook().Supply
	opens := final.Movements == 0 && !logged.IsOpen() && m.Anchor.Rules().Escrow
	if (!opens && final.Movements <= logged.Settled) || !m.Anchor.Approvers().Has(m.Self) {
		return
	}
	if opens {
		final = m.openingSupply()
	}
	if final != nil && m.Clock.Every(&m.supply.told, supplyEvery) {
		m.Request(anchor.TellSupply(m.Self, *final))
	}
}

// openingSupply returns nil until the node has a ledger, and has summed its balances.
func (m *Mandates) openingSupply() *chain.Supply {
	if m.supply.sum == summed {
		return &m.supply.opening
	}
	if m.supply.sum == unsummed && !m.Chain.Bare() {
		m.supply.sum = summing
		var opening chain.Supply
		m.Jobs.Run(jobs.Final, "add up the balances", func() (err error) {
			opening.Total, err = m.Store.SumFinal()
			return err
		}, func() { m.supply.opening, m.supply.sum = opening, summed })
	}
	return nil
}
