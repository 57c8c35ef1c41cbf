package httpapi

import (
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// nonceWindow is how far past its sender's next nonce a payment may be, unless a batch holds more than that.
	nonceWindow = 1 << 16
	// expirySlack allows for a wallet's clock, and leaves the rest of the ledger's allowance to a proposer's.
	expirySlack = ledger.ExpirySkew / 2
)

// checkForm refuses a payment of a kind or shape that no ledger takes.
func checkForm(p *chain.Payment) error {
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

// A converted account no longer says which nonces it used.
var errConvertedAfterNonces = api.Refuse(api.CodeNonceUsed,
	"the nonce may have been used before this node's history begins, perhaps by this very payment. Since then, %v", history.ErrConverted)

func (b *backend) headStanding(p *chain.Payment) ledger.Standing {
	return b.Store.HeadStandings(1, func(int) *chain.Payment { return p })[0]
}

// checkPayments gives checkPayment's refusals to the payments that have none yet.
func (d *door) checkPayments(lot history.Sighted, now chain.Time, refusals []error) {
	heads := d.Store.HeadSenders(lot.Len(), lot.Sender)
	payment := func(i int) *chain.Payment { return &lot.Payments[i] }
	for i, final := range d.Store.FinalStandings(lot.Len(), payment) {
		switch p := payment(i); {
		case refusals[i] != nil:
		case p.Attached != nil:
			refusals[i] = d.checkTransaction(p, lot.AtHead[i], final, now)
		default:
			refusals[i] = d.checkPayment(p, heads[i], final, now)
		}
	}
}

func checkPayee(to chain.Key) error {
	switch {
	case to.Forgeable():
		return api.Refuse(api.CodeBadPayee, "payee %s is zero or another key of small order, so anyone could spend what it is paid", to)
	case to.IsSource():
		return api.Refuse(api.CodeBadPayee, "payee %s only names a deposit, so nobody could spend what it is paid", to)
	}
	return nil
}

// checkPayment refuses a new payment that could not enter a batch soon. A refusal
// is not a drop: the payment may have paid in history that this node lacks.
func (d *door) checkPayment(p *chain.Payment, head chain.Account, final ledger.Standing, now chain.Time) error {
	exists := head.Nonce != ledger.NoAccount
	if !exists {
		head = chain.Account{}
	}
	anchored := func() chain.Account {
		account, _, _ := d.Store.Final(p.From)
		return account
	}
	next := func() uint64 { return max(head.Nonce, anchored().Nonce) }
	window := uint64(max(nonceWindow, d.Pool.Rules().MaxBatch))
	switch badPayee := checkPayee(p.To); {
	case !exists && final == ledger.NoSender:
		return api.Refuse(api.CodeUnknownSender, "sender %s has no account; an account opens when it is first paid", p.From)
	case badPayee != nil:
		return badPayee
	case p.Kind().NamesOrder():
		return checkOrder(p, head, final, now)
	case final == ledger.Taken && !head.Converted():
		return api.Refuse(api.CodeNonceUsed, "nonce %d is used in anchored state, and the sender's next is %d. "+
			"It was used before this node's history begins, perhaps by this very payment", p.Nonce, next())
	case final == ledger.Taken, final == ledger.Converted && anchored().UsedNonces():
		return errConvertedAfterNonces
	case head.Converted() || final == ledger.Converted:
		return errKeyConverted
	case p.ExpiredAt(now):
		return api.Refuse(api.CodeExpired, "the payment expired at %s, and it is now %d (Unix seconds)", describeExpiry(p), now.Seconds())
	case p.Expiry() > now.Add(chain.MaxExpiry+expirySlack).Seconds():
		return api.Refuse(api.CodeExpiryTooFar, "the payment expires at %s, over an hour ahead: it is now %d (Unix seconds)", describeExpiry(p), now.Seconds())
	// A rollback lowers the sender's next nonce for a while, by at most the payments rolled back.
	case p.Nonce > head.Nonce+window && p.Nonce > next()+window+d.summary().Orphaned:
		return api.Refuse(api.CodeNonceTooFar, "nonce %d is over %d ahead of the sender's next, which is %d", p.Nonce, window, next())
	}
	return nil
}

// describeExpiry names the salt too, since a time in milliseconds reads as a salted one.
func describeExpiry(p *chain.Payment) string {
	if p.Expiry() == p.Expires {
		return fmt.Sprint(p.Expires)
	}
	return fmt.Sprintf("%d, which is %d without the salt in bits 32 to 52", p.Expiry(), p.Expires)
}

// checkOrder is the rest of checkPayment for an order, a void or a stop.
func checkOrder(p *chain.Payment, head chain.Account, final ledger.Standing, now chain.Time) error {
	_, converts := p.Converts()
	switch {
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
