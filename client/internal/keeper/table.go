package keeper

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

func (k *Keeper) readTable(ctx context.Context, node string, keys chain.OrderRange, since uint64) (book.Sight, error) {
	t := tableReading{Keeper: k, node: node, since: since, began: time.Now(), take: func(records []book.Record) error {
		return k.Save(ctx, func(b *book.Book) { b.AddRecords(records) })
	}}
	return t.read(ctx, keys)
}

// These ask one node about a payer's orders, and check what it says. They keep nothing.

// mostParts bounds the proofs that one range is split into. A full table of one payer's needs about half as many.
const mostParts = 1024

// errForgotten means that a node's table of orders does not reach back far enough.
var errForgotten = errors.New("its ledger no longer remembers the orders of that time")

func KeyText(key chain.OrderKey) string { return fmt.Sprintf("%d-%d", key.Series, key.Number) }

// A tableReading gathers all of a payer's anchored records in a range from a second on, with the conversion.
type tableReading struct {
	*Keeper
	node  string
	since uint64
	// take is given the records of each part.
	take  func([]book.Record) error
	parts int
	began time.Time
}

// read returns the sight of the oldest part.
func (t *tableReading) read(ctx context.Context, keys chain.OrderRange) (book.Sight, error) {
	s, err := t.readPart(ctx, keys)
	if !nodes.HasCode(err, api.CodeTooLarge) && !errors.Is(err, nodes.ErrLongAnswer) {
		return s, err
	} else if keys.First == keys.Last || t.parts > mostParts {
		return s, nodes.Plain(err)
	} else if t.overstays(ctx) {
		return s, errors.New("it is slow to prove the payer's orders, in ever smaller parts")
	}
	low, high := halves(keys)
	if s, err = t.read(ctx, low); err != nil {
		return s, err
	}
	other, err := t.read(ctx, high)
	if other.Seq < s.Seq {
		s = other
	}
	return s, err
}

// overstays lets the other nodes have their turn, since nothing proves that a range is too large. If they do no better, a node may take its time.
func (t *tableReading) overstays(ctx context.Context) bool {
	if time.Since(t.began) < t.nodes.LongestStay(ctx)/2 {
		return false
	}
	_, again := t.overstayed.LoadOrStore(t.node, true)
	return !again
}

func halves(keys chain.OrderRange) (low, high chain.OrderRange) {
	first, last := keys.First, keys.Last
	end := chain.OrderKey{Series: first.Series, Number: (first.Number + last.Number) / 2}
	next := chain.OrderKey{Series: first.Series, Number: end.Number + 1}
	if first.Series < last.Series {
		end = chain.OrderKey{Series: (first.Series + last.Series) / 2, Number: chain.AllOrders.Last.Number}
		next = chain.OrderKey{Series: end.Series + 1}
	}
	return chain.OrderRange{First: first, Last: end}, chain.OrderRange{First: next, Last: last}
}

func (t *tableReading) readPart(ctx context.Context, keys chain.OrderRange) (book.Sight, error) {
	t.parts++
	var list struct{ Table *receiptproof.Orders }
	url := fmt.Sprintf("%s/v1/accounts/%s/orders?since=%d&first=%s&last=%s", t.node, t.payer, t.since, KeyText(keys.First), KeyText(keys.Last))
	_, err := t.nodes.AskOnce(ctx, url+"&records=false", 0, nil, &list)
	if nodes.HasCode(err, api.CodeBadRequest) { // a node of an earlier release always lists them
		_, err = t.nodes.AskOnce(ctx, url, 0, nil, &list)
	}
	switch {
	case nodes.HasCode(err, api.CodeGone):
		return book.Sight{}, errForgotten
	case nodes.HasCode(err, api.CodeTooLarge) || errors.Is(err, nodes.ErrLongAnswer):
		return book.Sight{}, err
	case err != nil:
		return book.Sight{}, nodes.Plain(err)
	case list.Table == nil:
		return book.Sight{}, errors.New("its list of orders has no proof")
	}
	var view *chain.OrderView
	var block chain.Header
	err = t.trust.CheckAnchored(ctx, list.Table.Anchored, func(checker receiptproof.Checker) (err error) {
		view, block, err = checker.VerifyOrders(list.Table, t.payer)
		return err
	})
	if err != nil {
		return book.Sight{}, fmt.Errorf("its proof does not hold: %w", err)
	}
	var records []book.Record
	for _, keys := range []chain.OrderRange{{First: chain.ConversionKey, Last: chain.ConversionKey}, keys} {
		found, err := view.Records(keys, t.since)
		if err != nil {
			return book.Sight{}, fmt.Errorf("its proof does not hold: %w", err)
		}
		for _, r := range found {
			records = append(records, book.Record{OrderRecord: r, Seq: block.Tip.Seq})
		}
	}
	t.trust.NoteProven(&block, true)
	return book.Sight{Second: view.Second, Seq: block.Tip.Seq, Account: view.Account, Floor: view.Floor}, t.take(records)
}

// SeeAccount proves only the account.
func (k *Keeper) SeeAccount(ctx context.Context, node string) (book.Sight, error) {
	var p receiptproof.Balance
	if err := k.nodes.Call(ctx, node+"/v1/accounts/"+k.payer.String()+"/proof", 0, nil, &p); err != nil {
		return book.Sight{}, nodes.Plain(err)
	}
	account, block, err := k.trust.VerifyBalance(ctx, &p, k.payer)
	if err != nil {
		return book.Sight{}, fmt.Errorf("its proof does not hold: %w", err)
	}
	return book.Sight{Second: p.Batch.Time.Seconds(), Seq: block.Tip.Seq, Account: account}, nil
}
