package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
)

const (
	// nonceWindow is how far past its sender's next nonce a payment may be, unless a batch holds more than that.
	nonceWindow = 1 << 16
	// expirySlack allows for a wallet's clock, and leaves the rest of the ledger's allowance to a proposer's.
	expirySlack = ledger.ExpirySkew / 2
)

func (s *server) postPayments(c *call) error {
	wish, err := c.wish()
	if err != nil {
		return err
	}
	p, err := s.takePost(c, func(p *post) error {
		if wish.status != "" && !p.single {
			return api.Refuse(api.CodeBadRequest, "only a post of one payment, as a JSON object, can wait for its receipt")
		}
		return nil
	})
	if err != nil {
		return err
	}
	lasting := func(o api.Outcome) bool { return o.Error == nil || !o.Error.Temporary() }
	if len(p.outcomes) > 0 && !slices.ContainsFunc(p.outcomes, lasting) {
		return p.outcomes[0].Error
	}
	if wish.status != "" && p.outcomes[0].Error == nil && !p.outcomes[0].Status.Settled() {
		c.lane = s.lookups
		return s.sendReceipt(c, p.outcomes[0].ID, wish)
	}
	if p.refusal != nil {
		return p.refusal
	}
	return c.send(jsonType, append(p.encoded, '\n'))
}

// takePost reads a body, and works out and encodes the outcome of each payment in it. Even a small body may hold a
// thousand elements, so none is parsed without a worker.
func (s *server) takePost(c *call, suits func(*post) error) (*post, error) {
	upload := s.uploads.Meter(c.client, http.MaxBytesReader(c.w, c.r.Body, maxBody))
	defer upload.Release()
	body, err := readBody(upload, c.r.ContentLength)
	if err != nil {
		return nil, err
	}
	var p *post
	var waitForParty func() error
	err = c.work(func() (err error) {
		p, err = parseBody(c.r.Header.Get("Content-Type"), body)
		if err == nil {
			err = suits(p)
		}
		switch {
		case err != nil:
		case len(p.payments) > 0 && len(p.payments) < smallPost && !slices.ContainsFunc(p.payments, s.mayHaveEntered):
			waitForParty = s.company.join(p.payments, p.outcomes)
		default:
			s.submit(p.payments, p.outcomes)
			p.encode()
		}
		return err
	})
	if waitForParty != nil {
		err = waitForParty()
		p.encode()
	}
	if err != nil || !slices.ContainsFunc(p.outcomes, isUnknownSender) {
		return p, err
	}
	if err := s.retryUnknownSenders(c, p.payments, p.outcomes); err != nil {
		return nil, err
	}
	return p, c.work(func() error { p.encode(); return nil })
}

// mayHaveEntered marks a payment that takes a search of history, and so must wait for its own source's turn.
func (s *server) mayHaveEntered(p chain.Payment) bool {
	if p.Kind() != chain.KindNonce {
		return s.headStanding(new(p)).Closed()
	}
	sender, _, _ := s.Store.Head(p.From)
	return p.Nonce < sender.Nonce
}

