package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/tx"
)

// A Statement is an account's final payments in a span of time. Opening, plus
// what its lines received and freed, less what they sent and held and their fees, is Closing.
type Statement struct {
	Opening, Closing uint64
	// Lines are oldest first.
	Lines []Line

	// transacts says that the account has sent transactions. Its count then does not show that no row is missing.
	transacts bool
}

// A Line is a payment and what it did to the account. One that was dropped moved nothing.
// A transaction's fee and holds go with its first transfer. If it has none, its posting is the line's Payment.
type Line struct {
	Outcome
	Received, Sent, Fee uint64
	// Held has left the balance for a payroll or a grant, and Freed has come back from one, perhaps to be sent at once.
	Held, Freed uint64
	// Balance is the account's after the payment.
	Balance uint64
}

var errUnbalanced = errors.New("the nodes' list of payments does not add up to the account's balance and nonce")

// Statement lists the payments from one time until just before another. It works back from a proven balance,
// and fails rather than leave out a part of the span that no node keeps. It waits until the anchored
// ledger's time has reached the span's start, and its end if that has passed, since until then a block can still add to it.
func (c *Client) Statement(ctx context.Context, address chain.Key, from, until chain.Time) (Statement, error) {
	// A stale node's proof is sound too, so the witnesses say how new it must be. Asking them also sets the clock.
	_, witnessed, err := c.account(ctx, address)
	if err != nil {
		return Statement{}, fmt.Errorf("too few nodes say how far the statement must reach: %w", err)
	}
	var final anchoredAccount
	err = nodes.Retry(ctx, func() (err error) {
		if final, err = c.anchoredAccount(ctx, address, witnessed.at.Height); err != nil {
			return err
		}
		now, needed := chain.TimeOf(c.nodes.Now()), from
		if until <= now {
			needed = until
		}
		if final.time < needed && from <= now {
			return fmt.Errorf("the ledger is anchored only up to %s, so payments before %s may be in blocks that are not anchored yet; ask again once they are",
				dateText(final.time), dateText(needed))
		}
		return nil
	})
	if err != nil {
		return Statement{}, err
	} else if final.time < from {
		return Statement{}, fmt.Errorf("the statement would open at %s, which has not come yet", dateText(from))
	}
	book, err := c.provenBook(ctx, final.block.Height)
	if err != nil {
		return Statement{}, err
	}
	upToEnd := chain.RuleBook{First: book.First, Amendments: slices.DeleteFunc(slices.Clone(book.Amendments), func(a chain.Amendment) bool { return a.Time >= until })}
	if upToEnd.PaysFeesTo(address, from) {
		return Statement{}, errors.New("an account has no statement for a time in which it collects the chain's fees, since no node lists them")
	}
	counted := chain.Account{Balance: final.Balance, Nonce: final.Sent()}
	g := gathering{
		Client: c, address: address, block: final.block, since: from,
		proved: new(provedRows), rows: map[chain.Hash]Outcome{}, lists: map[string]*list{},
	}
	var laterFees uint64
	if book.PaysFeesTo(address, until) {
		if laterFees, err = g.feesSince(ctx, until, book); err != nil {
			return Statement{}, fmt.Errorf("the account has collected fees since, and only the batches show those: %w", nodes.Plain(err))
		}
	}
	// A claim empties an exit without raising its nonce, and a deposit's source has no account. So either looks new after any payment.
	emptiesUnseen := address.IsSource() || (address.IsExit() && final.exists)
	transacts := func(rows []Outcome) bool {
		return final.NoPlain() || slices.ContainsFunc(rows, func(o Outcome) bool { return o.Payment.Kind() == chain.KindSpare })
	}
	rows, err := g.gather(ctx, func(rows []Outcome) bool {
		r := rewind{address, book, counted, laterFees}
		_, err := r.statement(rows, until)
		return err == nil && r.Account == chain.Account{} && !emptiesUnseen && !transacts(rows)
	})
	if err != nil {
		return Statement{}, err
	}
	r := rewind{address, book, counted, laterFees}
	s, err := r.statement(rows, until)
	if s.transacts = transacts(rows); err == nil && from == 0 && r.Nonce != 0 {
		return Statement{}, errUnbalanced
	}
	return s, err
}

// An anchoredAccount is an account at an anchored block, whose tip has that time.
type anchoredAccount struct {
	chain.Account
	block  chain.Header
	time   chain.Time
	exists bool
}

