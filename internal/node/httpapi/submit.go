package httpapi

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// maxBody holds a full array even if it is indented.
	maxBody = 1 << 20
	// nonceWindow is how far past its sender's next nonce a payment may be.
	nonceWindow = 1 << 16
	// expirySlack allows for a wallet's clock, and leaves the rest of the ledger's allowance to a proposer's.
	expirySlack = ledger.ExpirySkew / 2
)

func (s *server) postPayments(c *call) error {
	if s.Pool.Full() {
		return c.client.Refuse("payments waiting", "too many payments are waiting at this node")
	}
	upload := s.uploads.Meter(c.client, http.MaxBytesReader(c.w, c.r.Body, maxBody))
	defer upload.Release()
	body, err := readBody(upload)
	if err != nil {
		return err
	}
	var texts [][]byte
	var isArray bool
	var outcomes []api.Outcome
	err = c.work(func() (err error) {
		if texts, isArray, err = splitPayments(body); err == nil {
			outcomes = s.submit(texts)
		}
		return err
	})
	if err == nil {
		err = s.retryUnknownSenders(c, texts, outcomes)
	}
	if err != nil {
		return err
	}
	answer, err := encodeOutcomes(outcomes, isArray)
	if err != nil {
		return err
	}
	return c.send(jsonType, append(answer, '\n'))
}

func readBody(from io.Reader) ([]byte, error) {
	body, err := io.ReadAll(from)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, api.Refuse(api.CodeTooLarge, "the body is over %d bytes; send at most %d payments at a time", maxBody, api.MaxPayments)
	}
	if _, refused := errors.AsType[*api.Error](err); err != nil && !refused {
		return nil, api.Refuse(api.CodeBadRequest, "the body was cut short, or took over %s to arrive", readTimeout)
	}
	return body, err
}

// splitPayments returns the JSON text of each payment in a body.
func splitPayments(body []byte) (texts [][]byte, isArray bool, err error) {
	body = intake.TrimJSON(body)
	if !json.Valid(body) {
		return nil, false, api.Refuse(api.CodeMalformedPayment, "the body must be a payment or an array of them, as JSON in UTF-8: %v",
			json.Unmarshal(body, new(json.RawMessage)))
	}
	if body[0] != '[' {
		return [][]byte{body}, false, nil
	}
	if texts = chain.SplitJSONArray(body, api.MaxPayments+1); len(texts) > api.MaxPayments {
		return nil, true, api.Refuse(api.CodeTooLarge, "an array may hold at most %d payments", api.MaxPayments)
	}
	return texts, true, nil
}

func encodeOutcomes(outcomes []api.Outcome, isArray bool) ([]byte, error) {
	accepted := func(o api.Outcome) bool { return o.Error == nil || !o.Error.Temporary() }
	switch {
	case !isArray && outcomes[0].Error != nil, len(outcomes) > 0 && !slices.ContainsFunc(outcomes, accepted):
		return nil, outcomes[0].Error
	case !isArray:
		return outcomes[0].AppendJSON(nil), nil
	}
	answer := append(make([]byte, 0, 96*len(outcomes)+3), '[')
	for i := range outcomes {
		if i > 0 {
			answer = append(answer, ',')
		}
		answer = outcomes[i].AppendJSON(answer)
	}
	return append(answer, ']'), nil
}

// submit parses payments, checks their signatures together, and admits each in turn.
func (s *server) submit(texts [][]byte) []api.Outcome {
	outcomes, payments := make([]api.Outcome, len(texts)), make([]chain.Payment, len(texts))
	claims, parsed := make([]chain.Claim, 0, len(texts)), make([]int, 0, len(texts))
	now, submitted := s.Now(), false
	for i, text := range texts {
		if err := payments[i].UnmarshalJSON(text); err != nil {
			outcomes[i].Error = api.Refuse(api.CodeMalformedPayment, "%v", err)
			continue
		}
		claim := payments[i].Claim(s.chainID)
		if err := s.Pool.Backlogged(now, &payments[i], claim.Digest); err != nil {
			outcomes[i].Error = s.explain(err, "/v1/payments")
			continue
		}
		claims, parsed = append(claims, claim), append(parsed, i)
	}
	for _, forged := range s.Verifier.Forged(claims) {
		outcomes[parsed[forged]].Error = api.Refuse(api.CodeBadSignature,
			"the signature is not the sender's over the payment's ID, which is %s on chain %s", claims[forged].Digest, s.chainID)
	}
	for n, i := range parsed {
		if outcomes[i].Error != nil {
			continue
		}
		p := &payments[i]
		receipt, err := s.admit(p, claims[n].Digest, func() error {
			if err := s.checkPayment(p, now); err != nil {
				return err
			}
			submitted = true
			return s.Pool.Submit(now, p)
		})
		if outcomes[i].Receipt = receipt; err != nil {
			outcomes[i].Error = s.explain(about("payment", claims[n].Digest, err), "/v1/payments")
		}
	}
	if submitted {
		s.Wake()
	}
	return outcomes
}

// checkPayment refuses a new payment that could not enter a batch soon. A refusal
// is not a drop: the payment may have paid in history that this node lacks.
func (s *server) checkPayment(p *chain.Payment, now chain.Time) error {
	head, exists, _ := s.Books.Head(p.From)
	final, existsFinal, _ := s.Books.Final(p.From)
	next := max(head.Nonce, final.Nonce)
	switch {
	case !exists && !existsFinal:
		return api.Refuse(api.CodeUnknownSender, "sender %s has no account; an account opens when it is first paid", p.From)
	case p.To.Forgeable():
		return api.Refuse(api.CodeBadPayee, "payee %s is zero or another key of small order, so anyone could spend what it is paid", p.To)
	case p.Nonce < final.Nonce:
		return api.Refuse(api.CodeNonceUsed, "nonce %d is used in anchored state, and the sender's next is %d. "+
			"It was used before this node's history begins, perhaps by this very payment", p.Nonce, next)
	case p.ExpiredAt(now):
		return api.Refuse(api.CodeExpired, "the payment expired at %d, and it is now %d (Unix seconds)", p.Expires, now.Seconds())
	case p.Expires > now.Add(chain.MaxExpiry+expirySlack).Seconds():
		return api.Refuse(api.CodeExpiryTooFar, "expires is %d, over an hour ahead: it is now %d (Unix seconds)", p.Expires, now.Seconds())
	// A rollback lowers the sender's next nonce for a while, by at most the payments rolled back.
	case p.Nonce > next+nonceWindow+s.summary().Orphaned:
		return api.Refuse(api.CodeNonceTooFar, "nonce %d is over %d ahead of the sender's next, which is %d", p.Nonce, nonceWindow, next)
	}
	return nil
}
