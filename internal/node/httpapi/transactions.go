package httpapi

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
)

// postTransactions is postPayments for their handles.
func (d *door) postTransactions(c *call) error {
	if !d.Store.TakesTransactions() {
		return api.Refuse(api.CodeNotSwitchedOn, "this chain takes transactions only once protocol %d is switched on", release.Transactions)
	}
	return d.postAll(c, bodyForm{"transaction", api.TransactionsType, d.parseTransactions, d.parseTransaction})
}

func (d *door) parseTransactions(body []byte) (*post, error) {
	var all [][]byte
	for len(body) > 0 {
		if len(body) < 4 || int(binary.BigEndian.Uint32(body)) > len(body)-4 {
			return nil, api.Refuse(api.CodeMalformedPayment, "a binary body has each transaction after its length in four bytes, but ends within transaction %d", len(all))
		}
		if len(all) == api.MaxBulkPayments {
			return nil, api.Refuse(api.CodeTooLarge, "a binary body may hold at most %d transactions", api.MaxBulkPayments)
		}
		end := 4 + int(binary.BigEndian.Uint32(body))
		all, body = append(all, bytes.Clone(body[4:end])), body[end:] // or each would keep the whole body
	}
	p := newPost(len(all), answerBulk)
	tx.DecodeAll(d.chainID, all, func(i int, t *tx.Signed, err error) {
		if p.outcomes[i].Error = malformed(err); err == nil {
			p.payments[i] = t.Handle()
		}
	})
	return p, nil
}

func (d *door) parseTransaction(handle *chain.Payment, text []byte) error {
	if !bytes.HasPrefix(text, []byte("{")) {
		return errors.New(`a transaction must be a JSON object, with its bytes in hex as "transaction"`)
	}
	var posted api.Transaction
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&posted)
	if _, wrongType := errors.AsType[*json.UnmarshalTypeError](err); wrongType {
		return errors.New(`"transaction" must be a string of hex digits`)
	} else if err != nil {
		return err
	}
	if posted.Bytes == nil {
		return errors.New(`"transaction" is missing`)
	}
	t, err := tx.Decode(d.chainID, posted.Bytes)
	if err == nil {
		*handle = t.Handle()
	}
	return err
}

// checkTransaction is checkPayment for a handle. One that only an unanchored block keeps out is taken, since a reset may let it in.
func (d *door) checkTransaction(p *chain.Payment, head, final ledger.Standing, now chain.Time) error {
	t := tx.Of(p)
	for _, transfer := range t.Transfers() {
		if err := checkPayee(transfer.To); err != nil {
			return err
		}
	}
	switch {
	case t.Envelope().SplitsPull() && d.Store.IsStrict():
		return refusedBy(api.CodeRefused, tx.RefusedScope, "a grant that names its payee signs only orders of one step, so %s")
	case final.Closed():
		return refusedBy(api.CodeOrderClosed, d.Store.JudgeFinal(t), "the transaction can enter no more, since %s. It may have entered before this node's history begins")
	case p.ExpiredAt(now):
		return api.Refuse(api.CodeExpired, "the transaction expired at %d, and it is now %d (Unix seconds); sign it again from a proof that its order is still open", t.Expiry(), now.Seconds())
	case p.Since() > now.Add(expirySlack).Seconds():
		return api.Refuse(api.CodeDatedAhead, "the transaction may enter from %d, and it is only %d (Unix seconds)", p.Since(), now.Seconds())
	case head == ledger.Ready || head.Closed():
		return nil
	}
	switch refusal := d.Store.JudgeHead(t); {
	case refusal == "" || refusal.Closed(): // a block has just come
		return nil
	case refusal == tx.RefusedNoPayer:
		return refusedBy(api.CodeUnknownSender, refusal, "%s; an account opens when it is first paid")
	default:
		return refusedBy(api.CodeRefused, refusal, "the ledger does not take the transaction now, since %s")
	}
}

func refusedBy(code api.Code, refusal tx.Refusal, format string) *api.Error {
	err := api.Refuse(code, format, refusal.Error())
	err.Refusal = refusal
	return err
}

// asEntry returns a handle's lead, which is what clients know a transaction's ID by, and any other payment as it is.
func asEntry(p chain.Payment) chain.Payment {
	if p.Attached != nil {
		return tx.Of(&p).Lead()
	}
	return p
}

