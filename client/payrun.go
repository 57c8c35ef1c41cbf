package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/keeper"
	"harbor.example/kestrel/client/internal/nodes"
)

const (
	// firstWindow is small, so that a short call on a slow link still gets some rows through. Each next one is four times as large.
	firstWindow = 256
	// largestWindow is about what a wallet signs and saves while one block is made. A block takes at most two windows.
	largestWindow = 8 * api.MaxBulkPayments
	// worthAnchoring is about how many rows can be proven one by one in the second that a block needs to become final.
	worthAnchoring = 10_000
	// lifeToSpare is how long a row's payment must still have, or its sheet is sealed anew.
	lifeToSpare = 60
	noRound     = -1
)

// errUnsealed ends a run whose seal has run out, or whose rows have moved on from its round.
var errUnsealed = errors.New("the payroll was stopped while it ran")

// A payrun is one call's work on rows of one payroll. It posts them in windows, and closes them by proofs of their series.
type payrun struct {
	*teller
	nodes.Pace
	aim  aim
	want Firmness
	// sending is told once, before payments first leave, and finished of each row as it ends. Either may be nil.
	sending  func() error
	finished func(row int)

	rows []*row
	// seen is the last sight, until which every open row is clear. It is nil before the first.
	seen   *book.Sight
	window int
	// sealed is the only round in which it may sign, and since the second of that round's seal. So no row can enter once the ledger has forgotten its seal.
	sealed int
	since  uint64
	// formers are the spellings under which the last release's cancel would show.
	formers []string
}

type row struct {
	entry *book.Entry
	index int
	// proof is set once the row is proven committed, if the call wants no more.
	proof *Outcome
	// made says that this call has signed for it or found its payment still open, and over that the call is done with it.
	made, over bool
}

func newPayrun(t *teller, entries []*book.Entry, aim aim, want Firmness) *payrun {
	r := &payrun{teller: t, Pace: t.client.nodes.NewPace(), aim: aim, want: want, window: firstWindow, sealed: noRound}
	for i, e := range entries {
		r.rows = append(r.rows, &row{entry: e, index: i})
	}
	return r
}

func (r *payrun) outcome(index int) Outcome {
	row := r.rows[index]
	o := outcomeOf(row.entry, r.client.ChainID(), row.proof)
	o.Earlier = o.Payment != nil && !row.made
	return o
}

func (r *payrun) outcomes() (all []Outcome) {
	for i := range r.rows {
		all = append(all, r.outcome(i))
	}
	return all
}

// open ends the rows that are done, and returns the others.
func (r *payrun) open(rows []*row) (open []*row) {
	for _, row := range rows {
		state := row.entry.State
		switch {
		case row.over:
		case state.Closed() || row.proof != nil || (r.aim != toRead && state == Cancelling) || (r.aim == toResend && state != Sent):
			if row.over = true; r.finished != nil {
				r.finished(row.index)
			}
		default:
			open = append(open, row)
		}
	}
	return open
}

func (r *payrun) run(ctx context.Context) error {
	if len(r.open(r.rows)) == 0 {
		return nil
	}
	return r.client.nodes.Persist(ctx, func(node string) error { return r.step(ctx, node) })
}

// step takes every open row through one node. Once the windows have grown, each is posted while the one before it commits, and no further ahead.
func (r *payrun) step(ctx context.Context, node string) error {
	if err := r.Resting.Check(node); err != nil {
		return err
	}
	if err := r.look(ctx, node, r.rows); err != nil || r.aim == toRead {
		return cmp.Or(err, r.doubt())
	} else if err := r.checkFormers(ctx, node); err != nil {
		return err
	}
	var posted []*row
	var last *chain.Payment
	var refusal error
	for waiting := r.open(r.rows); len(waiting) > 0 && refusal == nil; r.window = min(4*r.window, largestWindow) {
		window := waiting[:min(r.window, len(waiting))]
		waiting, posted = waiting[len(window):], append(r.open(posted), window...)
		before := last
		taken, err := r.post(ctx, node, window)
		if last, refusal = cmp.Or(taken, last), err; errors.As(err, new(nodes.Halted)) {
			return err
		}
		if before != nil && len(waiting) > 0 && r.window == largestWindow {
			refusal = cmp.Or(refusal, r.await(ctx, node, before, Committed), r.look(ctx, node, posted))
		}
	}
	if last == nil {
		return cmp.Or(refusal, r.doubt(), r.unfinished())
	}
	err := cmp.Or(r.await(ctx, node, last, r.want), refusal)
	if r.want == Committed {
		// Many rows are sooner anchored, and closed by one proof, than proven one by one.
		if rows := len(r.open(posted)); rows >= worthAnchoring && r.client.hearFirm(ctx, node, last.ID(r.client.ChainID()), Final, r.client.nodes.Patience) == nil {
			err = cmp.Or(r.look(ctx, node, posted), err)
		}
		err = cmp.Or(err, r.proveCommitted(ctx, node, r.open(posted)))
	}
	if len(r.open(r.rows)) > 0 {
		err = cmp.Or(r.look(ctx, node, r.rows), err)
	}
	if errors.As(err, new(nodes.Halted)) {
		return err
	} else if open := r.unfinished(); open != nil {
		return nodes.Holding{Cause: nodes.Plain(cmp.Or(err, open))}
	}
	return nil
}