// submit works out the outcome of each payment that is not refused already. It checks their signatures together, and admits each in turn.
func (s *server) submit(payments []chain.Payment, outcomes []api.Outcome) {
	lot := ledger.NewLot(s.chainID, payments, nil)
	places, unchecked := make([]int, 0, len(payments)), make([]int, 0, len(payments))
	now, submitted := s.Now(), false
	refuse := func(i int, id chain.Hash, err error) {
		if full, ok := errors.AsType[*pool.Refusal](err); ok {
			outcomes[i].Error = overloaded(full, payments[i].Kind())
		} else {
			outcomes[i].Error = s.explain(about("payment", id, err), "/v1/payments")
		}
	}
	for i := range payments {
		if outcomes[i].Error == nil {
			outcomes[i].Error = checkForm(&payments[i])
		}
		if outcomes[i].Error != nil {
			continue
		}
		checked, err := s.Pool.Screen(now, &payments[i], lot.IDs[i])
		if err != nil {
			refuse(i, lot.IDs[i], err)
			continue
		}
		places = append(places, i)
		if !checked {
			unchecked = append(unchecked, i)
		}
	}
	var signatures ledger.Signatures
	signatures.AddSome(lot, unchecked)
	for _, forged := range signatures.Forged(s.Verifier) {
		i := unchecked[forged.Index]
		outcomes[i].Error = api.Refuse(api.CodeBadSignature,
			"the signature is not the sender's over the payment's ID, which is %s on chain %s", lot.IDs[i], s.chainID)
	}
	// Reading the senders together overlaps the cache misses that each check below would wait for in turn.
	// A party's were just read, and this would grow the stack of a call that may go on to wait.
	if len(places) >= fullParty+smallPost {
		s.Store.HeadAccounts(len(places), func(n int) *chain.Key { return &payments[places[n]].From })
	}
	for _, i := range places {
		if outcomes[i].Error != nil {
			continue
		}
		p := &payments[i]
		receipt, err := s.admit(p, lot.IDs[i], func() error {
			if err := s.checkPayment(p, s.Pool.BatchTime(now)); err != nil {
				return err
			}
			submitted = true
			return s.Pool.Submit(now, p, lot.IDs[i])
		})
		outcomes[i].Receipt = receipt
		if err != nil {
			refuse(i, lot.IDs[i], err)
		}
	}
	if submitted {
		s.Wake()
	}
	s.settleFromArchive(payments, lot.IDs, outcomes)
}

// overloaded formats nothing, since a node may refuse most of what it is sent.
func overloaded(full *pool.Refusal, kind chain.PaymentKind) *api.Error {
	refusal := &api.Error{Code: api.CodeOverloaded, Message: pool.ErrFull.Error(), RetryAfterMS: full.RetryAfter.Milliseconds()}
	if kind == chain.KindNonce {
		refusal.SendFirst = &full.SendFirst
	}
	return refusal
}

// checkPayment refuses a new payment that could not enter a batch soon. A refusal
// is not a drop: the payment may have paid in history that this node lacks.
func (s *server) checkPayment(p *chain.Payment, now chain.Time) error {
	head, exists, _ := s.Store.Head(p.From)
	final, existsFinal, _ := s.Store.Final(p.From)
	next, window := max(head.Nonce, final.Nonce), uint64(max(nonceWindow, s.Pool.Rules().MaxBatch))
	switch {
	case !exists && !existsFinal:
		return api.Refuse(api.CodeUnknownSender, "sender %s has no account; an account opens when it is first paid", p.From)
	case p.To.Forgeable():
		return api.Refuse(api.CodeBadPayee, "payee %s is zero or another key of small order, so anyone could spend what it is paid", p.To)
	case p.Kind().NamesOrder():
		return s.checkOrder(p, head, now)
	case head.Converted() || final.Converted():
		return errKeyConverted
	case p.Nonce < final.Nonce:
		return api.Refuse(api.CodeNonceUsed, "nonce %d is used in anchored state, and the sender's next is %d. "+
			"It was used before this node's history begins, perhaps by this very payment", p.Nonce, next)
	case p.ExpiredAt(now):
		return api.Refuse(api.CodeExpired, "the payment expired at %s, and it is now %d (Unix seconds)", describeExpiry(p), now.Seconds())
	case p.Expiry() > now.Add(chain.MaxExpiry+expirySlack).Seconds():
		return api.Refuse(api.CodeExpiryTooFar, "the payment expires at %s, over an hour ahead: it is now %d (Unix seconds)", describeExpiry(p), now.Seconds())
	// A rollback lowers the sender's next nonce for a while, by at most the payments rolled back.
	case p.Nonce > next+window && p.Nonce > next+window+s.summary().Orphaned:
		return api.Refuse(api.CodeNonceTooFar, "nonce %d is over %d ahead of the sender's next, which is %d", p.Nonce, window, next)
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
