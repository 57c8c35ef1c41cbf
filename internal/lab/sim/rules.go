package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
)

// rulesLimit is how long a healed cluster may take over a change with no notice.
const rulesLimit = 30 * time.Second

// drawSettings picks a change. The checks' time limits allow for no epoch that is longer than the first, no interval over a second,
// and no smaller batch.
func (w *world) drawSettings() chain.Settings {
	d, set := w.dice, chain.Settings{}
	draw := func(name string, value any) {
		if d.chance(0.4) {
			set[name] = fmt.Sprint(value)
		}
	}
	draw("block_interval", pick(d, chain.DefaultBlockInterval, 500*time.Millisecond, time.Second))
	draw("epoch", d.span(3*time.Second, w.plan.epoch))
	draw("fee", d.IntN(4))
	draw("opening_fee", pick(d, 0, 2))
	draw("fee_account", pick(d, chain.Key(d.hash()), pick(d, w.wallets.keys...).Public()))
	draw("max_batch", w.plan.maxBatch*pick(d, 1, 2, 1000))
	draw("order_table", pick(d, 64, 600, chain.DefaultOrderTable))
	if seats := d.between(max(w.plan.validators-2, 1), w.plan.validators+2); w.withinBudget(chain.NewSet(w.members.stakes, seats)) {
		draw("max_validators", seats)
		if set["max_validators"] != "" {
			w.members.expectSeats(seats)
		}
	}
	return set
}

// callRules makes a call of the anchor's leader in its own time, so that a leader may fail with it in flight.
func (w *world) callRules(call func(life *memberLife, done func(api.Rules, error))) {
	client := &anchorClient{w.group, w.dice.IntN(len(w.group.members))}
	client.call(func(m *anchorMember, reply func(func())) {
		call(m.life, func(api.Rules, error) { reply(func() {}) })
	}, func(error) {})
}

func (w *world) proposeRules(set chain.Settings, notice time.Duration) {
	w.callRules(func(life *memberLife, done func(api.Rules, error)) {
		life.Desk().ProposeRules(remote.RuleProposal{Set: set, NoticeMS: notice.Milliseconds()}, done)
	})
}

func (w *world) approveRules(id chain.Hash, n *node) {
	approval := remote.RuleApproval{ID: id, Approval: chain.Approve(id, n.key)}
	w.model.rules.consents = append(w.model.rules.consents, consent{id, n.id})
	w.callRules(func(life *memberLife, done func(api.Rules, error)) { life.Desk().ApproveRules(approval, done) })
}

func (w *world) withdrawRules(id chain.Hash) {
	w.callRules(func(life *memberLife, done func(api.Rules, error)) { life.Desk().WithdrawRules(id, done) })
}

// keepChangingRules plays the operators of the anchor and of the validators, until it is stopped.
func (w *world) keepChangingRules() (stop func()) {
	on := true
	var act func()
	act = func() {
		switch open := w.anchor.authority.Log().Rulebook().Proposal(); {
		case !on:
			return
		case open == nil:
			w.proposeRules(w.drawSettings(), pick(w.dice, 0, 0, time.Second, 10*time.Second))
		case w.dice.chance(0.1):
			w.withdrawRules(open.ID)
		default:
			for _, n := range w.nodesWhere(func(*node) bool { return w.dice.chance(0.6) }) {
				w.approveRules(open.ID, n)
			}
		}
		w.checkNodesRules()
		w.after(w.dice.span(0, 2*time.Second), act)
	}
	act()
	return func() { on = false }
}

// changeRules has all honest validators approve a change with no notice. It returns once every enacted change has begun.
func (w *world) changeRules(set chain.Settings) {
	for giveUp := w.now.Add(rulesLimit); ; w.runFor(500 * time.Millisecond) {
		log := w.anchor.authority.Log()
		wanted, err := log.Rulebook().Newest().With(set)
		w.must(err)
		switch open, rest := log.Rulebook().Proposal(), wanted.Since(log.Rulebook().Newest()); {
		case open == nil && len(rest) == 0 && len(log.Rulebook().ToCome()) == 0:
			return
		case w.now > giveUp:
			w.fail("an approved change begins", "%v is wanted; %+v is open, and %+v are to come\n%s", set, open, log.Rulebook().ToCome(), w.describeNodes())
		case open == nil:
			w.proposeRules(set, 0)
		case !maps.Equal(open.Set, rest):
			w.withdrawRules(open.ID)
		default:
			for _, n := range w.nodesWhere((*node).honest) {
				w.approveRules(open.ID, n)
			}
		}
	}
}

// expectSeats keeps the set of a proposed size within the budget of faults from now on, since it may come with any registration.
func (m *members) expectSeats(seats int) {
	if !slices.Contains(m.otherSeats, seats) {
		m.otherSeats = append(m.otherSeats, seats)
	}
}

// resized returns the sets that some stakes give under each size that has been proposed.
func (m *members) resized(stakes []chain.Validator) (sets []*chain.Set) {
	for _, seats := range m.otherSeats {
		sets = append(sets, chain.NewSet(stakes, seats))
	}
	return sets
}
