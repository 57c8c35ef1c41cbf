package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
)

// A Report is the verdict and the figures. docs/measuring.md defines each.
type Report struct {
	PromisesHeld  bool    `json:"promises_held"`
	Validators    int     `json:"validators"`
	Wallets       int     `json:"wallets"`
	CommittedPerS float64 `json:"committed_per_s"`
	SteadyP99     Seconds `json:"steady_p99_s"`
	FinalP99      Seconds `json:"final_p99_s"`
	WorstFinalP99 Seconds `json:"worst_final_p99_s"`
	FinalityPause Seconds `json:"longest_finality_pause_s"`
	Resets        []Reset `json:"resets"`

	Violations []Violation `json:"violations"`
	// Unchecked says what the evidence could not show.
	Unchecked []string `json:"unchecked"`
	Seed      uint64   `json:"seed,string"`
	// Sent counts overdrafts too. Lost counts the payments that could have paid and never did.
	Sent      int          `json:"payments_sent"`
	Lost      int          `json:"payments_lost"`
	Steady    Spread       `json:"steady"`
	Final     Spread       `json:"final"`
	Phases    []Phase      `json:"phases"`
	Resources Resources    `json:"resources"`
	Traffic   load.Traffic `json:"traffic"`
	Coverage  Coverage     `json:"compared_with_model"`
	Votes     int          `json:"votes_checked"`
	Series    []Second     `json:"-"`
	// WorstFinal are the waits behind WorstFinalP99, of the payments that were due from the second WorstFinalAt on.
	WorstFinal   Spread   `json:"worst_final"`
	WorstFinalAt int      `json:"worst_final_at_s"`
	Excused      []Outage `json:"excused"`
	Proved       Proved   `json:"final_receipts"`
	// Recovery is how long after a burst the p99 was normal again. It is absent if there was no burst, and null if that never came.
	Recovery *Seconds `json:"recovery_s,omitempty"`
	// Alone are the waits of wallets that post one payment and wait for its receipt.
	Alone    Spread    `json:"alone,omitzero"`
	Openings *Openings `json:"openings,omitempty"`
	Storm    *Storm    `json:"storm,omitempty"`
	Jobs     *Jobs     `json:"jobs,omitempty"`
	// Growth is absent after a short load.
	Growth *Growth `json:"growth,omitempty"`

	inspected []string
	// wholeLoad is the load's parts divided by those that were given, whose rates are all that the report has.
	wholeLoad float64
}

// An Outage is when the test withheld proofs or a quorum, from the start of the load.
type Outage struct {
	From Seconds `json:"from_s"`
	To   Seconds `json:"to_s"`
}

// A Reset holds the figures of one missed deadline. Its waits count from that deadline.
type Reset struct {
	BlocksDiscarded    int     `json:"blocks_discarded"`
	PaymentsRolledBack int     `json:"payments_rolled_back"`
	ReceiptsRevoked    int     `json:"receipts_revoked"`
	ReplayP99          Seconds `json:"replay_p99_s"`
	LiveP99            Seconds `json:"live_p99_s"`
	FirstCommit        Seconds `json:"first_commit_s"`
	Anchored           Seconds `json:"anchored_s"`

	// Wait is the reset wait: the worse of ReplayP99 and LiveP99.
	Wait     Seconds    `json:"reset_wait_s"`
	Longest  Seconds    `json:"longest_wait_s"`
	Replay   Spread     `json:"replay"`
	Live     Spread     `json:"live"`
	Fork     chain.Fork `json:"fork"`
	Deadline time.Time  `json:"deadline"`
	// At is the deadline, from the start of the load.
	At Seconds `json:"at_s"`
	// ReceiptsAsked were asked for by ID as their blocks were announced. ReceiptsLate did not agree at once.
	ReceiptsAsked int `json:"receipts_asked"`
	ReceiptsLate  int `json:"receipts_late"`

	Storm *Storm `json:"storm,omitempty"`
}

// A Phase holds the figures of one rate.
type Phase struct {
	Rate          int       `json:"offered_per_s"`
	Seconds       Seconds   `json:"duration_s"`
	Warmup        bool      `json:"warmup"`
	CommittedPerS float64   `json:"committed_per_s"`
	Steady        Spread    `json:"steady"`
	Resources     Resources `json:"resources"`
}

func (r *Report) addPart(part Part) {
	sum, traffic := &r.Traffic, part.Record.Traffic
	if sum.Refusals == nil {
		sum.Refusals, sum.Queries = map[string]int{}, map[string]int{}
	}
	for code, count := range traffic.Refusals {
		sum.Refusals[code] += count
	}
	for answer, count := range traffic.Queries {
		sum.Queries[answer] += count
	}
	r.Sent += part.Record.Sent
	sum.Duplicates += traffic.Duplicates
	sum.Resends += traffic.Resends
	sum.GaveUp += traffic.GaveUp
	sum.Abandoned += traffic.Abandoned
	sum.Respends += traffic.Respends
	sum.Raced += traffic.Raced
	sum.WorstDelayMS = max(sum.WorstDelayMS, traffic.WorstDelayMS)
	if part.Inspection != nil {
		r.inspected = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.inspected, part.Inspection.Nodes))))
		c, more := r.Coverage, part.Inspection.Coverage
		r.Coverage = Coverage{max(c.Nodes, more.Nodes, len(r.inspected)), max(c.Payments, more.Payments), c.Blocks + more.Blocks,
			c.Balances + more.Balances, c.Receipts + more.Receipts,
			max(c.Transactions, more.Transactions), c.Statements + more.Statements, c.Records + more.Records, c.Unanswered + more.Unanswered}
	}
}

