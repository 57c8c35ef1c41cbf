// Package sim owns the deterministic simulator. From one seed it runs whole
// nodes and the anchor, with their production code, in virtual time and on
// simulated disks and links. It injects faults and Byzantine validators, checks
// the promises against a model at every step, then heals a quorum and demands
// progress.
package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

// Options choose one run.
type Options struct {
	Seed uint64 `toml:"seed"`
	// Validators is the size of the first set. At 0 the seed picks 1 to 10.
	Validators int `toml:"validators,omitempty"`
	// Coalition has the Byzantine validators act as one, and adapt to what they see.
	Coalition bool `toml:"coalition,omitempty"`
	// Load has large batches, a crowd that may overload the machines, and heavier hostile clients.
	Load bool `toml:"load,omitempty"`
	// Orders adds workers that pay, repeat, cancel and stop orders.
	Orders bool `toml:"orders,omitempty"`
	// Transactions adds wallets that sign them.
	Transactions bool `toml:"transactions,omitempty"`
	// Group has the anchor run as its members do, with faults of their own.
	Group bool `toml:"group,omitempty"`
	// Rules adds operators who change the rules. It implies Group.
	Rules bool `toml:"rules,omitempty"`
	// Money adds deposits, withdrawals and claims. It implies Group.
	Money bool `toml:"money,omitempty"`
	// Closing adds forced withdrawals, and ends with the death of the chain, which must then pay everybody. It implies Money and Transactions.
	Closing bool `toml:"closing,omitempty"`
	// Outages take up to three-fifths of the nodes away for so long that the anchor suspends them. It implies Group.
	Outages bool `toml:"outages,omitempty"`
	// Tree adds up to 30 followers, and has nodes lie to them.
	Tree bool `toml:"tree,omitempty"`
	// Signers keep the honest nodes' keys, on machines with faults of their own.
	Signers bool `toml:"signers,omitempty"`
	// Quick has blocks follow each other at once in a set that behaves as a large one, so that turns are ceded and batches cut ahead.
	Quick bool `toml:"quick,omitempty"`
	// OutcomesOnly lets a vote that breaks a rule pass, to show what harm it goes on to do.
	OutcomesOnly bool `toml:"outcomes,omitempty"`
	// Trace, if set, gets a line for each message, fault, commit and log record.
	Trace io.Writer `toml:"-"`
}

// A Result is what one run did.
type Result struct {
	// Violation is nil if every check held.
	Violation *Violation
	// Counts says how often each fault, trick and outcome occurred.
	Counts map[string]int
	// SlowestCommit and SlowestAnchoring are the longest waits that a healed quorum had.
	SlowestCommit, SlowestAnchoring time.Duration
	// SlowestFresh is the longest wait of a payment once all faults had stopped.
	SlowestFresh time.Duration
	Simulated    time.Duration
	// Plan replays the run.
	Plan SavedPlan
}

