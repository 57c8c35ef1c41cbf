package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/tx"
)

// dateSlack is how far ahead nodes take a date.
const dateSlack = 30 * time.Second

// An errand takes one order to its end, by the wallet's one loop: look at a proof, sign what is missing, and send that.
// Nothing rests on what it keeps, so any number of them may run for an order, and any may be cut short.
type errand struct {
	client *Client
	order  *subject
	want   Firmness
	// signer signs the steps, which are the order's or its cancel. It is nil if the errand only looks.
	signer func(context.Context, *Proposal) error
	keys   []Key
	steps  []tx.Step
	// approved, if set, is the only signing that the errand may send.
	approved *Proposal
	// keeps says that it sends nothing.
	keeps bool
	// unblock is told of a signing that waits for a gap in the key's nonces.
	unblock func(context.Context, *tx.Draft) error
	// mayBegin, if set, can refuse before anything is signed. progress is told of each later record that is open.
	mayBegin func(context.Context, *sight) error
	progress func(Outcome)

	now present
	// mu guards from and open, since a node that is silent has its attempt overtaken by another's.
	mu sync.Mutex
	// from is a second before which a dated order has no record.
	from uint64
	open Outcome
	// latest is the newest proof of the order before its end.
	latest *sight
	// signing is held while the key is asked, which may take long. It guards signed, and why the errand can't sign.
	signing chan struct{}
	signed  *tx.Draft
	refusal error
}

// A finding is an outcome, and the proof that it came from.
type finding struct {
	Outcome
	seen *sight
}

func (e *errand) run(ctx context.Context) (finding, error) {
	e.now, e.from, e.signing = e.client.present(ctx, e.order.envelope.Payer.Account), e.order.envelope.Date, make(chan struct{}, 1)
	if e.makesGrant() {
		if err := e.client.trust.HearAnchor(ctx); err != nil {
			return finding{Outcome: Outcome{Key: e.order.id}}, err
		}
		e.now = at(e.client.trust.ProvenFloor())
	}
	found, err := nodes.Persist(ctx, e.client.nodes, e.attempt)
	if err != nil {
		found.Outcome = Outcome{record: e.open.record, State: e.open.State}
		if e.signed != nil && found.State != Open && !errors.Is(err, ErrKeyReused) {
			found.State = Sent
		}
	}
	found.Key, found.Earlier = e.order.id, e.signed == nil && err == nil && found.State != Unpaid
	return found, e.order.nameTheLimit(explainRefusal(err, e.signed != nil), e.latest)
}

// makesGrant says that success must mean a grant which stood at some moment of the call. So it is signed only on a recent proof.
func (e *errand) makesGrant() bool { return len(e.steps) > 0 && e.steps[0].Grant != nil }

// attempt stays with a node for as long as that moves the order on.
func (e *errand) attempt(ctx context.Context, turn *nodes.Turn) (finding, error) {
	// The first signing that a node gets may be from another's stale proof. So it has a second, and then a last look.
	const sendings = 2
	var spent error
	for entered, sent := 0, 0; ; sent++ {
		found, err := e.look(ctx, turn)
		if err != nil || e.signer == nil || !found.goesOn() {
			return found, err
		}
		if steps := found.record.Steps.Len(); steps > entered {
			entered, sent = steps, 0
		} else if sent == sendings {
			return finding{}, errors.Join(errors.New("its proof shows the order no further than before"), nodes.Plain(spent))
		}
		turn.Pause()
		draft, err := e.sign(ctx, found.seen, spent != nil)
		if err != nil || e.keeps {
			return found, err
		}
		proven, err := e.send(ctx, turn, draft, &found.record.Steps)
		switch spent = err; {
		case errors.Is(err, errRevokedGap):
			return finding{}, errors.Join(err, nodes.Plain(e.unblock(ctx, draft)))
		case err != nil && !e.order.isSpent(err):
			return finding{}, err
		case proven != nil:
			found.Outcome, err = e.order.judgeEntry(*proven)
			return found, err
		}
	}
}

// look fails with nodes.Halted if the proof ends the call.
func (e *errand) look(ctx context.Context, turn *nodes.Turn) (finding, error) {
	e.mu.Lock()
	from := e.from
	e.mu.Unlock()
	seen, err := e.client.look(ctx, turn, e.order, from, e.want, e.now)
	if err != nil {
		return finding{}, err
	}
	outcome, verdict := e.order.judge(seen)
	if outcome.goesOn() && e.signer != nil {
		if sponsor := e.order.envelope.Sponsor; sponsor != nil {
			if seen.sponsor, err = e.client.lookAtRights(ctx, turn, sponsor, e.now); err != nil {
				return finding{}, err
			}
		}
		if e.order.paysFeesInForce {
			if seen.rules, err = e.rulesFor(ctx, turn.Node, seen); err != nil {
				return finding{}, err
			}
		}
		outcome, verdict = e.order.judgeRights(outcome, seen)
	}
	goesOn := outcome.goesOn()
	if errors.As(verdict, new(forNow)) || goesOn && (e.signer == nil || e.makesGrant()) {
		if err := seen.checkRecent(e.now); err != nil {
			return finding{}, err
		}
	}
	switch {
	case errors.Is(verdict, ErrNeedsArchive):
		return finding{}, nodes.Pruned{Cause: verdict}
	case goesOn:
		e.note(outcome, seen)
	}
	return finding{outcome, seen}, nodes.Halt(verdict)
}