// getTransactionProof is getProof, with the bytes that the proven ID stands for.
func (pr *prover) getTransactionProof(c *call) error {
	return pr.sendProof(c, func(id chain.Hash, p *receiptproof.Proof) (any, error) {
		if !p.Payment.IsLead() {
			return nil, api.Refuse(api.CodeNotFound, "%s is no transaction; ask /v1/payments/%[1]s", id)
		}
		return pr.withBytes(id, p)
	})
}

// withBytes adds a transaction's bytes to the proof of its lead.
func (pr *prover) withBytes(id chain.Hash, p *receiptproof.Proof) (*receiptproof.Transaction, error) {
	bytes, err := pr.transactionBytes(id, p.Batches[0].ID(), p.Inclusion.Index)
	return &receiptproof.Transaction{Proof: *p, Bytes: bytes}, err
}

func (rd *reader) getPostings(c *call) error {
	q, period, err := rd.pageAsked(c)
	if err != nil {
		return err
	}
	q.Account, q.SentOnly = history.PostingsOf(q.Account), true
	return rd.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			page, err := rd.past.PaymentsIn(period, q)
			c.seen.FirstHeight = max(c.seen.FirstHeight, page.FromHeight)
			return api.Postings{
				Postings: postingsIn(page.Payments), Next: page.Next, More: page.More, FromHeight: page.FromHeight,
				Reverted: postingsIn(page.Reverted), RevertedMore: page.RevertedMore,
			}, err
		})
	})
}

func postingsIn(rows []api.AccountPayment) []api.AccountPosting {
	postings := make([]api.AccountPosting, 0, len(rows))
	for i := range rows {
		if posting, ok := tx.ReadPosting(&rows[i].Payment); ok {
			postings = append(postings, api.AccountPosting{Entry: rows[i].Payment, Posting: posting, Receipt: rows[i].Receipt})
		}
	}
	return postings
}

// checkNoPostings refuses a page by which a caller that knows no postings would work balances back wrongly from the present one.
func (rd *reader) checkNoPostings(period archive.Period, q history.Query, page *api.AccountHistory) error {
	if !q.NewestFirst || q.SentOnly || !rd.Store.TakesTransactions() {
		return nil
	}
	const advice = ", so this program could work out wrong balances; upgrade it, or ask with version=%d and read /v1/accounts/%s/postings too"
	account := q.Account
	if slices.ContainsFunc(page.Payments, func(row api.AccountPayment) bool {
		return row.Payment.Kind() == chain.KindForced && row.Payment.From == account && row.Receipt.Status != chain.StatusDropped
	}) {
		return api.Refuse(api.CodeVersionNeeded, "a forced withdrawal has taken a fee from this account, which this list does not show"+advice, api.PostingsVersion, account)
	}
	if rows := page.Payments; page.More && len(rows) > 0 {
		period.Since = max(period.Since, rows[len(rows)-1].Receipt.Time)
	}
	q.Account, q.SentOnly, q.Limit = history.PostingsOf(account), true, 1
	if passed, err := rd.past.PaymentsIn(period, q); err != nil {
		return err
	} else if len(passed.Payments) > 0 {
		return api.Refuse(api.CodeVersionNeeded, "a transaction has taken a fee or a hold from this account, which this list does not show"+advice, api.PostingsVersion, account)
	}
	if !rd.everCollects(account) {
		return nil
	} else if rd.Store.HeadBook().Supply.Movements > 1 { // after the opening, any may be a forced withdrawal, which no index lists for this account
		return api.Refuse(api.CodeVersionNeeded, "this account is paid the chain's fees, and a forced withdrawal's is in no list"+advice, api.PostingsVersion, account)
	}
	q.Account, q.Cursor, period.Until = history.AnyTransaction, "", 0
	passed, err := rd.past.PaymentsIn(period, q)
	if err == nil && len(passed.Payments) > 0 {
		return api.Refuse(api.CodeVersionNeeded, "this account is paid the chain's fees, and a transaction's is not one for each entry"+advice, api.PostingsVersion, account)
	}
	return err
}

func (rd *reader) everCollects(account chain.Key) bool {
	book := rd.Store.HeadBook()
	return book.First.PaysFeesTo(account) || slices.ContainsFunc(book.Amendments, func(a chain.Amendment) bool { return a.Change.Rules.PaysFeesTo(account) })
}
