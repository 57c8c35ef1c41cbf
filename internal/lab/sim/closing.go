package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

const closeAfter = 20 * time.Second

// deaths end a chain in ways that no rescue mends.
var deaths = map[string]func(*world){
	"all are lost": func(w *world) { each(w.nodes, (*node).halt) },
	"one is left": func(w *world) {
		byStake := slices.SortedFunc(slices.Values(w.nodesWhere(isMember)), func(a, b *node) int { return cmp.Compare(w.members.stakeOf(a.id), w.members.stakeOf(b.id)) })
		each(byStake[min(1, len(byStake)-1):], (*node).halt)
	},
	"no movement settles": func(w *world) {
		w.model.closing.unsettling = true
		w.deposit(api.Deposit{ID: "never-settled", To: w.drawExitOwner(), Amount: 1})
	},
	"none reaches the anchor": func(w *world) { each(w.nodes, func(n *node) { w.untilHealed(cutFromAnchor(n)) }) },
}

// The steps of a closing, at each of which the anchor may be restored.
const (
	standingStill = "the chain stands still"
	aboutToClose  = "it is about to close"
	justClosed    = "it has just closed"
	partlyPaid    = "some are paid"
	allPaid       = "all are paid"
)

var closingSteps = []string{standingStill, aboutToClose, justClosed, partlyPaid, allPaid}

// An ending is the story of a chain from its death to its last payout.
type ending struct {
	death string
	// restoreAt are steps. From the closing on, a restore may go back to when the chain still ran.
	restoreAt []string
	farBack   bool
	// returns brings the validators back once the chain has closed.
	returns bool
}

func drawEnding(seed uint64) ending {
	d := newDice(seed, 23)
	return ending{
		death:     pick(d, "all are lost", "one is left", "none reaches the anchor", "no movement settles"),
		restoreAt: someOf(d, closingSteps, pick(d, 0, 0.3, 0.7)), farBack: d.chance(0.5), returns: d.chance(0.6),
	}
}

func (w *world) closeSoon() {
	w.changeRules(chain.Settings{"close_after": closeAfter.String(), "suspend_after": "0s"})
}

func (w *world) closingLimit() time.Duration {
	return max(closeAfter, 3*w.model.epochLength()) + 3*w.model.epochLength() + service.LastChance + wholeLimit
}

// endChain has a healed chain die while money moves. It must then close, and pay every account once, whatever is restored.
func (w *world) endChain(e ending) {
	g, closing := w.group, &w.model.closing
	w.closeSoon()
	running := g.copyDisks()
	stopMoney := both(w.keepMovingMoney(), w.keepForcing())
	w.runFor(w.dice.span(time.Second, 5*time.Second))
	w.note("death: " + e.death)
	deaths[e.death](w)
	w.runFor(5 * time.Second)
	backup, backedUp := g.copyDisks(), w.anchor.authority.Log().Frozen()
	reach := func(step string, reached func() bool) {
		if !w.runUntil(w.closingLimit(), reached) {
			w.fail(checkCloses, "not so: %s\n%s", step, g.describe())
		}
		if slices.Contains(e.restoreAt, step) {
			w.note("restored when " + step)
			// With no validator to hand them back, only a closing makes up for a lost reset or block.
			if closing.closed == nil && (w.model.fork() != backedUp.Fork() || w.model.checkpoint() != backedUp.Checkpoint()) {
				backup, backedUp = g.copyDisks(), w.anchor.authority.Log().Frozen()
			}
			g.checks.mayLoseFrom = backedUp.Len()
			g.restoreToSign(backup)
		}
	}
	reach(standingStill, func() bool { return w.anchor.authority.Log().Standstill().LastedMS > 0 })
	stopMoney()
	reach(aboutToClose, func() bool {
		s := w.anchor.authority.Log().Standstill()
		return (s.LastedMS > 0 && s.LeftMS == 0) || closing.closed != nil
	})
	if e.farBack {
		backup = running
	}
	reach(justClosed, func() bool { return closing.closed != nil })
	if e.returns {
		w.endFaults()
		each(w.nodes, (*node).start)
	}
	claims, unowned := w.writeClaims()
	w.claimAll(claims[:len(claims)/2])
	reach(partlyPaid, func() bool { return true })
	w.claimAll(claims)
	reach(allPaid, func() bool { return true })
	w.claimAll(claims)
	w.runFor(commitLimit)
	w.demandEmptyEscrow(unowned)
}

