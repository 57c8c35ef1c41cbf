package sim

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// restfulEpoch is the shortest in which the cursor rests for its full 16 blocks.
const restfulEpoch = 128 * time.Second

const (
	commitLimit      = 10 * time.Second
	hostileTurnLimit = 2500 * time.Millisecond
	anchoringLimit   = 2 * time.Minute
	// restLimit allows for the cursor's rest of 16 blocks, with their hostile turns, and a proof.
	restLimit = 30 * time.Second
	// promisedRoundTrip is the longest for which promise 5 is made.
	promisedRoundTrip = 300 * time.Millisecond
	// probeEvery is how often a client makes sure that some payment is waiting for a block.
	probeEvery = 250 * time.Millisecond

	// mostResets in a row may start a healed quorum's clocks again. Endless ones would otherwise never fail.
	mostResets = 100

	// longestLuck is how many heights in a row Byzantine validators may open. With under
	// a third of the stake, chance gives them that many less than once in a billion.
	longestLuck = 19

	checkPayments = "payments keep committing"
	checkTurns    = "nobody picks their turns"
)

// demandProgress holds a healed quorum to the last promise. A further reset starts its clocks again.
func (w *world) demandProgress(owed demand) {
	if owed == nothing {
		w.note("no quorum to heal")
		w.runFor(w.plan.healedFor)
		return
	}
	if owed == payments {
		defer w.keepProbing()()
	}
	healed := w.now
	for resets := 0; !w.demandOfFork(owed, healed); resets++ {
		if w.healed.undone {
			if healed = w.now; !w.healAgain() {
				return
			}
		}
		if resets == mostResets {
			w.fail(checkAnchoring, "%d resets have each come before the last was anchored\n%s", resets, w.describeNodes())
		}
	}
}

// A pace is how long a fork has gone without the kind of block that it owes.
type pace struct {
	fork *forkState
	// last is the newest block that counted. The fork block needs no proposer, so it never does.
	last  chain.Height
	tip   chain.BatchRef
	since chain.Time
	// started says that the first block has come.
	started bool
}

// demandOfFork reports false if a reset comes, or the healed quorum is undone, before the fork has done all that it owes.
func (w *world) demandOfFork(owed demand, healed chain.Time) bool {
	m, fork := w.model, w.model.current()
	began := max(healed, fork.opened)
	from, fromTip := max(fork.reached, fork.base.Height+1), fork.head.Tip
	p, anchored := pace{fork: fork, last: from, tip: fromTip, since: began}, false
	var posted uint64
	for m.current() == fork && !w.healed.undone {
		checkpoint, reached, head := m.checkpoint(), fork.reached, fork.head.Height
		if !anchored && checkpoint.Fork == m.fork() && checkpoint.Height > from {
			anchored = true
			w.result.SlowestAnchoring = max(w.result.SlowestAnchoring, w.now.Sub(began))
		}
		paying := owed != payments || (!checkpoint.Carrying && checkpoint.Tip.Seq > fromTip.Seq)
		// Where the cursor rests, a coalition may register for ever, and its newest need never be all anchored at once.
		if w.plan.epoch < restfulEpoch || w.now.Sub(began) < anchoringLimit-restLimit {
			posted = uint64(len(m.postedIn))
		}
		if anchored && paying && checkpoint.Cursor >= posted && w.now.Sub(healed) >= w.plan.healedFor {
			return true
		}
		if w.now.Sub(began) > anchoringLimit {
			w.fail(checkAnchoring, "the checkpoint is %s\n%s", describeBlock(checkpoint), w.describeNodes())
		}
		w.awaitPace(&p, func() bool {
			return m.current() != fork || w.healed.undone || fork.reached != reached || fork.head.Height != head || len(m.anchored) != int(checkpoint.Height)+1
		})
		w.checkLuck()
		if w.keepsPace(&p, owed) {
			w.result.SlowestCommit = max(w.result.SlowestCommit, w.now.Sub(p.since))
			p.last, p.tip, p.since, p.started = fork.reached, fork.head.Tip, w.now, true
		}
	}
	return false
}

// awaitPace runs until something has moved, and fails if the awaited block is overdue first.
// Only the first block has a fixed limit, since any number of hostile turns can come in a row.
func (w *world) awaitPace(p *pace, moved func() bool) {
	for {
		check, turns := checkCommits, 0
		if p.started {
			check = checkPayments
		}
		if p.started || (w.slowerThanPromised() && p.fork.reached >= p.last) {
			turns = w.hostileTurns(p.last)
		}
		left := p.since.Add(commitLimit + time.Duration(turns)*hostileTurnLimit).Sub(w.now)
		if left <= 0 {
			w.fail(check, "fork %d is at height %d, %s and %d excused turns after height %d\n%s",
				w.model.fork(), p.fork.reached, w.now.Sub(p.since), turns, p.last, w.describeNodes())
		}
		if w.runUntil(left, moved) {
			return
		}
	}
}

