package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/tx"
)

const checkForced = "a forced withdrawal is its controller's, and yields to a reset"

// signForce has some node prove an account, and its controller of then sign. It returns nil if it can't.
func (w *world) signForce(account chain.Key, id string, amount uint64) (force *tx.Force) {
	key := chain.SingleOrderKey(account, tx.HashID(id), 0)
	w.withAny((*node).running, func(n *node) {
		final, err := n.process.store.ProveRecords(account, tx.Query{Kind: tx.KindSettings}, tx.Query{Kind: tx.KindOrder, Order: key})
		if err != nil {
			return
		}
		view, err := final.Records.Verify(&final.Batch, account)
		w.must(err)
		controller, err := view.Controller()
		w.must(err)
		force = &tx.Force{
			Account: account, To: w.drawExitOwner(), Amount: amount, Order: key, MaxFee: math.MaxUint64, Expiry: tx.Never,
			Batch: final.Batch, Records: *final.Records,
		}
		force.Warrant = w.warrant(controller, force.Hash(w.chainID))
	})
	return force
}

func (w *world) postForce(force *tx.Force) {
	instruction, err := authority.CheckForce(w.chainID, w.verifier(), force)
	if refusal, refused := errors.AsType[*api.Error](err); refused && refusal.Code == api.CodeBadWithdrawal {
		return // its order has ended
	}
	if money := &w.model.money; !slices.Contains(money.forces, force) {
		money.forces = append(money.forces, force)
	}
	w.instruct(instruction, func(posted api.Claimed, err error) {
		if money := &w.model.money; err == nil && (int(posted.Movement) >= money.confirmed || !isOf(money.logged[posted.Movement].Movement, force)) {
			w.fail(checkAcknowledged, "a forced withdrawal was told of movement %d", posted.Movement)
		}
	})
}

func isOf(m chain.Movement, force *tx.Force) bool {
	return m.Forcing.From == force.Account && m.Forcing.Order == force.Order && m.To == force.To && m.Amount == force.Amount
}

// keepForcing also sends old ones again, whose keys may have been replaced and whose money may be gone. Their IDs are those of the bills.
func (w *world) keepForcing() (stop func()) {
	d, money, on := w.dice, &w.model.money, true
	var act func()
	act = func() {
		wallet := pick(d, d.IntN(payingWallets), w.plan.firstTransactor+d.IntN(transactors), w.plan.firstTransactor+sharer)
		account := w.wallets.keys[wallet].Public()
		switch {
		case !on:
			return
		case len(money.logged)-money.settled > backlogBatches*w.plan.maxBatch:
		case d.chance(0.3) && len(money.forces) > 0:
			w.postForce(pick(d, money.forces...))
		case wallet < payingWallets && w.model.batch(w.model.checkpoint().Tip.ID).accounts[account].Sent() == 0: // it would pay plainly no more
		default:
			if force := w.signForce(account, fmt.Sprint(d.IntN(200)), pick[uint64](d, 1, 20, openingBalance/4)); force != nil {
				w.after(pick(d, 0, 0, d.span(0, 5*time.Second)), func() {
					if on {
						w.postForce(force)
					}
				})
			}
		}
		w.after(d.span(0, time.Second), act)
	}
	act()
	return func() { on = false }
}

// checkForceAsked wants a signing of its own for each forced withdrawal in the log.
func (m *model) checkForceAsked(next loggedMovement) {
	money := &m.money
	if !slices.ContainsFunc(money.forces, func(force *tx.Force) bool {
		since := money.logged[min(int(force.Records.Supply.Movements), len(money.logged)):]
		return isOf(next.Movement, force) && !slices.ContainsFunc(since, func(l loggedMovement) bool { return l.Forcing.From == force.Account })
	}) || next.Forcing.Fork != m.fork() {
		m.w.fail(checkForced, "entry %d has %+v again, unasked, or of another fork", next.index, next.Movement)
	}
}

func (m *model) force(state *batchState, index int) {
	entry, result := state.body.Payment(index), state.body.Result(index)
	ledger, mayOwe := ledgerAt{state.orders, state.accounts, map[chain.Key]*chain.Account{}}, false
	for b := state; b != nil; b = b.parent {
		mayOwe = mayOwe || b.replay != nil
	}
	state.lasting = state.lasting.Clone()
	fee, err := state.lasting.Force(ledger, state.charged, &entry, result, state.header.Time.Seconds(), mayOwe)
	if err != nil || (result != chain.Failed && len(state.pauses) > 0 && entry.Forcing().Yields) {
		m.w.fail(checkForced, "entry %d of batch %d has the result %d: %v", index, state.header.Seq, result, err)
	}
	for address, account := range ledger.opened {
		state.accounts[address] = *account
	}
	state.credit(state.charged.FeeAccount, fee)
	m.w.counts[fmt.Sprintf("forced: paid %t, stale %t", result != chain.Failed, entry.IsStale())]++
}

// checkForcedOnItsFork judges a committed block.
func (m *model) checkForcedOnItsFork(block chain.Header) {
	if block.Carrying || len(m.money.forces) == 0 || m.headers[block.Parent].Tip == block.Tip {
		return
	}
	body := m.batch(block.Tip.ID).body
	for i := range body.Len() {
		if entry := body.Payment(i); entry.Kind() == chain.KindForced && entry.IsStale() != (entry.Forcing().Fork != block.Fork) {
			m.w.fail(checkForced, "%s says stale=%t of one from fork %d", describeBlock(block), entry.IsStale(), entry.Forcing().Fork)
		}
	}
}

// misforkedOn makes the next movements as if on another fork. It returns nil if none is a forced withdrawal.
func (f forger) misforkedOn(tip chain.BatchRef) *chain.Batch {
	f.w.must(f.forge.MoveTo(tip))
	logged := f.w.anchor.authority.Log().Escrow()
	waiting := logged.Between(f.forge.HeadBook().Supply.Movements, logged.Confirmed)
	if len(waiting) == 0 || waiting[0].Kind != chain.MovementForced {
		return nil
	}
	fork := waiting[0].Forcing.Fork
	if fork == f.w.model.fork() {
		fork++
	}
	f.forge.FollowEscrow(logged)
	batch, err := f.forge.BuildMovements(tip, fork, 0)
	f.w.must(err)
	f.w.note("forced withdrawal made for the wrong fork")
	return batch
}