// rulesFor gives a proposal the dearest fees that are announced for its life, since it can't be signed anew.
func (e *errand) rulesFor(ctx context.Context, node string, seen *sight) (chain.LedgerRules, error) {
	if e.order.opens == 0 && len(e.keys) >= seen.signers(e.order.envelope.Payer).Need {
		return e.client.rulesIn(ctx, node, seen)
	}
	rules, err := e.client.Rules(ctx)
	return rules.dearestBy(chain.Time(1000 * (max(seen.Second, e.order.opens) + tx.MaxLife))), nodes.Plain(err)
}

func (e *errand) note(open Outcome, seen *sight) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.latest == nil || seen.block.Height >= e.latest.block.Height {
		e.latest = seen
	}
	e.from = max(e.from, seen.Second)
	if open.record.Steps.Len() > e.open.record.Steps.Len() {
		if e.open = open; e.progress != nil {
			e.progress(open)
		}
	}
}

// sign keeps the last signing, unless a node has found that spent and has a newer proof, or a proof shows that the fees have passed its limit.
func (e *errand) sign(ctx context.Context, seen *sight, renew bool) (*tx.Draft, error) {
	e.signing <- struct{}{}
	defer func() { <-e.signing }()
	if err := ctx.Err(); err != nil { // another attempt may have ended the call
		return nil, err
	}
	// A node that holds such a signing only says that it waits.
	isPricedOut := e.signed != nil && e.order.paysFeesInForce && mostFee(seen.rules, e.signed, e.steps) > e.signed.Envelope().MaxFee
	if e.refusal != nil || e.signed != nil && !isPricedOut && (!renew || e.signed.Envelope().Since > seen.Second) {
		return e.signed, nodes.Halt(e.refusal)
	}
	draft, err := e.draftOn(ctx, seen)
	if err != nil {
		return nil, err
	} else if e.signed != nil && e.signed.Hash() == draft.Hash() {
		return e.signed, nil
	}
	proposal := &Proposal{id: e.order.id, hints: e.order.hints, draft: draft, steps: e.steps}
	if e.approved != nil {
		proposal = e.approved
	}
	if e.signed == nil && e.mayBegin != nil {
		e.refusal = e.mayBegin(ctx, seen)
	}
	if e.signed == nil && e.refusal == nil {
		e.refusal = e.client.refuseAliases(ctx, e.order, e.steps, seen)
	}
	if e.refusal == nil {
		err := e.signer(ctx, proposal)
		if _, unsigned := errors.AsType[*Unsigned](err); unsigned {
			if err := seen.checkRecent(e.now); err != nil { // the keyholders may have changed since
				return nil, err
			}
		}
		e.refusal = err
	}
	if e.refusal == nil {
		e.signed = proposal.draft
	}
	return e.signed, nodes.Halt(e.refusal)
}

// draftOn takes since from the proof, and never from a clock or a caller's date. The loser of a race for an ID can then never enter.
func (e *errand) draftOn(ctx context.Context, seen *sight) (*tx.Draft, error) {
	c, order := e.client, e.order
	since, date := max(seen.Second, order.opens), order.envelope.Date
	if e.approved != nil {
		date = max(date, e.approved.Envelope().Since)
	}
	if order.envelope.Made {
		since = max(since, date)
	}
	isAhead := func() bool { return int64(date) > c.nodes.Now().Add(dateSlack).Unix() }
	if isAhead() {
		if c.nodes.HearClocks(ctx); isAhead() {
			return nil, nodes.Halt(fmt.Errorf("%w: it is dated %s, and by the nodes' clocks it is %s", ErrFuture, secondText(date), dateText(chain.TimeOf(c.nodes.Now()))))
		}
	}
	if e.approved != nil {
		return e.checkApproved(seen)
	} else if date > since+tx.MaxLife {
		return nil, fmt.Errorf("its last anchored block is from %s, which is too long before the order's date; is the anchor down?", secondText(since))
	}
	draft, err := order.draft(e.steps, since, seen)
	// Others can't tell a later since from a repeat. An earlier one is as safe, and only shortens the signing's life.
	if err == nil && e.signed == nil && mayRepeat(draft.Envelope(), e.steps) && since-date <= tx.MaxLife/2 && !holdsEnough(e.keys, draft.Envelope().Payer.Keyholders) {
		draft, err = order.draft(e.steps, date, seen)
	}
	return draft, nodes.Halt(err)
}

// checkApproved fails unless the same signing would be drawn up on this proof.
func (e *errand) checkApproved(seen *sight) (*tx.Draft, error) {
	draft, err := e.order.draft(e.steps, e.approved.Envelope().Since, seen)
	if err == nil && draft.Hash() != e.approved.Hash() {
		if err := seen.checkRecent(e.now); err != nil {
			return nil, err
		}
		err = fmt.Errorf("%w, or the account has migrated, since the proposal was made; propose it again under the same ID", tx.RefusedSigners)
	}
	return draft, nodes.Halt(err)
}

// send returns no outcome if only the order's record can tell that.
func (e *errand) send(ctx context.Context, turn *nodes.Turn, draft *tx.Draft, entered *tx.Steps) (*Outcome, error) {
	if len(e.steps) > 1 {
		return nil, e.client.postSteps(ctx, turn, draft, entered)
	}
	t, err := draft.Step(0)
	if err != nil {
		return nil, nodes.Halt(err)
	}
	outcome, err := e.client.postOne(ctx, turn, t, e.want)
	if err != nil || t.IsCancel() && t.Envelope().Lasting() { // some steps may have entered before the cancel
		return nil, err
	}
	return &outcome, nil
}
