package sim

import (
	"errors"
	"math/bits"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/tx"
)

// The names of the checks on money in and out.
const (
	checkBooks         = "the supply is the escrow's"
	checkDepositOnce   = "a deposit is credited once"
	checkOnlyFinalOut  = "only what is final leaves, and once"
	checkOutflow       = "the outflow is capped"
	checkMoneyStays    = "no restore loses a confirmed movement"
	checkMovementFirst = "movements go before the payments of a new fork"
	checkMoneyArrives  = "every movement becomes final"
)

type moneyModel struct {
	asked  []api.Deposit
	forces []*tx.Force
	logged []loggedMovement
	// confirmed does not fall if a restore loses the entry that raised it.
	confirmed, settled int
	genesis            uint64
}

type loggedMovement struct {
	chain.Movement
	index, escrow uint64
	// at is the true time of its entry.
	at chain.Time
}

func (m *moneyModel) sum(count int, counts func(chain.Movement) bool) (sum uint64) {
	for _, l := range m.logged[:count] {
		if counts(l.Movement) {
			sum += l.Amount
		}
	}
	return sum
}

// outflow adds up all claims, since no run lasts an hour.
func (m *moneyModel) outflow() uint64 {
	return m.sum(len(m.logged), func(l chain.Movement) bool { return l.Kind == chain.MovementClaim })
}

func claimsBy(to chain.Key) func(chain.Movement) bool {
	return func(l chain.Movement) bool { return l.Kind == chain.MovementClaim && l.To == to }
}

func (m *model) claimedBy(to chain.Key) uint64 { return m.money.sum(len(m.money.logged), claimsBy(to)) }

func (m *model) withdrawnTo(to chain.Key) uint64 {
	return m.withdrawnAt(m.batch(m.checkpoint().Tip.ID), to)
}

func (m *model) withdrawnAt(b *batchState, to chain.Key) uint64 {
	return b.accounts[chain.ExitOf(to)].Balance + m.money.sum(b.moved, claimsBy(to))
}

func isEscrowStep(e *anchor.Entry) bool { return e.Fact != nil && e.Fact.Kind == anchor.EscrowKind }

func (m *model) readEscrowStep(e *anchor.Entry) {
	w, money := m.w, &m.money
	step, err := e.EscrowStep()
	w.must(err)
	money.confirmed, money.settled = max(money.confirmed, int(step.Confirmed)), max(money.settled, int(step.Settled))
	if final := m.batch(m.checkpoint().Tip.ID).moved; money.settled > final {
		w.fail(checkBooks, "entry %d settles %d movements, of which %d are final", e.Index, money.settled, final)
	}
	if step.Movement == nil {
		return
	}
	next := loggedMovement{Movement: *step.Movement, index: e.Index, at: w.now}
	w.note("logged: "+string(next.Kind), next.Amount)
	if len(money.logged) > 0 {
		next.escrow = money.logged[len(money.logged)-1].escrow
	} else if next.Kind != chain.MovementOpening || next.Amount != money.genesis {
		w.fail(checkBooks, "the escrow opens with %+v, and genesis had %d", next.Movement, money.genesis)
	}
	var overflow uint64
	if next.Kind == chain.MovementClaim {
		m.checkClaim(next)
		next.escrow -= next.Amount
	} else if next.Kind == chain.MovementForced {
		m.checkForceAsked(next)
	} else if next.escrow, overflow = bits.Add64(next.escrow, next.Amount, 0); overflow > 0 {
		w.fail(checkBooks, "entry %d overflows the supply", e.Index)
	}
	if len(money.logged) > 0 && next.Kind != chain.MovementClaim && next.Kind != chain.MovementForced {
		asked := slices.ContainsFunc(money.asked, func(d api.Deposit) bool { return d.Movement() == next.Movement })
		if !asked || slices.ContainsFunc(money.logged, func(l loggedMovement) bool { return l.ID == next.ID }) {
			w.fail(checkDepositOnce, "entry %d has %+v again, or unasked", e.Index, next.Movement)
		}
	}
	money.logged = append(money.logged, next)
}

func (m *model) checkClaim(c loggedMovement) {
	if paid := m.claimedBy(c.To) + c.Amount; paid > m.withdrawnTo(c.To) {
		m.w.fail(checkOnlyFinalOut, "entry %d makes it %d for final withdrawals of %d", c.index, paid, m.withdrawnTo(c.To))
	}
	if out, limit := m.money.outflow()+c.Amount, m.rulesAt(c.index).MaxOutflow; out > limit {
		m.w.fail(checkOutflow, "entry %d makes it %d of %d", c.index, out, limit)
	}
}

// confirmedInLog leaves out what a restore has lost.
func (m *model) confirmedInLog() int {
	for _, e := range slices.Backward(m.log) {
		if step, _ := e.EscrowStep(); step != nil && step.Confirmed > 0 {
			return int(step.Confirmed)
		}
	}
	return 0
}

