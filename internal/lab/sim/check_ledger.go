package sim

import (
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/rules"
)

const checkYields = "only a revoked payment that had failed yields"

// A batchState is a batch and the accounts after it, but for the idle ones.
type batchState struct {
	header   chain.BatchHeader
	body     *chain.Batch
	parent   *batchState
	accounts map[chain.Key]chain.Account
	orders   *rules.Orders
	lasting  *rules.Transactions
	// rules are those of the next batch. They are from the change with that number, which the batch changedBy made.
	rules     chain.LedgerRules
	change    uint64
	changedBy chain.Hash
	// moved counts the escrow's movements so far.
	moved int
	// charged are the rules that it was made under, and replay is nil unless it is a replay's.
	charged chain.LedgerRules
	replay  *chain.Replay
	// forced has the indexes of the covered entries that fail in that.
	forced []int
	// pauses has the forks whose arrears hold payments back after it.
	pauses []chain.Fork
}

// extends reports whether b is ancestor or comes after it on the same chain.
func (b *batchState) extends(ancestor *batchState) bool {
	for b.header.Seq > ancestor.header.Seq {
		b = b.parent
	}
	return b == ancestor
}

// batch returns the state after a batch that an honest node accepted, and so fails if it is invalid.
func (m *model) batch(id chain.Hash) *batchState {
	if state, ok := m.batches[id]; ok {
		return state
	}
	body := m.findBody(id)
	parent := m.batch(body.Header.Parent)
	state := new(*parent)
	state.header, state.body, state.parent = body.Header, body, parent
	state.charged, state.replay, state.forced = parent.rules, nil, nil
	limit := parent.rules.MaxBatch
	if body.Replays() {
		m.beginReplay(state)
		limit = chain.LargestReplay(limit)
	} else if len(parent.pauses) > 0 && body.Len() > 0 && !body.ByAnchor() {
		m.w.fail(checkPause, "batch %d holds %d payments", body.Header.Seq, body.Len())
	}
	if len(body.Attached) > 0 {
		limit += chain.MaxRoom - 1
	}
	if body.Header.Time < parent.header.Time || body.Header.Seq != parent.header.Seq+1 || body.Len() > limit {
		m.w.fail("batches are valid", "batch %+v after %+v", body.Header, parent.header)
	}
	if body.Len() > 0 {
		state.accounts, state.orders = maps.Clone(parent.accounts), parent.orders.Clone()
	}
	if len(body.Attached) > 0 {
		state.lasting = parent.lasting.Clone()
	}
	if change, amends := body.LedgerChange(); amends {
		m.amend(state, change)
	} else if body.Moves() {
		for i := range body.Len() {
			m.move(state, i)
		}
	} else {
		yields, attached := rules.Yields{}, body.Attached
		for i := body.FirstSigned(); i < body.Len(); i++ {
			if new(body.Payment(i)).IsLead() {
				i += m.transact(state, i, &attached) - 1
			} else {
				m.apply(state, i, yields)
			}
		}
		if len(yields) > 0 {
			m.w.fail("batches are valid", "batch %d fails a payment whose sender could spare the money", body.Header.Seq)
		}
	}
	state.orders.EndBatch()
	m.checkPostings(state)
	m.batches[id] = state
	return state
}

// amend holds a change against what the anchor's log has enacted.
func (m *model) amend(state *batchState, c chain.LedgerChange) {
	if !slices.Contains(m.ledgerChanges(), c) {
		m.w.fail(checkRulesApproved, "batch %d makes a change that was not enacted: %+v", state.header.Seq, c)
	}
	if c.Number <= state.change || state.header.Time < c.Date {
		m.w.fail(checkRulesOnce, "batch %d makes change %d again, or before its date", state.header.Seq, c.Number)
	}
	m.w.counts["a batch changed the rules"]++
	state.rules, state.change, state.changedBy = c.Rules, c.Number, state.header.ID()
	state.orders.Resize(c.Rules.OrderTable)
	state.credit(c.Rules.FeeAccount, 0)
}

// findBody also asks the disks, since a crash can come between storing a batch and announcing it.
func (m *model) findBody(id chain.Hash) *chain.Batch {
	if body, ok := m.bodies[id]; ok {
		return body
	}
	for _, n := range m.w.nodesWhere((*node).running) {
		if body, err := n.process.store.Batch(id); err == nil {
			return body
		}
	}
	m.w.fail("batches are valid", "nobody holds batch %s", short(id))
	return nil
}

