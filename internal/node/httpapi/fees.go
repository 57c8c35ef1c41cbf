package httpapi

import (
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/internal/payments/store"
)

func (pr *prover) getRulesProof(c *call) error {
	return pr.whenSteady(c, func() error {
		var final *store.FinalRules
		err := c.work(func() (err error) {
			final, err = pr.Store.ProveRules()
			return err
		})
		if err != nil {
			return err
		}
		p := &receiptproof.Rules{Rules: final.Rules, Batch: final.Batch}
		if p.Anchored, err = pr.entryFor(c, final.Block.Height); err != nil {
			return err
		}
		if err := pr.OnLoop(c.r.Context(), func(r Replica) { p.Enacted = r.AnchorLog().Rulebook().ChangesForWallets() }); err != nil {
			return errStopping
		}
		return c.answer(func() (any, error) { return p, nil })
	})
}

// checkFeesOfGenesis refuses a page from which a caller that takes the fee from the genesis file would work out wrong balances.
func (rd *reader) checkFeesOfGenesis(account chain.Key, page *api.AccountHistory) error {
	const advice = "so this program could work out wrong balances; upgrade it, or ask with version=%d and take each fee from its receipt"
	for _, row := range page.Payments {
		if row.Payment.From == account && (!row.Payment.Kind().Moves() || row.Receipt.Fee > 0) && row.Receipt.Status.Paid() && row.Receipt.Fee != rd.Genesis.Fee {
			return api.Refuse(api.CodeVersionNeeded, "payment %s paid a fee of %d, and not the %d of the genesis file, "+advice,
				row.Receipt.ID, row.Receipt.Fee, rd.Genesis.Fee, api.HistoryVersion)
		}
	}
	collects := func(a chain.Amendment) bool { return a.Change.Rules.PaysFeesTo(account) }
	if book := rd.Store.HeadBook(); !book.First.PaysFeesTo(account) && slices.ContainsFunc(book.Amendments, collects) {
		return api.Refuse(api.CodeVersionNeeded, "a change of rules has had this account paid the chain's fees, which no list shows, "+advice, api.HistoryVersion)
	}
	return nil
}