// Summary is the report for people.
func (r *Report) Summary() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-14s%s\n", label, fmt.Sprintf(format, args...))
	}
	line("Load", "%d validators, %d wallets; %d payments sent, %d lost; %.0f committed a second", r.Validators, r.Wallets, r.Sent, r.Lost, r.CommittedPerS)
	if r.Steady.Payments > 0 {
		line("To committed", "%s", r.Steady)
	}
	line("To final", "%s", r.Final)
	line("Worst final", "%s, due in the %d s from %d s", r.WorstFinal, worstSeconds, r.WorstFinalAt)
	if r.FinalityPause > 0 {
		line("", "finality paused for %s at most; the anchor checks hashes, not validity proofs", r.FinalityPause)
	}
	for _, outage := range r.Excused {
		line("", "proofs or a quorum were withheld from %s to %s", outage.From, outage.To)
	}
	if p := r.Proved; p.Verified+p.Unanswered > 0 {
		line("Verified", "%d final receipts by their proofs, and %d had none; their nodes were behind the streams by %s", p.Verified, p.Unanswered, p.Behind)
	}
	for i, p := range r.Phases {
		if len(r.Phases) > 1 {
			line(fmt.Sprint("Phase ", i+1), "%d offered, %.0f committed a second: %s", p.Rate, p.CommittedPerS, p.Steady)
			if p.Resources.Validators > 0 {
				line("", "%s", p.Resources.median(p.CommittedPerS*r.wholeLoad))
			}
		}
	}
	if g := r.Growth; g != nil {
		line("Growth", "from the middle third to the last, at the worst node: memory %+.0f MB, disk %+.0f MB", g.MemoryMB, g.DiskMB)
	}
	if r.Recovery != nil {
		line("Recovery", "from the burst's end to a p99 under %s: %s", normalWait, *r.Recovery)
	}
	if r.Alone.Payments > 0 {
		line("Sent alone", "%s", r.Alone)
	}
	if o := r.Openings; o != nil {
		line("New accounts", "by rich payers: %s", o.Rich)
		line("", "by others: %s", o.Ordinary)
		line("", "which were overtaken by: %s", o.Overtaken)
	}
	if r.Jobs != nil {
		line("Jobs", "%s", r.Jobs)
	}
	for _, x := range r.Resets {
		line(fmt.Sprint("Fork ", x.Fork), "reset wait %s; %d blocks and %d payments rolled back; %d receipts revoked",
			x.Wait, x.BlocksDiscarded, x.PaymentsRolledBack, x.ReceiptsRevoked)
		line("  replayed", "%s", x.Replay)
		line("  live", "%s", x.Live)
		line("  new fork", "first block after %s, anchored after %s; %d receipts asked for by ID, %d late", x.FirstCommit, x.Anchored, x.ReceiptsAsked, x.ReceiptsLate)
		if x.Storm != nil {
			line("  storm", "%d queries answered a second round the deadline; %d in the worst second", x.Storm.Mean, x.Storm.Least)
		}
	}
	if r.Storm != nil && len(r.Resets) == 0 {
		line("Storm", "%d queries answered a second; %d in the worst second", r.Storm.Mean, r.Storm.Least)
	}
	if u := r.Resources; u.Validators > 0 {
		line("A validator", "%s (most: %.2f cores, %.0f MB, %.2f MB/s)", u.median(r.CommittedPerS*r.wholeLoad), u.Cores.Max, u.MemoryMB.Max, u.SentMBPerS.Max)
	}
	if t := r.Traffic; t.Resends+len(t.Refusals) > 0 {
		line("Setbacks", "%d payments resent%s", t.Resends, listCounts(t.Refusals))
	}
	if t := r.Traffic; t.GaveUp+t.Abandoned > 0 {
		line("Given up", "%d payments by their clients; %d others were left behind gaps", t.GaveUp, t.Abandoned)
	}
	if len(r.Traffic.Queries) > 0 {
		line("Queries", "by outcome%s", listCounts(r.Traffic.Queries))
	}
	if r.Traffic.WorstDelayMS > 100 {
		line("Client", "fell up to %d ms behind its schedule, which counts in the waits", r.Traffic.WorstDelayMS)
	}
	if c := r.Coverage; c.Nodes > 0 {
		line("Model", "replayed %d payments; compared %d balances, %d receipts and %d blocks on %d nodes; %d unanswered",
			c.Payments, c.Balances, c.Receipts, c.Blocks, c.Nodes, c.Unanswered)
	}
	if c := r.Coverage; c.Transactions > 0 {
		line("", "replayed %d transactions; added up %d statements, and verified %d lasting records", c.Transactions, c.Statements, c.Records)
	}
	for _, gap := range r.Unchecked {
		line("Not checked", "%s", gap)
	}
	for _, v := range r.Violations {
		line("BROKEN", "%s: %s", v.Promise, v.Detail)
	}
	if r.PromisesHeld && r.Lost > 0 {
		line("Promises", "held, BUT %d payments that could have paid never did", r.Lost)
	} else if r.PromisesHeld {
		line("Promises", "held")
	}
	return b.String()
}

func listCounts(counts map[string]int) (list string) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		list += fmt.Sprintf("; %d %q", counts[name], name)
	}
	return list
}