// copyDisks waits until every member has the whole log.
func (g *anchorGroup) copyDisks() (all []memberDisks) {
	g.w.runUntil(commitLimit, func() bool {
		return !slices.ContainsFunc(g.members, func(m *anchorMember) bool { return m.life == nil || m.life.Length() < g.w.model.entries })
	})
	g.each(func(m *anchorMember) { all = append(all, m.disks.clone()) })
	return all
}

// restoreToSign does as an operator would, who adds --alone if the validators don't answer.
func (g *anchorGroup) restoreToSign(backup []memberDisks) {
	// As in the program. Without it, --alone would sign before a running node could hand back what the backup lacks.
	g.checks.mayCall, g.listenFor = true, authority.RollCallTime
	for i, m := range g.members {
		m.putBack(backup[i])
	}
	if g.each((*anchorMember).start); g.w.runUntil(commitLimit, g.signs) {
		return
	}
	m := pick(g.w.dice, g.members...)
	m.kill()
	m.alone = true
	if m.start(); g.w.runUntil(commitLimit, g.signs) {
		return
	}
	if leader := g.leader(); leader != nil && strings.Contains(leader.life.View().Waiting, "an old copy that lacks") {
		g.killAll() // there is no newer backup, so the operator gives those entries up
		g.each(func(m *anchorMember) { _ = m.memory.Remove(noteName + service.ReachNote) })
		m.alone = true
		g.each((*anchorMember).start)
	}
	if !g.w.runUntil(wholeLimit, g.signs) {
		g.w.fail(checkCloses, "the anchor does not sign with --alone: %s", g.describe())
	}
}

// closedLedger opens a copy of the first disk that reaches the closing's block.
func (w *world) closedLedger() *store.Store {
	for _, n := range shuffled(w.dice, w.nodesWhere((*node).honest)) {
		if books, err := w.openStoreOf(n.index, n.data.Clone()); err == nil && books.Finalize(w.model.closing.closed.Block) == nil {
			return books
		}
	}
	w.fail(checkCloses, "no disk reaches the closing's block")
	return nil
}

// writeClaims returns one for each account that somebody can sign for, and the sum of the rest. It tries every other key on each.
func (w *world) writeClaims() (claims []*tx.Claim, unowned uint64) {
	books, closing, final := w.closedLedger(), &w.model.closing, w.model.closedState()
	for account := range books.FinalAddresses() {
		worth, err := books.ProveWorth(account, trie.MaxClaimBytes, nil)
		w.must(err)
		_, sum, err := worth.Verify()
		w.must(err)
		claim, controller := &tx.Claim{Worth: *worth, To: chain.Key(w.dice.hash())}, final.lasting.Controller(account)
		if controller.Need == 0 {
			controller = tx.OneKey(account)
		} else {
			w.tryToSteal(*claim, tx.OneKey(account), controller)
		}
		if owner := slices.IndexFunc(w.wallets.keys, func(k chain.Signer) bool { return chain.ExitOf(k.Public()) == account }); owner >= 0 {
			claim.To = w.wallets.keys[owner].Public()
		} else if claim.Warrant = w.warrant(controller, claim.Hash(w.chainID, closing.closed.ID)); claim.Warrant == nil {
			unowned += sum
			continue
		}
		_, grants := final.lasting.Grants(account)
		for _, grant := range grants {
			w.tryToSteal(*claim, grant.Keyholders, controller)
		}
		claims, closing.payees[account] = append(claims, claim), claim.To
	}
	return shuffled(w.dice, claims), unowned
}