// A Violation is a check that failed. It ends the run.
type Violation struct {
	Check  string
	At     time.Duration
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %s: %s", v.Check, v.At, v.Detail) }

// Run simulates one seed. The same options always give the same result.
func Run(o Options) Result { return SavedPlan{Options: o}.Replay(0) }

func (o Options) hasGroup() bool { return o.Group || o.Rules || o.Money || o.Outages }

func (o Options) drawPlan() plan {
	p := drawPlan(o.Seed, o.Validators)
	if o.Money {
		p.withdrawals, p.protocol = true, max(p.protocol, release.Escrow)
	}
	if o.Load {
		p = withLoad(p)
	}
	if o.Coalition {
		p = withCoalition(p)
	}
	if o.Transactions {
		p = withTransactions(p)
	}
	if o.Orders {
		p = withOrders(p)
	}
	if o.hasGroup() {
		p = withGroup(p)
	}
	if o.Outages {
		p = withOutages(p)
	}
	if o.Tree {
		p = withTree(p)
	}
	if o.Signers {
		p = withSigners(p)
	}
	if o.Quick {
		p = withQuickBlocks(p)
	}
	return p
}

// Replay runs a saved plan. Variation 0 draws the rest, such as each message's delay, as the seed does. Any other draws it anew.
func (s SavedPlan) Replay(variation uint64) Result {
	o, settings := s.Options, following(s.Plan)
	o.Money, o.Transactions = o.Money || o.Closing, o.Transactions || o.Closing
	w := newWorld(o.drawPlan(), o.Trace)
	w.scheduler = newScheduler(s.Schedule)
	result := w.judge(func() {
		w.plan.follow(settings)
		w.populate()
		w.playStages(o, variation)
	})
	o.Trace = nil
	made := w.scheduler.made // a copy, so that the result does not keep the world alive
	result.Plan = SavedPlan{Options: o, Plan: settings.made, Schedule: &made}
	if result.Violation != nil {
		result.Plan.Failure = fmt.Sprintf("%s at %s", result.Violation.Check, result.Violation.At)
	}
	return result
}

func (w *world) playStages(o Options, variation uint64) {
	w.model.outcomesOnly = o.OutcomesOnly
	if share := pick(newDice(o.Seed, 4), 0, 0, 0, 0, 0, 0.2, 0.5, 1); share > 0 {
		w.thinLinks(share)
	}
	var crowd *crowd
	if o.Load {
		crowd = w.gatherLoad()
	}
	stopPests := w.pester()
	if o.Tree {
		w.corruptTree()
	}
	if variation > 0 { // no node has run yet, so all variations have the same keys, stakes and links
		*w.dice.Rand = *newDice(o.Seed, variation<<8).Rand
	}
	if o.hasGroup() {
		w.demandWholeGroup()
	}
	if o.Outages {
		w.changeRules(chain.Settings{"suspend_after": chain.MinSuspendAfter.String()})
	}
	if o.Money {
		w.switchEscrowOn(pick[uint64](w.dice, openingBalance, 1<<40))
		w.untilHealed(w.keepMovingMoney())
	}
	if o.Closing {
		w.untilHealed(w.keepForcing())
	}
	if o.Rules {
		w.untilHealed(w.keepChangingRules())
	}
	w.sufferChaos()
	if o.hasGroup() {
		w.demandWholeGroup()
	}
	owed := w.healQuorum()
	if w.plan.signatureTime > 0 {
		owed = min(owed, blocks) // payments are promised only while the machines keep up
	}
	w.demandProgress(owed)
	stopPests()
	if crowd != nil {
		w.healAll()
		w.stopLiars()
		crowd.demandRecovery()
	}
	w.demandSettlement()
	w.demandReturns()
	w.stopLiars()
	w.demandNormalWaits()
	w.awaitLedgerRules()
	w.checkNodesRules()
	if o.Money {
		w.demandBalancedBooks()
	}
	if o.Closing {
		w.endChain(drawEnding(o.Seed))
	}
}

func newWorld(p plan, trace io.Writer) *world {
	return &world{plan: p, dice: newDice(p.seed, 1), clock: clock{now: dawn}, trace: trace, counts: map[string]int{}}
}

// judge plays a run to its end. Checks fail by panicking, since they
// run deep inside callbacks, and a panic in a node is a failure too.
func (w *world) judge(play func()) (result Result) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			w.result.Violation = cause
		default:
			w.result.Violation = &Violation{"panic", w.now.Sub(dawn), fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		result = w.result
		result.Counts, result.Simulated = w.counts, w.now.Sub(dawn)
	}()
	play()
	return
}

func (w *world) fail(check, format string, args ...any) {
	panic(&Violation{check, w.now.Sub(dawn), fmt.Sprintf(format, args...)})
}

// must is for errors that no fault explains.
func (w *world) must(err error) {
	if err != nil {
		w.fail("unexpected error", "%v", err)
	}
}
