package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

const (
	// window is how many of one call's payments are open at once. It is well within one sender's share of a node's
	// pool, and signing no further ahead keeps a long payroll's last payments from expiring before their turn.
	window = 2 * api.MaxBulkPayments
	// maxSignatures is how often one call signs for an order whose nonces another device keeps taking.
	maxSignatures = 5
)

// ErrNeedsArchive means that a payment's nonce was used before the history that the nodes keep. Its order stays Sent.
var ErrNeedsArchive = errors.New("the nodes have pruned the block that would show whether it paid; only an archive can tell, so name one among the nodes")

// An errand is one call's work on some of a book's orders. Every call is one, so the rules are written once.
type errand struct {
	*Wallet
	want Firmness
	// signs says that unsigned orders are to be paid, and compares that they have keys, so that the hold rule applies.
	signs, compares bool
	// payroll is the name of the one whose rows the orders are, if any.
	payroll string
	// resumes says that the errand is the repeat of a stopped payroll.
	resumes bool
	// onlyVoids says that nothing is to be posted that could pay.
	onlyVoids bool
	// sending is told before payments first leave, and finished of each task as it ends. Either may be nil.
	sending  func([]*task) error
	finished func(*task)

	queue, active []*task
	// view is nil until the first signature, and again after a sign that someone else uses the key.
	view *view
	// hold is how long a node may hold a wait. It grows, so that resends slow down when the cluster does.
	hold    time.Duration
	resting rests
	// spreadVoids are those that the nodes have taken, and have had the time to pass on.
	spreadVoids map[chain.Payment]bool
	// uncompared has the keys of the orders that another book may have paid since they were signed.
	uncompared map[string]bool
	// toldWaiting says that Wallet.Waiting has been called.
	toldWaiting bool
	// halt is why the errand must not go on.
	halt error
}

// A task is one order of an errand.
type task struct {
	// order has the call's wishes, and entry is the book's as last read.
	order Order
	entry *Entry
	row   int
	// signatures counts the payments that this call has signed for it, and told is the last of which sending knows.
	signatures int
	told       *chain.Payment
	// proof is the last that this call has got, and err is why the call has given up on the order.
	proof *proof
	err   error
}

// outcome says what is known of the order. It has a status only if that is anchored, or was proven in this call.
func (t *task) outcome(chainID chain.Hash) (o Outcome) {
	e := t.entry
	switch {
	case t.proof != nil && same(t.proof.payment, e.Payment) && (e.State.live() || t.proof.Receipt.Status.Settled()):
		o = t.proof.Outcome
	case e.Receipt != nil && e.Receipt.Status.Settled():
		o.Receipt = *e.Receipt
	case e.Payment != nil:
		o.Receipt.ID = e.Payment.ID(chainID)
	}
	o.Key, o.State, o.Payment, o.Earlier = e.Key, e.State, e.Payment, e.Payment != nil && t.signatures == 0
	return o
}

// run sees the tasks through. Those that have payments go first, since the others' nonces will follow theirs.
func (e *errand) run(ctx context.Context, tasks []*task) error {
	rank := func(t *task) uint64 {
		if t.entry.State.live() {
			return t.entry.Payment.Nonce
		}
		return ^uint64(0)
	}
	e.queue = slices.SortedStableFunc(slices.Values(tasks), func(a, b *task) int { return cmp.Compare(rank(a), rank(b)) })
	e.hold, e.resting, e.spreadVoids = e.client.patience, rests{}, map[chain.Payment]bool{}
	e.uncompared = e.toRecall(tasks)
	for _, t := range tasks {
		if !e.uncompared[t.entry.Key] {
			e.attended.Store(t.entry.Key, nil)
		}
	}
	defer func() {
		for _, t := range tasks {
			e.attended.Delete(t.entry.Key)
		}
	}()
	if slices.ContainsFunc(tasks, func(t *task) bool { return t.entry.Certified != nil }) {
		if err := e.passCheckpoint(ctx); err != nil {
			return err
		}
	}
	// No void is needed for what is decided.
	if slices.ContainsFunc(tasks, func(t *task) bool { return t.entry.State == Cancelling }) {
		if _, err := e.survey(ctx, false); err != nil {
			return err
		}
	}
	for len(e.queue)+len(e.active) > 0 {
		room := min(window-len(e.active), len(e.queue))
		e.active, e.queue = append(e.active, e.queue[:room]...), e.queue[room:]
		postings, err := e.review(ctx)
		switch {
		case err != nil:
		case len(e.active) < window && len(e.queue) > 0: // some have ended, so the window is filled again first
		case slices.ContainsFunc(e.active, func(t *task) bool { return t.entry.State.unsigned() }):
			err = e.sign(ctx, moveSend)
		case len(postings) > 0:
			err = e.pursue(ctx, postings)
		}
		if err != nil {
			return err
		}
	}
	e.proveNeighbours(ctx, tasks)
	return nil
}