func (r *payrun) unfinished() error {
	if open := r.open(r.rows); len(open) > 0 {
		return fmt.Errorf("%d rows have no outcome yet", len(open))
	}
	return nil
}

// doubt is an error if some row's own payment may have paid in blocks that are pruned.
func (r *payrun) doubt() error {
	for _, row := range r.open(r.rows) {
		if r.seen != nil && row.entry.Stuck(*r.seen) {
			return keeper.NeedsArchive("the row %q was sent, and may have paid", row.entry.Key)
		}
	}
	return nil
}

// look takes a new sight of the series, and settles some rows by it.
func (r *payrun) look(ctx context.Context, node string, rows []*row) error {
	if len(r.open(r.rows)) == 0 {
		return nil
	}
	return r.lookFrom(ctx, node, rows, math.MaxUint64)
}

// lookFrom reads the records from a second on, or from as far back as the rows need.
func (r *payrun) lookFrom(ctx context.Context, node string, rows []*row, from uint64, formers ...string) error {
	open := r.open(r.rows)
	if len(open) == 0 {
		open = r.rows[:1]
	}
	first := slices.MinFunc(open, func(a, b *row) int { return cmp.Compare(a.entry.ClearUntil(), b.entry.ClearUntil()) }).entry
	since, before := first.ClearUntil(), cmp.Or(r.seen, new(book.Sight))
	if r.doubt() != nil { // this node may see further back than the last
		before = &book.Sight{Account: before.Account}
	}
	s, err := r.keeper.SeePayroll(ctx, node, first.Payroll, first.Placed, min(max(from, first.Placed), max(since, before.Second)), formers...)
	switch {
	case err != nil:
		return err
	case s.Seq < before.Seq:
		return errors.New("it is behind the last proof of the payroll")
	case r.aim == toPay && s.Account.UsedNonces() && !before.Account.UsedNonces():
		return nodes.Halt(errors.New("another program has just paid by nonce from this key; run the payroll again, which compares it with that payment"))
	case slices.ContainsFunc(open, func(row *row) bool { return row.entry.Former != nil }):
		if err := r.keeper.Compare(ctx, node, s); err != nil {
			return err
		}
	}
	s.Waived = max(s.Waived, before.Waived)
	r.seen = &s
	return r.keeper.Save(ctx, func(b *book.Book) { r.settle(b, rows) })
}

// settle leaves a row alone once another run has moved it on to a later attempt, which this one has not seen clear.
func (r *payrun) settle(b *book.Book, rows []*row) {
	ours := make([]bool, len(rows))
	b.ReadRows(len(rows), func(i int) {
		row := rows[i]
		if row.over {
			return
		} else if e := b.Latest(row.entry); e.Attempt == row.entry.Attempt || e.State == Paid {
			row.entry, ours[i] = e, true
		}
		row.entry = b.SettledRow(row.entry, *r.seen)
	})
	for i, row := range rows {
		if ours[i] && (row.entry.State == Paid || b.Order(row.entry.Key) != nil) { // another sheet's run may have withdrawn it
			row.entry = b.Put(row.entry)
		}
	}
}

// lasts reports whether a row that is signed from a second has time to enter.
func (t *teller) lasts(since uint64, s book.Sight) bool {
	return !s.Outlasts(since) && !t.expired(since-min(since, lifeToSpare))
}