// warrant returns nil unless the wallets have the keys.
func (w *world) warrant(holders tx.Keyholders, hash chain.Hash) tx.Warrant {
	var signatures []tx.Signature
	for _, key := range w.wallets.keys {
		if by := tx.OneKey(key.Public()).Keys[0]; slices.Contains(holders.Keys, by) {
			signatures = append(signatures, tx.Signature{By: by, Value: key.Sign(hash)})
		}
	}
	warrant, _ := tx.NewWarrant(holders, signatures...)
	return warrant
}

func (w *world) tryToSteal(claim tx.Claim, thieves, controller tx.Keyholders) {
	if thieves.Equal(controller) {
		return
	}
	claim.Warrant = w.warrant(thieves, claim.Hash(w.chainID, w.model.closing.closed.ID))
	if _, err := new(authority.Claims).Check(w.anchor.authority.Log(), w.verifier(), &claim); err == nil {
		w.fail(checkPaidOnce, "keys that don't control %s have claimed it", claim.Account)
	}
	w.counts["a thief's claim refused"]++
}

// claimAll sends each claim until it is answered, and some twice, while leaders die.
func (w *world) claimAll(claims []*tx.Claim) {
	g, open := w.group, 0
	for _, claim := range claims {
		checked, err := new(authority.Claims).Check(w.anchor.authority.Log(), w.verifier(), claim)
		w.must(err)
		var send func()
		send = func() {
			(&anchorClient{g, w.dice.IntN(len(g.members))}).call(func(m *anchorMember, reply func(func())) {
				m.life.Desk().PayOut(checked, func(paid api.PaidOut, err error) {
					reply(func() {
						if err != nil {
							w.after(retryAnchor, send)
						} else if open--; paid.Amount > 0 {
							w.model.checkPayout(paid.Payout)
						}
					})
				})
			}, func(error) { send() })
		}
		for range w.dice.between(1, 2) {
			open++
			w.after(w.dice.span(0, time.Second), send)
		}
	}
	if leader := g.leader(); leader != nil && w.dice.chance(0.5) {
		w.after(w.dice.span(0, time.Second), func() { leader.kill(); w.after(time.Second, leader.start) })
	}
	w.runFor(3 * time.Second)
	w.await(checkCloses, func() string {
		if w.followPayouts(); open > 0 {
			return fmt.Sprintf("%d claims have no answer: %s", open, g.describe())
		}
		return ""
	})
}

// followPayouts is the escrow's payer, which acts once for each ID.
func (w *world) followPayouts() {
	closing := &w.model.closing
	for leader := w.group.leader(); leader != nil; {
		page, err := leader.life.Desk().Payouts(closing.cursor, 3)
		if err != nil || len(page.Payouts) == 0 {
			return
		}
		for _, p := range page.Payouts {
			closing.paid[p.ID] = p.Amount
		}
		closing.cursor = page.Next
	}
}

func (w *world) demandEmptyEscrow(unowned uint64) {
	closing, sum := &w.model.closing, unowned
	w.followPayouts()
	for _, amount := range closing.paid {
		sum += amount
	}
	leader := w.group.leader()
	books, err := leader.life.Desk().Escrow()
	if w.must(err); sum != closing.balance || books.Closed.Balance != sum || books.PaidOut+unowned != sum {
		w.fail(checkBooks, "the payouts and %d that nobody owns add up to %d of %d, and the anchor has %+v", unowned, sum, closing.balance, books)
	}
	for _, n := range w.nodesWhere(func(n *node) bool { return n.honest() && n.running() }) {
		if r := n.process.replica; r.Anchor().Closing() != nil && r.Status().Voting {
			w.fail(checkCloses, "%s votes on a closed chain", n)
		}
	}
}
