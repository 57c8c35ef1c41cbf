package httpapi

import (
	"errors"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// archiveSearches bounds one call's work, since a payment with a used nonce costs its sender nothing.
	archiveSearches = 256
	// nonceSearches is about what it takes to bisect for a nonce.
	nonceSearches = 32
)

var closedLongAgo = []api.Code{api.CodeNonceUsed, api.CodeKeyConverted, api.CodeOrderClosed}

var errSearched = tryLater("this call has had its share of searches in the archive; send the payment again")

// sortOut returns the places of a post's new payments, and of those that take a search of history.
func sortOut(lot history.Sighted, outcomes []api.Outcome) (fresh, resends []int) {
	fresh = make([]int, 0, lot.Len())
	for i := range lot.Len() {
		if lot.MayHaveEntered(i) && outcomes[i].Error == nil {
			resends = append(resends, i)
		} else {
			fresh = append(fresh, i)
		}
	}
	return fresh, resends
}

// submitResends ends a post whose new payments are in the pool, on workers that no new payment waits for.
// If those have a backlog, only the resends are refused.
func (d *door) submitResends(c *call, p *post, lot ledger.Lot, places []int) error {
	err := c.workIn(d.resends, func() error {
		d.submitSome(d.History.Sight(lot.At(places)), places, p.outcomes)
		p.encode()
		return nil
	})
	refusal, refused := errors.AsType[*api.Error](err)
	if !refused {
		return err
	}
	for _, i := range places {
		p.outcomes[i].Error = refusal
	}
	p.encode()
	return nil
}

// settleFromArchive gives a receipt to each payment that was refused because its nonce or order was closed before recent history.
func (d *door) settleFromArchive(payments []chain.Payment, ids []chain.Hash, outcomes []api.Outcome) {
	if d.past.Past == nil {
		return
	}
	searches := 0
	for i, outcome := range outcomes {
		if outcome.Error == nil || !slices.Contains(closedLongAgo, outcome.Error.Code) || payments[i].CheckForm() != nil {
			continue
		}
		if searches++; searches > archiveSearches {
			outcomes[i].Error = errSearched
			continue
		}
		found, err := d.past.Past.Payment(ids[i])
		if errors.Is(err, history.ErrUnknown) {
			searches += nonceSearches
			found.Receipt, err = d.past.Replaced(&payments[i], ids[i])
		}
		if err == nil {
			outcomes[i] = api.Outcome{Receipt: found.Receipt}
		} else if !errors.Is(err, history.ErrUnknown) {
			outcomes[i].Error = d.explain(about("payment", ids[i], err), "/v1/payments")
		}
	}
}
