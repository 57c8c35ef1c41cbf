package sim

import (
	"fmt"
	"math"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
)

const (
	// exitWallets is how many of the wallets have withdrawals made to them.
	exitWallets = 3
	// backlogBatches keeps new deposits to what a chain with tiny batches can work off before a run ends.
	backlogBatches = 20
)

func (w *world) drawExitOwner() chain.Key { return w.wallets.keys[w.dice.IntN(exitWallets)].Public() }

func (w *world) switchEscrowOn(maxOutflow uint64) {
	w.changeRules(chain.Settings{"escrow": "true", "max_outflow": fmt.Sprint(maxOutflow)})
}

// instruct calls the anchor's leader in its own time, so that a leader may fail with the call in flight.
func (w *world) instruct(i authority.Instruction, answered func(api.Claimed, error)) {
	client := &anchorClient{w.group, w.dice.IntN(len(w.group.members))}
	client.call(func(m *anchorMember, reply func(func())) {
		m.life.Desk().Instruct(i, func(claimed api.Claimed, err error) {
			reply(func() {
				if err != nil {
					w.note("movement refused", err)
				}
				answered(claimed, err)
			})
		})
	}, func(error) {})
}

func (w *world) deposit(d api.Deposit) {
	instruction, err := authority.CheckDeposit(d)
	w.must(err)
	w.model.money.asked = append(w.model.money.asked, d)
	w.instruct(instruction, func(_ api.Claimed, err error) { w.model.checkDeposited(d, err) })
}

func (w *world) claim(proof *chain.ExitProof) {
	instruction, err := authority.CheckClaim(proof)
	w.must(err)
	w.instruct(instruction, func(claimed api.Claimed, err error) {
		if err == nil {
			w.model.checkClaimed(proof, claimed)
		}
	})
}

// exitProof asks some node, and returns nil if that has none.
func (w *world) exitProof(to chain.Key) (proof *chain.ExitProof) {
	w.withAny((*node).running, func(n *node) { proof, _ = n.process.store.ProveExit(to) })
	return proof
}

// keepMovingMoney deposits and claims until it is stopped. It repeats both, reuses IDs, shows old proofs, and tries to overflow the supply.
func (w *world) keepMovingMoney() (stop func()) {
	d, money, on := w.dice, &w.model.money, true
	gap := pick(d, 100*time.Millisecond, 500*time.Millisecond, 2*time.Second)
	var proofs []*chain.ExitProof
	var act func()
	act = func() {
		fresh := api.Deposit{ID: fmt.Sprint(len(money.asked)), To: w.wallets.keys[d.IntN(payingWallets)].Public(), Amount: uint64(d.between(1, openingBalance))}
		switch {
		case !on:
			return
		case d.chance(0.3):
			if proof := w.exitProof(w.drawExitOwner()); proof != nil {
				proofs = append(proofs, proof)
				for range d.between(1, 2) {
					w.claim(proof)
				}
			}
		case d.chance(0.2) && len(proofs) > 0:
			w.claim(pick(d, proofs...))
		case d.chance(0.4) && len(money.asked) > 0:
			again := pick(d, money.asked...)
			again.Reference = pick[uint64](d, again.Reference, again.Reference, 7)
			w.deposit(again)
		case len(money.logged)-money.settled > backlogBatches*w.plan.maxBatch:
		case d.chance(0.1):
			fresh.To, fresh.Amount = chain.Key(d.hash()), pick[uint64](d, 1, math.MaxUint64/2, math.MaxUint64)
			w.deposit(fresh)
		default:
			w.deposit(fresh)
		}
		w.withAny((*node).honest, (*node).checkMoney)
		w.after(d.span(0, gap), act)
	}
	act()
	return func() { on = false }
}

// demandBalancedBooks has a healed cluster pay out all that the cap allows, and make every movement final.
func (w *world) demandBalancedBooks() {
	m := w.model
	w.await(checkMoneyArrives, func() string {
		for _, owner := range w.wallets.keys[:exitWallets] {
			if to := owner.Public(); m.claimedBy(to) < m.withdrawnTo(to) && m.money.outflow() < m.rulesAt(m.entries).MaxOutflow {
				if proof := w.exitProof(to); proof != nil {
					w.claim(proof)
				}
				return fmt.Sprintf("%d of %d is paid out", m.claimedBy(to), m.withdrawnTo(to))
			}
		}
		if made := m.batch(m.checkpoint().Tip.ID).moved; made == 0 || made < len(m.money.logged) || m.money.settled < made {
			return fmt.Sprintf("of %d movements, %d are final and %d settled", len(m.money.logged), made, m.money.settled)
		}
		return ""
	})
	for _, n := range w.nodesWhere((*node).honest) {
		n.checkMoney()
	}
}
