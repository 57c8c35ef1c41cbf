// Package check judges a record against Kestrel's promises. It reads nothing but the record.
package check

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// Promise is what a violation breaks. PROMISES.md lists the rules under each.
type Promise string

// The five promises, and what holds them up.
const (
	Agreement     Promise = "1 agreement"
	Finality      Promise = "2 finality"
	Registrations Promise = "3 registrations"
	AtMostOnce    Promise = "4 at most once"
	Liveness      Promise = "5 liveness"
	Orders        Promise = "orders"
	Transactions  Promise = "transactions"
	Escrow        Promise = "escrow"
	Postings      Promise = "postings"
	Ledger        Promise = "ledger"
	Receipts      Promise = "receipts"
	Proofs        Promise = "proofs"
	Carry         Promise = "carry"
	Fallback      Promise = "fallback"
	Summaries     Promise = "summaries"
	Keys          Promise = "keys"
	Renewals      Promise = "renewals"
	Custody       Promise = "custody"
	Archives      Promise = "archives"
	Overload      Promise = "overload"
	Waiting       Promise = "waiting"
	CutOff        Promise = "cut off"
	Group         Promise = "group"
	Speed         Promise = "speed"
	Rules         Promise = "rules"
	Followers     Promise = "followers"
	Snapshots     Promise = "snapshots"
	Interface     Promise = "interface"
	// Coverage means that the record is too thin to show anything, which is no pass.
	Coverage Promise = "coverage"
)

// Options says what the record's maker intended.
type Options struct {
	MinResets  int
	EveryFault bool  // the record must have each kind of fault, and a node that had to say that it was cut off
	Gone       []int // nodes that need not have caught up at the end
	LostDisks  []int // if the faults are not known, the only nodes that were wiped or restored
}

// Report is the verdict.
type Report struct {
	Violations map[Promise][]string
	Counts     map[string]int
	Resets     []string
}

// audit is one check in progress. Each stage builds on what the ones before it worked out.
type audit struct {
	*record.Record
	*Report
	chain spec.Hash
	anchorView
	chainView
	ledgerView
	orderView
	transactionView
	escrowView
	queueView
	spells    [][]spell // for each node
	lostDisks []int
	liars     map[spec.Hash]record.Time // since when
}

// Run checks a record.
func Run(r *record.Record, options Options) *Report {
	a := &audit{Record: r, Report: &Report{Violations: map[Promise][]string{}, Counts: map[string]int{}}, chain: r.Genesis.ChainID()}
	a.lostDisks = options.LostDisks
	options.Gone = slices.Concat(options.Gone, a.findLiars())
	a.findSpells()
	a.checkAnchor()
	a.checkBlocks()
	a.checkSignatures()
	a.checkFinality()
	a.checkMovements()
	a.findTransactions()
	a.checkLedger()
	a.checkYields()
	a.checkEscrow()
	a.checkForces()
	a.checkClosing()
	a.checkFeed()
	a.checkAccounts()
	a.checkOrders()
	a.checkOrderLists()
	a.checkTransactions()
	a.findQueues()
	a.checkReceipts()
	a.checkRolledBack()
	a.checkProofs()
	h := a.health()
	a.checkLiveness(h)
	// An older recorder left out what these rules go by. Its record fails for want of a survey.
	if r.Survey.From != 0 {
		a.checkWholeNodes(h)
		a.checkCutOff(h)
		a.checkFreshness()
		a.checkWaits()
		a.checkEvents()
		a.checkPages()
	}
	a.checkCovers()
	a.checkAged()
	a.checkFirstStarts()
	a.checkAttempts()
	a.checkRenewals()
	a.checkSuspensions()
	a.checkCustody()
	a.checkWords()
	a.checkArchives(options.Gone)
	a.checkOrphans(h)
	// Older nodes had other rules for a full queue.
	if r.Version > 2 {
		a.checkOverload(h)
		a.checkVigils(h)
		a.checkCancels()
	}
	if r.Version > 6 {
		a.checkGroup(h)
		a.checkSpeed()
		a.checkAmendments()
		a.checkPace(h)
		a.checkFollowers()
		a.checkDamage(h)
	}
	a.checkRecovery(options.Gone)
	a.checkSurvey(options.Gone)
	for _, surprise := range r.Surprises {
		a.violate(Interface, "%s", surprise)
	}
	a.checkCoverage(options)
	return a.Report
}

func (a *audit) violate(promise Promise, format string, args ...any) {
	a.Violations[promise] = append(a.Violations[promise], fmt.Sprintf(format, args...))
}

func (a *audit) count(name string) { a.Counts[name]++ }

// at shows a time as the recorder's progress lines do.
func (a *audit) at(t record.Time) string { return fmt.Sprintf("%.3fs", float64(t-a.Start)/1000) }

func (a *audit) who(c record.Call) string {
	return fmt.Sprintf("node %d at %s", c.Node, a.at(c.Answered))
}

// Print writes the counts, the resets and the first violations of each promise.
func (r *Report) Print(w io.Writer) {
	const shown = 8
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(w, "%9d  %s\n", r.Counts[name], name)
	}
	for _, line := range r.Resets {
		fmt.Fprintln(w, line)
	}
	for _, promise := range slices.Sorted(maps.Keys(r.Violations)) {
		found := r.Violations[promise]
		fmt.Fprintf(w, "VIOLATED: %s, %d times\n", promise, len(found))
		for _, line := range found[:min(shown, len(found))] {
			fmt.Fprintln(w, "  "+line)
		}
	}
}