// anchoredAccount asks each node once. It needs the anchor only for an address with no account, which has no proof to carry the time.
func (c *Client) anchoredAccount(ctx context.Context, address chain.Key, least chain.Height) (anchoredAccount, error) {
	proven, err := c.proveAccount(ctx, address, max(least, c.trust.FloorNow(ctx).Final))
	if !nodes.HasCode(err, api.CodeNoProof) {
		return anchoredAccount{proven.Account, proven.Block, proven.Time, true}, err
	}
	terms, err := c.trust.FreshTerms(ctx, 0)
	if err != nil {
		return anchoredAccount{}, nodes.Plain(err)
	}
	if proven, err = c.proveAccount(ctx, address, terms.Checkpoint.Height); !nodes.HasCode(err, api.CodeNoProof) {
		return anchoredAccount{proven.Account, proven.Block, proven.Time, true}, err
	}
	absent := anchoredAccount{block: terms.Checkpoint}
	if terms.Checkpoint.Height == 0 {
		return absent, nil
	}
	err = c.nodes.Sweep(ctx, func(node string) error {
		tip, err := c.trust.Headers(ctx, node, terms.Checkpoint.Tip, 1)
		if err == nil {
			absent.time = tip[0].Time
		}
		return err
	})
	return absent, err
}

// A rewind takes an account back through its payments, newest first. Its nonce counts those that it has sent, of any kind.
type rewind struct {
	address chain.Key
	book    *chain.RuleBook
	chain.Account
	// laterFees are those that it has collected since the span's end.
	laterFees uint64
}

func (r *rewind) statement(newestFirst []Outcome, until chain.Time) (Statement, error) {
	for ; len(newestFirst) > 0 && newestFirst[0].Receipt.Time >= until; newestFirst = newestFirst[1:] {
		if _, err := r.undo(newestFirst[0]); err != nil {
			return Statement{}, err
		}
	}
	if r.Balance < r.laterFees {
		return Statement{}, errUnbalanced
	}
	r.Balance -= r.laterFees
	s := Statement{Closing: r.Balance, Lines: slices.Grow([]Line(nil), len(newestFirst))}
	for _, outcome := range newestFirst {
		line, err := r.undo(outcome)
		if err != nil {
			return Statement{}, err
		}
		if last := len(s.Lines) - 1; last >= 0 && r.isPostingOf(outcome.Payment, s.Lines[last].Payment) {
			s.Lines[last].Fee, s.Lines[last].Held, s.Lines[last].Freed = line.Fee, line.Held, line.Freed
		} else {
			s.Lines = append(s.Lines, line)
		}
	}
	slices.Reverse(s.Lines)
	s.Opening = r.Balance
	return s, nil
}

func (r *rewind) isPostingOf(entry, transfer *chain.Payment) bool {
	posting, isPosting := tx.ReadPosting(entry)
	paid, isTransfer := tx.ReadTransfer(transfer)
	return isPosting && isTransfer && paid.Payer == r.address && paid.Transaction == posting.Transaction
}

func (r *rewind) undo(outcome Outcome) (Line, error) {
	p, line := outcome.Payment, Line{Outcome: outcome, Balance: r.Balance}
	if posting, isPosting := tx.ReadPosting(p); isPosting {
		if r.Nonce < uint64(posting.Counted) || r.Balance+posting.Fee < posting.Freed {
			return Line{}, errUnbalanced
		}
		line.Fee, line.Held, line.Freed = posting.Fee, posting.Held, posting.Freed
		r.Nonce, r.Balance = r.Nonce-uint64(posting.Counted), r.Balance+posting.Fee+posting.Held-posting.Freed
		return line, nil
	}
	paid := outcome.Receipt.Status.Paid()
	if p.From == r.address && !p.Kind().Moves() {
		if r.Nonce == 0 || (p.Kind() == chain.KindNonce && p.Nonce != r.Nonce-1) {
			return Line{}, errUnbalanced
		}
		r.Nonce--
	}
	if p.From == r.address && paid && !p.From.IsSource() { // a source is only a name
		line.Sent, line.Fee = p.Amount, outcome.feeBy(r.book)
	}
	if p.To == r.address && paid && p.Kind().Credits() {
		line.Received = p.Amount
	}
	if r.Balance < line.Received {
		return Line{}, errUnbalanced
	}
	r.Balance += line.Sent + line.Fee - line.Received
	return line, nil
}
