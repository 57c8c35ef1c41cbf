package httpapi

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
)

// checkForm refuses a payment of a kind or shape that no ledger takes.
func checkForm(p *chain.Payment) *api.Error {
	switch err := p.CheckForm(); {
	case err == nil:
		return nil
	case p.Kind() == chain.KindUnknown:
		return api.Refuse(api.CodeKeyConverted, "%v; use a wallet that knows orders", err)
	default:
		return api.Refuse(api.CodeMalformedPayment, "%v", err)
	}
}

var errKeyConverted = api.Refuse(api.CodeKeyConverted, "%v. This payment may have entered before that", history.ErrConverted)

func (s *server) headStanding(p *chain.Payment) ledger.Standing {
	return s.Store.HeadStandings(1, func(int) *chain.Payment { return p })[0]
}

// checkOrder is the rest of checkPayment for an order, a void or a stop.
func (s *server) checkOrder(p *chain.Payment, head chain.Account, now chain.Time) error {
	_, converts := p.Converts()
	switch final := s.Store.FinalStandings(1, func(int) *chain.Payment { return p })[0]; {
	case final.Closed():
		return api.Refuse(api.CodeOrderClosed, "the payment can enter no more, since %s. It may have entered before this node's history begins, "+
			"so ask for /v1/accounts/%s/orders/%d-%d", final, p.From, p.OrderKey().Series, p.OrderKey().Number)
	case p.ExpiredAt(now):
		return api.Refuse(api.CodeExpired, "the order is signed from %d, which is over %s before now, %d (Unix seconds); "+
			"sign it again from a proof that it is still open", p.Since(), chain.OrderLife, now.Seconds())
	case p.Since() > now.Add(expirySlack).Seconds():
		return api.Refuse(api.CodeDatedAhead, "the order is dated %d, and it is only %d (Unix seconds)", p.Since(), now.Seconds())
	case !converts && !head.TakesOrders():
		return api.Refuse(api.CodeNeedsConversion, "this key has paid by nonce, so it takes orders only after a conversion at its next nonce, %d", head.Nonce)
	}
	return nil
}
