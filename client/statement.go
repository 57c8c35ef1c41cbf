package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A Statement is an account's final payments in a span of time. Opening, plus
// what its lines received, less what they sent and their fees, is Closing.
type Statement struct {
	Opening, Closing uint64
	// Lines are oldest first.
	Lines []Line
}

// A Line is a payment and what it did to the account. One that was dropped moved nothing.
type Line struct {
	Outcome
	Received, Sent, Fee uint64
	// Balance is the account's after the payment.
	Balance uint64
}

var errUnbalanced = errors.New("the node's list of payments does not add up to the account's balance and nonce")

// Statement lists the payments from one time until just before another. It works back from the
// present final balance, and fails rather than leave out a part of the span that no node keeps.
// It also fails if the span has ended but holds a payment that is not anchored yet.
func (c *Client) Statement(ctx context.Context, address chain.Key, from, until chain.Time) (Statement, error) {
	if c.CollectsFees(address) {
		return Statement{}, errors.New("the fee account has no statement, since no node lists the fees that it is paid")
	}
	_, final, err := c.account(ctx, address)
	if err != nil {
		return Statement{}, err
	}
	now := chain.TimeOf(c.now())
	if from > now {
		return Statement{}, fmt.Errorf("the statement would open at %s, which has not come yet", dated(from))
	}
	if until <= now {
		if err := c.checkAllFinal(ctx, address, from, until, final.at.height); err != nil {
			return Statement{}, err
		}
	}
	book := rewind{address: address, fee: c.genesis.Fee, Account: final.figure}
	s := Statement{Closing: book.Balance}
	for q := (Query{Account: address, FinalOnly: true, NewestFirst: true}); ; {
		page, err := c.history(ctx, q, floor{final: final.at.height})
		if err != nil {
			return Statement{}, err
		}
		for _, outcome := range page.Outcomes {
			if outcome.listedAt > final.at.height {
				continue // it became final after the balance was read
			}
			if outcome.Receipt.Time < from {
				return s.openingAt(book.Balance), nil
			}
			line, err := book.undo(outcome)
			if err != nil {
				return Statement{}, err
			}
			if outcome.Receipt.Time < until {
				s.Lines = append(s.Lines, line)
			} else {
				s.Closing = book.Balance
			}
		}
		q.Cursor = page.Next
		if page.More {
			continue
		}
		if err := c.checkNothingOlder(ctx, book.Account, page.FromHeight, from); err != nil {
			return Statement{}, err
		}
		return s.openingAt(book.Balance), nil
	}
}

func (s Statement) openingAt(balance uint64) Statement {
	slices.Reverse(s.Lines)
	s.Opening = balance
	return s
}

// checkAllFinal makes sure that a span holds no payment after the final block, which would be missing from a closed store.
func (c *Client) checkAllFinal(ctx context.Context, address chain.Key, from, until chain.Time, final chain.Height) error {
	page, err := c.History(ctx, Query{Account: address, NewestFirst: true, Until: until, Limit: 1})
	if err != nil {
		return err
	}
	for _, outcome := range slices.Concat(page.Outcomes, page.Reverted) {
		if r := outcome.Receipt; from <= r.Time && r.Time < until && (outcome.listedAt > final || r.Status == chain.StatusReverted) {
			return fmt.Errorf("payment %s is in that span, and was not anchored yet; ask again once it is final", r.ID)
		}
	}
	return nil
}

// checkNothingOlder makes sure that no payment since a time is in the blocks before first.
// before is the account as it stood at that block.
func (c *Client) checkNothingOlder(ctx context.Context, before chain.Account, first chain.Height, since chain.Time) error {
	switch {
	case first <= 1 && before.Nonce != 0:
		return errUnbalanced
	case first <= 1 || before == chain.Account{}:
		return nil
	}
	var block api.Block
	err := c.sweep(ctx, func(node string) error {
		return c.call(ctx, fmt.Sprintf("%s/v1/blocks/%d", node, first), 0, nil, &block)
	})
	if err == nil && block.Time >= since {
		err = fmt.Errorf("the nodes that answered keep no payments from before block %d, of %s; start after that, or name a node that keeps more",
			first, dated(block.Time))
	}
	return err
}

// A rewind takes an account back through its payments, newest first.
type rewind struct {
	address chain.Key
	fee     uint64
	chain.Account
}

func (r *rewind) undo(outcome Outcome) (Line, error) {
	p, line := outcome.Payment, Line{Outcome: outcome, Balance: r.Balance}
	paid := outcome.Receipt.Status.Paid()
	if p.From == r.address {
		if r.Nonce == 0 || p.Nonce != r.Nonce-1 {
			return Line{}, errUnbalanced
		}
		r.Nonce--
		if paid {
			line.Sent, line.Fee = p.Amount, r.fee
		}
	}
	if p.To == r.address && paid {
		line.Received = p.Amount
	}
	if r.Balance < line.Received {
		return Line{}, errUnbalanced
	}
	r.Balance += line.Sent + line.Fee - line.Received
	return line, nil
}