// review reads the active orders from the book, where other calls may have moved them.
// It ends the tasks that are done, and returns what is to be posted for the rest.
func (e *errand) review(ctx context.Context) (postings []posting, err error) {
	now := e.client.now()
	err = e.lastUse(ctx, func(b *book) {
		for _, t := range e.active {
			t.entry = cmp.Or(b.orders[t.entry.Key], t.entry)
			if t.entry.State == Signed && ctx.Err() == nil {
				t.entry = b.move(t.entry, moveSend, nil, nil)
			}
			switch p := t.entry.Payment; {
			case e.done(t) || !t.entry.State.live():
			case t.entry.State != Cancelling:
				postings = append(postings, posting{p, e.want})
			case p.Nonce < b.Floor: // so posting it only fetches its proof
				postings = append(postings, posting{p, Final})
			default:
				postings = append(postings, posting{e.void(b, p.Nonce, now), Final})
			}
		}
	})
	if err != nil {
		return nil, err
	}
	e.active = slices.DeleteFunc(e.active, func(t *task) bool {
		done := e.done(t)
		if done && e.finished != nil {
			e.finished(t)
		}
		if !done && t.entry.State == Lapsed {
			e.view = nil
		}
		return done
	})
	slices.SortStableFunc(postings, func(a, b posting) int { return byNonce(a.payment, b.payment) })
	return postings, nil
}

func (e *errand) done(t *task) bool {
	entry := t.entry
	switch {
	case t.err != nil || entry.State.Closed():
		return true
	case entry.State.live():
		return entry.State == Sent && t.proof != nil && same(t.proof.payment, entry.Payment) && e.want.metBy(t.proof.Receipt.Status)
	case entry.State != Lapsed:
		return !e.signs
	}
	// An expiry is the caller's limit on this call's own payment.
	outOfTime := t.signatures > 0 && entry.Receipt.Reason == chain.ReasonExpired
	return !e.signs || entry.Chosen || outOfTime || t.signatures == maxSignatures
}

