package check

import (
	"context"
	"fmt"
	"net/url"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
)

// statementsAsked bounds the jobs' payers that each node is asked about. The first have the most jobs.
const statementsAsked = 8

// payersOf lists the jobs' payers that began with nothing.
func payersOf(r *load.Record) (payers []chain.Key) {
	for _, job := range r.Jobs {
		if job.Kind != load.Funding && len(payers) < statementsAsked && !slices.Contains(payers, job.Payer) {
			payers = append(payers, job.Payer)
		}
	}
	return payers
}

// A statement is what a node's lists add up to, for an account that began with nothing.
type statement struct {
	node    string
	address chain.Key
	final   api.AccountState
	// balance and held come from the lists alone.
	balance, held uint64
}

// askStatement returns nil if the node lacks some of the history.
func (a *answers) askStatement(ctx context.Context, client *load.Client, node string, address chain.Key) *statement {
	account, err := client.Account(ctx, node, address)
	if !a.answered(err) {
		return nil
	}
	s := &statement{node: node, address: address, final: account.Final}
	path := func(list, cursor string) string {
		return fmt.Sprintf("/v1/accounts/%s/%s?status=final&limit=1000&cursor=%s", address, list, url.QueryEscape(cursor))
	}
	for page := (api.AccountHistory{More: true, Next: api.StartCursor}); page.More; {
		page, err = load.Get[api.AccountHistory](ctx, client, node, fmt.Sprint(path("payments", page.Next), "&version=", api.PostingsVersion))
		if !a.answered(err) || page.FromHeight > 1 {
			return nil
		}
		for _, row := range page.Payments {
			s.addPayment(&row)
		}
	}
	for page := (api.Postings{More: true, Next: api.StartCursor}); page.More; {
		page, err = load.Get[api.Postings](ctx, client, node, path("postings", page.Next))
		if !a.answered(err) || page.FromHeight > 1 {
			return nil
		}
		for _, row := range page.Postings {
			if p := row.Posting; row.Receipt.Height <= s.final.Height {
				s.balance, s.held = s.balance+p.Freed-p.Held-p.Fee, s.held+p.Held-p.Freed
			}
		}
	}
	return s
}

func (s *statement) addPayment(row *api.AccountPayment) {
	if row.Receipt.Height > s.final.Height {
		return
	}
	if row.Payment.To == s.address {
		s.balance += row.Payment.Amount
	}
	if row.Payment.From == s.address {
		s.balance -= row.Payment.Amount + row.Receipt.Fee
	}
}

// compareStatements takes those that speak of the block which the model has just finished.
func (s *inspector) compareStatements(statements []*statement) {
	if len(statements) == 0 {
		return
	}
	reserved := s.model.Reserved()
	for _, got := range statements {
		s.Coverage.Statements++
		node := load.WithoutKey(got.node)
		if want, _ := s.model.account(got.address, false); want != got.final.Account {
			s.add(Ledger, "%s has %s at %+v as of block %d; the model has %+v", node, got.address, got.final.Account, got.final.Height, want)
		}
		if got.balance != got.final.Balance || got.held != reserved[got.address] {
			s.add(Ledger, "the transfers and postings that %s lists for %s leave %d and holds of %d, where it has %d and holds of %d",
				node, got.address, got.balance, got.held, got.final.Balance, reserved[got.address])
		}
	}
}
