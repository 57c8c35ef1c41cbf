package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// A keeper fills a book with what nodes and the anchor prove. It signs nothing, and sends nothing.
type keeper struct {
	client *Client
	payer  chain.Key
	shelf  *shelf
}

// errUnseen is ErrHeld for nonce payments that no node shows.
var errUnseen = fmt.Errorf("%w: the book lacks some of the payments of that time, and the nodes have pruned them", ErrHeld)

var errEndless = errors.New("its list of the key's payments does not end")

// save is for a step, which can't go on without its book.
func (k *keeper) save(ctx context.Context, f func(*book)) error {
	return halt(k.shelf.lastUse(ctx, f))
}

// see gives the book every record for some keys from a second on. From 0, or from before the ledger's memory, that takes the whole register.
func (k *keeper) see(ctx context.Context, node string, keys chain.OrderRange, since uint64) (sight, error) {
	if since != 0 {
		if s, err := k.readTable(ctx, node, keys, since); !errors.Is(err, errForgotten) {
			return s, err
		}
	}
	return k.catchUp(ctx, node)
}

// seePayroll is see for all the rounds of a payroll.
func (k *keeper) seePayroll(ctx context.Context, node, name string, placed, since uint64) (oldest sight, err error) {
	for round, stopped := 0, true; stopped && err == nil; round++ {
		stop := series(k.payer, name, placed, round).Key().Stop()
		s, err := k.see(ctx, node, stop.SeriesRanges()[1], since)
		if err != nil {
			return s, err
		}
		byRegister, waived := s.byRegister || oldest.byRegister, max(s.waived, oldest.waived)
		if round == 0 || s.seq < oldest.seq {
			oldest = s
		}
		oldest.byRegister, oldest.waived = byRegister, waived
		if err := k.save(ctx, func(b *book) { _, stopped = b.first(stop, placed) }); err != nil {
			return s, err
		}
	}
	return oldest, k.learnTerms(ctx, name, placed)
}

func (k *keeper) readTable(ctx context.Context, node string, keys chain.OrderRange, since uint64) (sight, error) {
	t := tableReading{Client: k.client, node: node, payer: k.payer, since: since, take: func(records []record) error {
		return k.save(ctx, func(b *book) { b.addRecords(records) })
	}}
	return t.read(ctx, keys)
}

// catchUp gives the register all of the key's records: from the ledger's table if that reaches back to its horizon, or else by their count.
func (k *keeper) catchUp(ctx context.Context, node string) (sight, error) {
	from, err := k.passPayrolls(ctx, node)
	if err != nil {
		return sight{}, err
	}
	s, err := k.readTable(ctx, node, chain.AllOrders, from.Through)
	if errors.Is(err, errForgotten) {
		s, err = k.recount(ctx, node, from.Through)
	}
	if err != nil {
		return s, err
	}
	if from.Waived != 0 {
		if err := k.endWaiver(ctx, node, s); err != nil {
			return s, err
		}
	}
	whole := false
	err = k.save(ctx, func(b *book) {
		// The book may have been swapped for an older copy meanwhile.
		if whole = b.Through >= from.Through; whole && s.second > b.Through {
			b.write(page{horizon: b.reaching(s.second)})
		}
		s.byRegister, s.waived = true, b.Waived
	})
	if err == nil && !whole {
		err = errors.New("the wallet's book was replaced while it was being filled")
	}
	return s, err
}

// passPayrolls returns the book's horizon. If a large payroll lies beyond that, it first tries to move it on by
// the count alone, as recount does, which spares reading all of the payroll's records again.
func (k *keeper) passPayrolls(ctx context.Context, node string) (h horizon, err error) {
	var beyond uint64
	err = k.save(ctx, func(b *book) { h, beyond = b.horizon, b.reaching(math.MaxUint64).Counted-b.Counted })
	if err != nil || beyond < spareEntries {
		return h, err
	}
	s, err := k.client.accountSight(ctx, node, k.payer)
	if err != nil {
		return h, err
	}
	err = k.save(ctx, func(b *book) {
		knowsConversion := !s.account.UsedNonces() || (b.nonces != nil && b.of(chain.ConversionKey) != nil)
		if knowsConversion && b.Waived == 0 && s.second > b.Through && b.uncounted(s.account)+b.count(s) == s.account.Sent() {
			b.write(page{horizon: b.reaching(s.second)})
		}
		h = b.horizon
	})
	return h, err
}

