// Package check owns the verdict on a load: whether the cluster kept its five
// promises, and how long the clients waited. It works from outside, on what
// clients, the anchor's log and signed votes showed, and shares no logic with the
// nodes: it has its own ledger, its own reading of the log and its own receipt table.
package check

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
)

// A Promise names what a violation broke: one of the five, or the rules for payments, the escrow and receipts.
type Promise string

// The promises.
const (
	Agreement     Promise = "agreement"     // one block a fork and height; no signature for a lower fork after a higher
	Finality      Promise = "finality"      // anchored blocks stay, and only they are called final
	Registrations Promise = "registrations" // no accepted proof leaves out an overdue registration
	AtMostOnce    Promise = "at_most_once"  // a rolled-back payment is re-included at most once, or reported dropped
	Liveness      Promise = "liveness"      // after a reset, blocks commit in 10 s and anchor in 2 minutes
	Ledger        Promise = "ledger"        // results and balances match the model
	Escrow        Promise = "escrow"        // each deposit is credited once, and only final withdrawals are paid out, once and within the cap
	Receipts      Promise = "receipts"      // receipts are true, and change only as their table allows
)

// A Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// maxViolations bounds how many are listed for each promise, since one fault can touch millions of payments.
const maxViolations = 20

type violations []Violation

func (v *violations) add(promise Promise, format string, args ...any) {
	count := 0
	for _, other := range *v {
		if other.Promise == promise {
			count++
		}
	}
	if count >= maxViolations {
		return
	}
	if violation := (Violation{promise, fmt.Sprintf(format, args...)}); !slices.Contains(*v, violation) {
		*v = append(*v, violation)
	}
}

// Evidence is all that was observed of one run.
type Evidence struct {
	Parts []Part
	// Votes are in the order that they arrived.
	Votes []SeenVote
	// Outages are when a quorum, the anchor or all provers were kept down. The liveness bounds start after them.
	Outages []Span
}

// A Part is one load's record, and what the nodes said afterwards. Without an Inspection, the ledger goes unchecked.
type Part struct {
	Record     *load.Record
	Inspection *Inspection
}

// A Span is a stretch of time.
type Span struct{ From, To time.Time }

// Validate says why the parts are not those of one load, if so. Judge takes only evidence that passes.
func (e *Evidence) Validate() error {
	if len(e.Parts) == 0 {
		return errors.New("there is no record to check")
	}
	first := e.Parts[0].Record
	taken := map[int]bool{}
	for _, part := range e.Parts {
		r := part.Record
		switch {
		case r.ChainID != first.ChainID:
			return errors.New("the records are of different chains")
		case r.Plan.Seed != first.Plan.Seed || r.Plan.Parts != first.Plan.Parts || !slices.Equal(r.Plan.Phases, first.Plan.Phases):
			return errors.New("the records are of different loads: their seeds, phases or numbers of parts differ")
		case taken[r.Plan.Part]:
			return fmt.Errorf("part %d is given twice", r.Plan.Part+1)
		case part.Inspection != nil && !part.Inspection.Of(r):
			return fmt.Errorf("the inspection of part %d belongs to another record", r.Plan.Part+1)
		}
		taken[r.Plan.Part] = true
	}
	return nil
}

// A judge holds the evidence, and what follows from the anchor's log and the blocks.
type judge struct {
	Evidence
	violations
	log *anchorLog
	// firstHeights has the lowest height of each fork, from the log or else the blocks seen.
	firstHeights map[chain.Fork]chain.Height
	// firstPaid has when each of a part's payments was first known to have paid.
	firstPaid map[*load.Record][]time.Duration
}

// Judge checks the evidence against the promises, and works out the figures. It needs no cluster.
func Judge(evidence Evidence) *Report {
	j := &judge{Evidence: evidence, firstHeights: map[chain.Fork]chain.Height{}, firstPaid: map[*load.Record][]time.Duration{}}
	j.readLog()
	j.findForks()
	j.checkBlocks()
	j.checkVotes()
	for _, part := range j.Parts {
		j.checkFinals(part.Record)
		j.checkPayments(part)
		j.checkTrails(part.Record)
		if part.Inspection != nil {
			for _, v := range part.Inspection.Violations {
				j.add(v.Promise, "%s", v.Detail)
			}
		}
	}
	report := j.measure()
	report.Proved.Verified, report.Proved.Unanswered = j.checkProofs()
	report.Jobs = j.checkJobs()
	j.checkLiveness(report.Resets)
	report.Violations = append([]Violation{}, j.violations...)
	report.PromisesHeld = len(j.violations) == 0
	report.Unchecked = j.unchecked()
	if report.Proved.Verified == 0 {
		report.Unchecked = append(report.Unchecked, "the proofs of final receipts: none was verified")
	}
	return report
}

// unchecked says what the evidence was too thin to show.
func (j *judge) unchecked() []string {
	gaps := []string{}
	if len(j.log.entries) == 0 {
		gaps = append(gaps, "finality, registrations and resets: the anchor's log was not recorded")
	}
	if slices.ContainsFunc(j.Parts, func(p Part) bool { return p.Inspection == nil }) {
		gaps = append(gaps, "the ledger, and reports of dropped payments: the nodes were not inspected")
	}
	if slices.ContainsFunc(j.Parts, func(p Part) bool { return p.Inspection != nil && p.Inspection.Trusted > 0 }) {
		gaps = append(gaps, "the funds of senders that are no test wallets: the chain opened with other accounts too")
	}
	refusals := map[string]int{}
	for _, part := range j.Parts {
		if jobs := part.Record.Traffic.JobsLeftOut; jobs > 0 {
			gaps = append(gaps, fmt.Sprintf("%d jobs: they were left out while too many were open", jobs))
		}
		if part.Inspection != nil {
			for code, count := range part.Inspection.Errors {
				refusals[string(code)] += count
			}
		}
	}
	if len(refusals) > 0 {
		gaps = append(gaps, "the questions that nodes did not answer"+listCounts(refusals))
	}
	isUnended := func(job load.Job) bool { return len(job.Tries) > 0 && !job.Ended }
	if slices.ContainsFunc(j.Parts, func(p Part) bool { return slices.ContainsFunc(p.Record.Jobs, isUnended) }) {
		gaps = append(gaps, "the fate of some transactions: their workers had not ended when the load did")
	}
	if len(j.Votes) == 0 {
		gaps = append(gaps, "what validators signed: no votes were observed")
	}
	if parts := j.Parts[0].Record.Plan.Parts; len(j.Parts) < parts {
		gaps = append(gaps, fmt.Sprintf("%d of the load's %d parts: their records were not given", parts-len(j.Parts), parts))
	}
	return gaps
}