// pursue posts payments to node after node, until one of them is proven or the book has changed.
func (e *errand) pursue(ctx context.Context, postings []posting) error {
	if len(e.uncompared) == 0 {
		if err := e.announce(); err != nil {
			return err
		}
	}
	var proofs []proof
	tried, taken, began, pruned := false, false, time.Now(), map[string]bool{}
	err := retry(ctx, func() error {
		err := e.client.sweep(ctx, func(node string) error {
			if tried && e.outdated(ctx, postings) {
				return nil
			}
			tried = true
			if err := e.resting.check(node); err != nil {
				return err
			}
			if len(e.uncompared) > 0 {
				if err := e.recallOwn(ctx, node); err != nil || e.outdated(ctx, postings) {
					return err
				}
				if e.halt = e.announce(); e.halt != nil {
					return nil //nolint:nilerr // a halt ends the sweep, and is returned below
				}
			}
			if waited, err := e.shield(ctx, postings); err != nil || e.halt != nil || (waited && e.outdated(ctx, postings)) {
				return err
			}
			a, err := e.client.attempt(ctx, node, postings, window/2) // so that the next rows commit while the rest are proven
			e.resting.note(node, a.busy)
			pruned[node] = hasCode(a.refusal, api.CodeNonceUsed)
			taken = taken || a.next != nil
			if err == nil && len(a.proofs) == 0 {
				err = e.await(ctx, node, &a, postings)
			}
			proofs = a.proofs
			if len(proofs) > 0 {
				return nil
			}
			return err
		})
		// A node that has taken them, or has yet to answer, may have a proof whatever the others say.
		if taken || (hasCode(err, api.CodeNonceUsed) && e.client.allBut(pruned) != nil && time.Since(began) < e.client.absence()) {
			return plain(err)
		}
		return err
	})
	if errors.Is(err, errRefused) { // The anchored ledger may settle what no node will take.
		if _, unread := e.survey(ctx, false); unread == nil && e.outdated(ctx, postings) {
			return e.halt
		}
	}
	if hasCode(err, api.CodeNonceUsed) {
		cause := ErrNeedsArchive
		if silent := e.client.allBut(pruned); silent != nil {
			cause = fmt.Errorf("%w; %s gave no answer", cause, strings.Join(silent, " and "))
		}
		for _, t := range e.active {
			t.err = fmt.Errorf("nonce %d: %w", t.entry.Payment.Nonce, cause)
		}
		return nil
	}
	if errors.Is(err, errRefused) { // A caller may take a Refusal to mean that it can pay again.
		return fmt.Errorf("the payment is open until it expires, since a node may have kept it, but it was %w", plain(err))
	}
	if err := cmp.Or(err, e.halt, e.learn(ctx, proofs)); err != nil {
		return err
	}
	proven := map[*chain.Payment]*proof{}
	for i := range proofs {
		proven[proofs[i].payment] = &proofs[i]
	}
	for _, t := range e.active {
		t.proof = cmp.Or(proven[t.entry.Payment], t.proof)
	}
	return nil
}

// allBut names the nodes that are not in a set.
func (c *Client) allBut(set map[string]bool) (others []string) {
	for _, node := range c.nodes {
		if !set[node] {
			others = append(others, api.Redact(node))
		}
	}
	return others
}

func (e *errand) announce() error {
	var fresh []*task
	for _, t := range e.active {
		if t.entry.State == Sent && !same(t.told, t.entry.Payment) {
			t.told, fresh = t.entry.Payment, append(fresh, t)
		}
	}
	if e.sending == nil || len(fresh) == 0 {
		return nil
	}
	return e.sending(fresh)
}

// outdated reports whether the payments are no longer those to post. An error will come again in run.
func (e *errand) outdated(ctx context.Context, postings []posting) bool {
	now, err := e.review(ctx)
	return err != nil || e.halt != nil || len(now) != len(e.active) || !slices.Equal(now, postings)
}

// await follows an attempt that proved nothing. It returns nil if it has added a proof to it.
func (e *errand) await(ctx context.Context, node string, a *attempt, postings []posting) (err error) {
	if a.refusal != nil {
		return a.refusal
	}
	started := time.Now()
	if a.next != nil && (!a.stuck || !e.takeOverWait()) {
		var outcome Outcome
		outcome, err = e.client.awaitAt(ctx, node, a.next.payment.ID(e.client.ChainID()), a.next.want, e.hold)
		if err == nil {
			a.proofs = append(a.proofs, proof{a.next.payment, outcome})
			return nil
		}
		err = plain(err) // what a node says of one payment must not pass for its refusal of all
	}
	if a.busy != nil {
		err = a.busy
	}
	first := postings[0].payment.Nonce
	behind := a.next != nil || (a.busy != nil && a.busy.SendFirst != nil && *a.busy.SendFirst < first)
	busy := false
	if a.stuck && behind {
		var inWay error
		busy, inWay = e.unblock(ctx, node, postings)
		err = cmp.Or(inWay, err)
		if ctx.Err() != nil {
			e.leftStuck.CompareAndSwap(nil, &started)
		}
	}
	if busy {
		e.hold = e.client.patience
	} else if time.Since(started) >= e.hold {
		e.hold = min(e.hold*3/2, max(e.client.patience, longestHold))
	}
	return err
}