// endWaiver reads the key's whole history, if an order that the book has sent hangs on what was waived, and the node has it all.
func (k *keeper) endWaiver(ctx context.Context, node string, s sight) error {
	hangs := false
	if err := k.save(ctx, func(b *book) {
		hangs = b.openEntries(func(e *Entry) bool { return e.Former == nil && e.doubtful(sight{waived: b.Waived}) }) != nil
	}); err != nil || !hangs {
		return err
	}
	if page, err := k.client.sentPage(ctx, node, sentQuery{payer: k.payer}, ""); err != nil || page.FromHeight > 1 {
		return err
	} else if err := k.readHistory(ctx, node, 0, false); err != nil {
		return err
	}
	return k.save(ctx, func(b *book) {
		whole := book{former: b.former, register: newRegister(func() {})}
		for _, r := range b.all() {
			whole.add(r)
		}
		if whole.uncounted(s.account)+whole.count(s) == s.account.Sent() && s.second >= b.Waived {
			b.write(page{horizon: whole.reaching(b.Through)})
		}
	})
}

// recount shows that the book has seen every payment of the key, since it knows as many as the account has made.
func (k *keeper) recount(ctx context.Context, node string, since uint64) (sight, error) {
	s, err := k.client.accountSight(ctx, node, k.payer)
	if err != nil {
		return s, err
	}
	var missing int64
	for _, fill := range []func() error{
		func() error { return k.passCheckpoint(ctx) },
		func() error { return k.readHistory(ctx, node, since, false) },
		func() error { return k.passFormerForks(ctx) },
		func() error { return k.compare(ctx, node, s) },
	} {
		if err := fill(); err != nil {
			return s, err
		}
		err := k.save(ctx, func(b *book) {
			if missing = int64(s.account.Sent() - b.uncounted(s.account) - b.count(s)); s.second < b.Through {
				missing = -1
			}
		})
		if err != nil || missing == 0 {
			return s, err
		} else if missing < 0 {
			return s, errors.New("it is behind what the wallet's book has seen")
		}
	}
	return s, pruned{fmt.Errorf("the book lacks %d of the key's payments: %w", missing, ErrNeedsArchive)}
}

// compare gives the book the key's nonce payments, as far as a node has them. Nothing follows them but orders, so it is done once.
func (k *keeper) compare(ctx context.Context, node string, s sight) error {
	lacks := func() (lacking bool, err error) {
		err = k.save(ctx, func(b *book) {
			used, _ := b.used(s.account)
			lacking = !b.Dismissed && b.lacksSome(s.account)
			for nonce := range b.byFormer {
				lacking = lacking || nonce < used
			}
		})
		return lacking, err
	}
	for _, fill := range []func() error{
		func() error { return k.passCheckpoint(ctx) },
		func() error { return k.readHistory(ctx, node, 0, true) },
		func() error { return k.passFormerForks(ctx) },
	} {
		if lacking, err := lacks(); err != nil || !lacking {
			return err
		} else if err := fill(); err != nil {
			return err
		}
	}
	return nil
}

// readHistory proves the key's payments that a node lists and the book lacks. It saves as it goes, so a call that is cut short is not wasted.
func (k *keeper) readHistory(ctx context.Context, node string, since uint64, onlyNonces bool) error {
	c := k.client
	for cursor, end := "", time.Now().Add(c.longestStay(ctx)); time.Now().Before(end); {
		page, err := c.sentPage(ctx, node, sentQuery{payer: k.payer, since: since}, cursor)
		if err != nil {
			return err
		}
		var unknown []api.AccountPayment
		if err := k.save(ctx, func(b *book) { unknown = b.unknownAmong(&page, onlyNonces) }); err != nil {
			return err
		}
		proofs, err := c.proveListed(ctx, node, unknown)
		if err := errors.Join(err, k.learn(ctx, proofs...)); err != nil || !page.More {
			return err
		}
		if cursor = page.Next; len(proofs) > 0 {
			end = time.Now().Add(c.longestStay(ctx))
		}
	}
	return errEndless
}