// sign returns those of some rows that have a payment to post.
func (r *payrun) sign(b *book.Book, rows []*row) (signed []*row, err error) {
	var unsigned []*chain.Payment
	defer func() { r.signAll(unsigned) }() // before the book is saved, or anyone else has it
	r.settle(b, rows)
	for _, row := range rows {
		e := row.entry
		switch {
		case row.over || e.State.Closed() || e.State == Cancelling || e.Stuck(*r.seen) || (r.aim == toResend && e.State != Sent):
			continue
		case r.aim == toPay && e.Round != r.sealed:
			return nil, nodes.Halt(errUnsealed)
		case r.aim == toPay && (e.State != Sent || !b.Enters(e.Since, *r.seen) || !r.lasts(e.Since, *r.seen)):
			if !r.lasts(r.since, *r.seen) {
				return nil, nodes.Halt(errUnsealed)
			}
			row.entry, row.made = b.Put(e.WithSigned(Sent, e.Unsigned(r.payer, r.since))), true
			unsigned = append(unsigned, row.entry.Payment)
		}
		signed = append(signed, row)
	}
	return signed, nil
}

// post returns the last of a window's payments that the node has taken, and its first refusal.
func (r *payrun) post(ctx context.Context, node string, rows []*row) (last *chain.Payment, err error) {
	rows, err = keeper.Consult(ctx, r.keeper, func(b *book.Book) ([]*row, error) { return r.sign(b, rows) })
	if err != nil || rows == nil {
		return nil, err
	}
	payments := make([]*chain.Payment, len(rows))
	for i, row := range rows {
		payments[i] = row.entry.Payment
	}
	if sending := r.sending; sending != nil {
		r.sending = nil
		if err := sending(); err != nil {
			return nil, nodes.Halt(err)
		}
	}
	answers, err := r.client.nodes.PostAll(ctx, node, payments)
	var refusal error
	for i, answer := range answers {
		switch {
		case answer.Error == nil:
			if last == nil || !answer.Status.Decided() {
				last = payments[i]
			}
			rows[i].made = rows[i].made || !answer.Status.Decided()
		case answer.Error.Code != api.CodeOrderClosed && answer.Error.Code != api.CodeExpired && refusal == nil: // the next sight explains those two
			refusal = answer.Error
			r.Resting.Note(node, nodes.Overload(refusal))
		}
	}
	return last, cmp.Or(err, refusal)
}

// await sets the pace by a node's word.
func (r *payrun) await(ctx context.Context, node string, p *chain.Payment, want Firmness) error {
	defer r.Waited(time.Now())
	return nodes.Plain(r.client.hearFirm(ctx, node, p.ID(r.client.ChainID()), want, r.Hold))
}

// proveCommitted needs a proof for each row, since the ledger's table is proven only once it is anchored.
func (r *payrun) proveCommitted(ctx context.Context, node string, rows []*row) error {
	payments, byKey := []*chain.Payment{}, map[chain.OrderKey]*row{}
	for _, row := range rows {
		if p := row.entry.Payment; p != nil {
			payments, byKey[p.OrderKey()] = append(payments, p), row
		}
	}
	proofs, err := proveEach(ctx, payments, func(ctx context.Context, p *chain.Payment) (Outcome, error) {
		outcome, err := r.client.proveFirm(ctx, node, p.ID(r.client.ChainID()), Committed)
		if err == nil || p.Kind() != chain.KindOrder {
			return outcome, err
		}
		// Another book may have signed the row from another second.
		if report, err := r.client.getOrder(ctx, node, r.payer, p.OrderKey(), r.seen.Second); err == nil && report.entered != nil {
			if o := report.entered; o.Payment.Kind() == chain.KindOrder && book.TermsOf(o.Payment) == book.TermsOf(p) {
				return *o, nil
			}
		}
		return outcome, err
	})
	return cmp.Or(r.keeper.Save(ctx, func(b *book.Book) {
		for _, proof := range proofs {
			b.Learn(proof.forBook())
			row := byKey[proof.Payment.OrderKey()]
			row.entry, row.proof = b.Latest(row.entry), proof
		}
	}), err)
}

// checkFormers ends a run that the last release has cancelled, since that release's stop does not reach the plain name's rows.
func (r *payrun) checkFormers(ctx context.Context, node string) error {
	if len(r.formers) == 0 || len(r.open(r.rows)) == 0 {
		return nil
	}
	name, placed := book.Plain(r.formers[0]), r.rows[0].entry.Placed
	if _, err := r.keeper.SeePayroll(ctx, node, name, placed, placed, r.formers...); err != nil {
		return err
	}
	return r.keeper.Try(ctx, func(b *book.Book) error {
		if b.StoppedAgain(name, placed, r.formers) {
			return nodes.Halt(errStoppedAgain)
		}
		return nil
	})
}