// slowerThanPromised reports that some validators are two hops apart, and that those take longer
// than promise 5 assumes. The first block then gets the time for hostile turns that later ones do.
func (w *world) slowerThanPromised() bool {
	return len(w.severed) > 0 && 4*w.plan.latency > promisedRoundTrip
}

// keepsPace reports whether a block that counts has come. The first may be any block.
// Later ones must hold payments if those are owed, or be fresh if no client is paying.
func (w *world) keepsPace(p *pace, owed demand) bool {
	if !p.started || owed != payments {
		return p.fork.reached > p.last
	}
	for b := w.model.batch(p.fork.head.Tip.ID); b.header.Seq > p.tip.Seq; b = b.parent {
		if b.body.Len() > b.body.FirstSigned() || w.wallets.stopped {
			return true
		}
	}
	return false
}

// hostileTurns counts the rounds since a block that a Byzantine validator has led. It stops at the
// end of each rota, or else rounds that fail fast would earn time faster than they use it.
func (w *world) hostileTurns(after chain.Height) (count int) {
	m := w.model
	for height := after; height <= m.current().reached; height++ {
		parent := m.decided[slot{m.fork(), height}]
		rota := w.rotaAfter(parent)
		for _, leader := range rota[:min(len(rota), int(w.roundReached(height+1))+1)] {
			if w.isByzantine(leader) {
				count++
			}
		}
	}
	return count
}

// checkLuck keeps the allowance for hostile turns from covering turns that were not won by chance.
func (w *world) checkLuck() {
	m := w.model
	for back := range chain.Height(longestLuck) {
		parent, decided := m.decided[slot{m.fork(), m.current().reached - back}]
		if !decided || !w.isByzantine(w.rotaAfter(parent).Proposer(0)) {
			return
		}
	}
	w.fail(checkTurns, "Byzantine validators opened the %d heights up to %d", longestLuck, m.current().reached+1)
}

// roundReached is the highest round of a height that an honest node has voted in or is waiting in.
func (w *world) roundReached(height chain.Height) (reached chain.Round) {
	fork, honest := w.model.fork(), w.nodesWhere((*node).honest)
	for _, n := range honest {
		if n.running() {
			if s := n.process.replica.Status(); s.Fork == fork && s.HeadHeight+1 == height {
				reached = max(reached, s.Round)
			}
		}
	}
	for slices.ContainsFunc(honest, func(n *node) bool {
		_, voted := n.signatures.left[chain.Position{Fork: fork, Height: height, Round: reached + 1, Step: chain.Prevote}]
		return voted
	}) {
		reached++
	}
	return reached
}

// keepProbing has one payment waiting at all times, so that a block without payments is the cluster's doing.
// It gives each to a single validator, which must get it to a proposer.
func (w *world) keepProbing() (stop func()) {
	var probe *payment
	var again func()
	stopped := false
	again = func() {
		if stopped || w.wallets.stopped {
			return
		}
		w.after(probeEvery, again)
		accounts := w.model.batch(w.model.head().Tip.ID).accounts
		account := func(sender int) chain.Account { return accounts[w.wallets.keys[sender].Public()] }
		if probe != nil && probe.Nonce == account(probe.sender).Nonce && probe.holder != nil && probe.holder.alive() && probe.holder.pool.Holds(&probe.Payment, probe.id) {
			return
		}
		richest := 0
		for sender := range payingWallets {
			if account(sender).Balance > account(richest).Balance {
				richest = sender
			}
		}
		w.withAny(w.servesClients, func(n *node) {
			to := w.wallets.keys[richest].Public()
			probe = w.signPayment(richest, chain.Payment{
				To: to, Amount: 1, Nonce: account(richest).Nonce, Expires: w.now.Add(longLife).Seconds(), Reference: uint64(len(w.wallets.payments)),
			})
			n.process.submit(probe)
		})
	}
	again()
	return func() { stopped = true }
}

// servesClients reports whether a node is a sound validator that the healed quorum can hear.
func (w *world) servesClients(n *node) bool {
	return n.running() && !n.faulty() && w.members.latest().Has(n.id) &&
		!slices.ContainsFunc(w.partitions, func(p *partition) bool { return p.side[n] })
}