// loseMoneyFrom follows a restore.
func (m *model) loseMoneyFrom(kept uint64) {
	for _, e := range m.log[kept:] {
		if step, _ := e.EscrowStep(); step != nil && step.Confirmed > 0 {
			m.w.note("restore lost a confirmation")
		} else if step != nil && step.Movement != nil {
			m.w.note("restore lost a " + string(step.Movement.Kind))
		}
	}
	m.money.logged = slices.DeleteFunc(m.money.logged, func(l loggedMovement) bool { return l.index >= kept })
	if len(m.money.logged) < m.money.confirmed {
		m.w.fail(checkMoneyStays, "%d are left of %d", len(m.money.logged), m.money.confirmed)
	}
}

func (m *model) checkDeposited(d api.Deposit, err error) {
	if refusal, refused := errors.AsType[*api.Error](err); err != nil && (!refused || refusal.Code != api.CodeDepositConflict) {
		return
	}
	m.w.note("deposit acknowledged")
	if !slices.ContainsFunc(m.money.logged[:m.money.confirmed], func(l loggedMovement) bool { return l.ID == d.ID && (l.Movement == d.Movement()) == (err == nil) }) {
		m.w.fail(checkAcknowledged, "no confirmed movement bears out the answer to %+v, whose error is %v", d, err)
	}
}

func (m *model) checkClaimed(proof *chain.ExitProof, c api.Claimed) {
	money, batch := &m.money, m.batch(proof.Batch.ID())
	made := chain.Movement{Kind: chain.MovementClaim, To: proof.To, Amount: c.Paid}
	switch {
	case c.Paid+c.Earlier+c.Left != batch.accounts[chain.ExitOf(proof.To)].Balance,
		c.Paid > 0 && (int(c.Movement) >= money.confirmed || money.logged[c.Movement].Movement != made),
		money.sum(money.confirmed, claimsBy(proof.To))+c.Left < m.withdrawnAt(batch, proof.To):
		m.w.fail(checkAcknowledged, "a claim was told %+v", c)
	case c.Left > 0:
		m.w.note("claim met the cap")
	case c.Earlier > 0:
		m.w.note("claim was paid before")
	}
}

// move holds a batch's entry against the anchor's log.
func (m *model) move(state *batchState, index int) {
	if state.moved >= m.money.confirmed || new(state.body.Payment(index)).AsLogged() != m.money.logged[state.moved].Entry(uint64(state.moved)) {
		m.w.fail(checkBooks, "entry %d of batch %d is not the confirmed movement %d", index, state.header.Seq, state.moved)
	}
	switch l := m.money.logged[state.moved]; {
	case l.Kind == chain.MovementForced:
		m.force(state, index)
	case l.Kind == chain.MovementDeposit:
		state.credit(l.To, l.Amount)
	case l.Kind == chain.MovementClaim && state.accounts[chain.ExitOf(l.To)].Balance < l.Amount:
		m.w.fail(checkOnlyFinalOut, "batch %d overdraws an exit", state.header.Seq)
	case l.Kind == chain.MovementClaim:
		state.credit(chain.ExitOf(l.To), -l.Amount)
	}
	state.moved++
}

// checkMovedFirst judges a committed block.
func (m *model) checkMovedFirst(block chain.Header) {
	m.checkForcedOnItsFork(block)
	due := m.forks[block.Fork].movements
	if due <= 1 || block.Carrying { // no payment needs the opening
		return
	}
	if b := m.batch(block.Tip.ID); !b.body.ByAnchor() && b.moved < due && (b.replay == nil || !b.replay.Arrears.IsCensus()) {
		m.w.fail(checkMovementFirst, "%s has payments after %d of %d", describeBlock(block), b.moved, due)
	} else if b.parent.moved < due {
		m.w.note("movements made first after a reset")
	}
}

// checkMoney holds a node's final balances against the escrow, and judges its receipt of some deposit.
func (n *node) checkMoney() {
	p := n.process
	if p == nil || !p.answers() {
		return
	}
	w, m := p.w, p.w.model
	sum, err := p.store.SumFinal()
	w.must(err)
	_, _, at := p.store.Final(chain.Key{})
	escrow, made := m.money.genesis, m.batch(at.ID).moved
	if made > 0 {
		escrow = m.money.logged[made-1].escrow
	}
	if supply := p.store.FinalBook().Supply; sum != escrow || int(supply.Movements) != made || (made > 0 && supply.Total != escrow) {
		w.fail(checkBooks, "%s has %d in its accounts and the supply %+v, and %d movements left the escrow %d", n, sum, supply, made, escrow)
	}
	if len(m.money.asked) == 0 {
		return
	}
	d := m.money.asked[len(m.money.asked)-1-w.dice.IntN(1+w.dice.IntN(len(m.money.asked)))]
	number := slices.IndexFunc(m.money.logged, func(l loggedMovement) bool { return l.Movement == d.Movement() })
	if r, err := p.history.Receipt(d.PaymentID(w.chainID)); err == nil {
		w.counts["deposit is "+string(r.Status)]++
		if number < 0 || r.Fee > 0 || r.Status == chain.StatusDropped || (r.Status == chain.StatusFinal && number >= made) {
			w.fail(checkReceipts, "%s said %s of the deposit that is movement %d", n, r.AppendJSON(nil), number)
		}
	}
}