// unknownAmong returns the listed payments that are worth a proof. It ends a list that has passed the nonce payments, if only those are wanted.
func (b *book) unknownAmong(page *api.AccountHistory, onlyNonces bool) (unknown []api.AccountPayment) {
	for i := range page.Payments {
		p, second := &page.Payments[i].Payment, page.Payments[i].Receipt.Time.Seconds()
		_, converts := p.Converts()
		switch {
		case p.From != b.payer:
		case p.Kind() == chain.KindNonce && !onlyNonces:
		case p.Kind() == chain.KindNonce && b.knows(p.Nonce) && b.byFormer[p.Nonce] == nil:
		case p.Kind() == chain.KindNonce, converts && b.nonces == nil:
			unknown = append(unknown, page.Payments[i])
		case onlyNonces:
			page.More = false
		case !b.has(p.OrderKey(), second):
			unknown = append(unknown, page.Payments[i])
		}
	}
	return unknown
}

// proveListed is proveEntered for the rows of a page of anchored payments, of which those in one batch share a proof.
func (c *Client) proveListed(ctx context.Context, node string, rows []api.AccountPayment) (proofs []*Outcome, err error) {
	outcomes, err := c.proveRows(ctx, node, Final, func(*chain.Payment) bool { return true }, rows, new(provedRows), callsAtOnce)
	for i := range outcomes {
		if o := &outcomes[i]; o.Receipt.Status.Settled() && !o.Receipt.Batch.IsZero() {
			proofs = append(proofs, o)
		}
	}
	return proofs, plain(err)
}

// proveEntered holds a node to its word that some payments have entered. It has proofs even with an error.
func (c *Client) proveEntered(ctx context.Context, node string, payments []*chain.Payment, want Firmness) ([]*Outcome, error) {
	proofs := make([]*Outcome, len(payments))
	proving, ctx := errgroup.WithContext(ctx)
	proving.SetLimit(callsAtOnce)
	for i, p := range payments {
		proving.Go(func() error {
			outcome, err := c.proveFirm(ctx, node, p.ID(c.ChainID()), want)
			if err == nil && !outcome.Receipt.Batch.IsZero() {
				proofs[i] = &outcome
			}
			return plain(err)
		})
	}
	err := proving.Wait()
	return slices.DeleteFunc(proofs, func(o *Outcome) bool { return o == nil }), err
}

func (k *keeper) learn(ctx context.Context, proofs ...*Outcome) error {
	return k.save(ctx, func(b *book) {
		for _, o := range proofs {
			b.learn(o)
		}
	})
}

func (k *keeper) certified(ctx context.Context) (blocks []Certified, err error) {
	err = k.save(ctx, func(b *book) {
		for _, e := range b.openEntries(func(e *Entry) bool { return e.Certified != nil }) {
			blocks = append(blocks, *e.Certified)
		}
	})
	return slices.Compact(blocks), err
}

// passCheckpoint closes the committed orders that the anchor has passed since. It needs no node, so pruning can't hurt it.
func (k *keeper) passCheckpoint(ctx context.Context) error {
	if blocks, err := k.certified(ctx); err != nil || blocks == nil {
		return err
	}
	terms, err := k.client.freshTerms(ctx, 0)
	if err != nil {
		return nil //nolint:nilerr // payments must go on while the anchor is down
	}
	return k.save(ctx, func(b *book) {
		if terms.Fork != b.Fork {
			b.Fork = terms.Fork
			b.write(page{})
		}
		b.learnAnchored(func(c *Certified) bool { return c.within(&terms.Checkpoint) })
	})
}

// passFormerForks is passCheckpoint for the orders that were committed before a reset.
// The anchor keeps every proof, so it can show that their blocks were anchored, or that their batches were carried.
func (k *keeper) passFormerForks(ctx context.Context) error {
	blocks, err := k.certified(ctx)
	if err != nil || blocks == nil {
		return err
	}
	anchored := map[Certified]bool{}
	var proved *chain.Header
	for _, block := range slices.Backward(blocks) {
		if proved == nil || !block.within(proved) {
			if proved, err = k.client.firstAnchored(ctx, block.Height, block.Batch.Seq); lacks(err) {
				proved = nil
				continue // it is not anchored yet
			} else if err != nil {
				return fmt.Errorf("ask the anchor about block %d: %w", block.Height, plain(err))
			}
		}
		anchored[block] = block.within(proved) || k.client.leadsTo(ctx, block.Batch, proved.Tip)
	}
	return k.save(ctx, func(b *book) { b.learnAnchored(func(c *Certified) bool { return anchored[*c] }) })
}