func (m *model) apply(state *batchState, index int, yields rules.Yields) {
	entry := state.body.Payment(index)
	pay := m.w.wallets.byID[entry.ID(m.w.chainID)]
	if pay == nil || pay.Payment != entry {
		m.w.fail("batches are valid", "batch %d holds a payment that no wallet signed", state.header.Seq)
	}
	if _, again := pay.placeIn(state); again {
		m.w.fail(checkAppliedOnce, "payment %s is in batch %d and before it", short(pay.id), state.header.Seq)
	}
	m.checkDebt(pay, state)
	pay.places = append(pay.places, place{state, index})

	sender, exists := state.accounts[pay.From]
	next, second := sender.Nonce, state.header.Time.Seconds()
	_, isOrder := rules.ReadOrder(&pay.Payment)
	refusal := state.orders.Refusal(sender, &pay.Payment, second)
	fee, ifPaid, paid := m.charge(state, index, &sender, pay, yields)
	switch {
	case !exists || (!isOrder && pay.Nonce != next):
		m.w.fail(checkAppliedOnce, "payment %s has nonce %d, and its sender's next is %d", short(pay.id), pay.Nonce, next)
	case state.header.Time.Seconds() > pay.Expiry() || paid != state.body.Paid(index) || (paid && state.body.Result(index) != ifPaid):
		m.w.fail("batches are valid", "payment %s is expired or has the wrong result", short(pay.id))
	case refusal != "":
		m.w.fail("batches are valid", "payment %s has entered, though %s", short(pay.id), refusal)
	case isOrder:
		state.orders.Enter(&pay.Payment, second, paid)
		m.noteOrder(pay, state)
	}
	state.accounts[pay.From] = sender
	if paid {
		state.credit(pay.To, pay.Amount)
		state.credit(state.charged.FeeAccount, fee)
	}
}

// charge takes an entry's cost from its sender, if it pays.
func (m *model) charge(state *batchState, index int, sender *chain.Account, pay *payment, yields rules.Yields) (fee uint64, ifPaid chain.Result, paid bool) {
	var payee *chain.Account
	if account, exists := state.accounts[pay.To]; exists {
		payee = &account
	}
	if state.replay != nil {
		fee, ifPaid = rules.FeeInReplay(state.charged, &pay.Payment, payee, state.body.Result(index))
		paid, forced := rules.ChargeInReplay(sender, &pay.Payment, fee, state.body.Paid(index))
		if forced && !state.replay.Forced {
			m.w.fail("batches are valid", "payment %s fails though it is covered, and its batch does not say so", short(pay.id))
		} else if forced {
			state.forced = append(state.forced, index)
		}
		return fee, ifPaid, paid
	}
	fee, ifPaid = rules.Fee(state.charged, payee != nil)
	yielded := len(yields[pay.From])
	if paid = yields.Charge(sender, &pay.Payment, fee, state.body.Paid(index)); len(yields[pay.From]) > yielded {
		m.checkYield(pay, state.body)
	}
	return fee, ifPaid, paid
}

// checkYield judges a payment that fails in a batch though it is covered.
func (m *model) checkYield(pay *payment, in *chain.Batch) {
	if m.fork() == 0 || m.w.anchor.authority.Log().Protocol() < release.Yielding {
		m.w.fail(checkYields, "payment %s yields before any reset, or before its protocol", short(pay.id))
	}
	for id, body := range m.bodies {
		for i := range body.Len() {
			if !body.Paid(i) && body.Payment(i) == pay.Payment && id != in.Header.ID() {
				m.w.counts["payment yielded"]++
				return
			}
		}
	}
	m.w.fail(checkYields, "payment %s yields, and had never failed", short(pay.id))
}

func (b *batchState) credit(to chain.Key, amount uint64) {
	account := b.accounts[to]
	account.Balance += amount
	b.accounts[to] = account
}

// placeIn finds the payment on the chain that ends at tip.
func (p *payment) placeIn(tip *batchState) (place, bool) {
	for _, at := range p.places {
		if tip.extends(at.batch) {
			return at, true
		}
	}
	return place{}, false
}

func (at place) paid() bool { return at.batch.body.Paid(at.index) }

// checkBalances compares one wallet, in both of a node's states, with the model.
func (p *process) checkBalances() {
	m := p.w.model
	address := pick(p.w.dice, p.w.wallets.keys...).Public()
	var reads []func(chain.Key) (chain.Account, bool, chain.BatchRef)
	// A node that answers nobody may have no balances yet, or a state that a hostile third has made up.
	ready := p.replica.Ready.State().Ready
	if loan, borrowed := p.store.Loan(); ready || (p.store.HeadSize() > 0 && (!borrowed || m.bodies[loan.ID()] != nil)) {
		reads = append(reads, p.store.Head)
	}
	if ready || p.store.AnchoredAccounts() > 0 {
		reads = append(reads, p.store.Final)
	}
	for _, read := range reads {
		got, exists, at := read(address)
		if want, ok := m.batch(at.ID).accounts[address]; got != want || exists != ok {
			p.w.fail("balances match the model", "%s has %+v after batch %d, not %+v", p, got, at.Seq, want)
		}
	}
	if _, _, at := p.store.Final(address); !m.batch(m.checkpoint().Tip.ID).extends(m.batch(at.ID)) {
		p.w.fail(checkFinality, "%s calls batch %d final, and it is not anchored", p, at.Seq)
	}
}
