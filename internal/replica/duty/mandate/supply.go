package mandate

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/jobs"
)

// supplyEvery is the time between a validator's words to the anchor on its final supply.
const supplyEvery = 2 * time.Second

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
	if final != nil && m.Clock.Every(&m.escrow.told, supplyEvery) {
		m.Request(m.Anchor.TellSupply(m.Key, *final))
	}
}

func (m *Mandates) openingSupply() *chain.Supply {
	if !m.escrow.summing {
		m.escrow.summing = true
		supply := new(chain.Supply)
		m.Jobs.Run(jobs.Final, "add up the balances", func() (err error) {
			supply.Total, err = m.Store.SumFinal()
			return err
		}, func() { m.escrow.opening = supply })
	}
	return m.escrow.opening
}
