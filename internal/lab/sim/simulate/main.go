// Command simulate runs a range of simulator seeds on all cores, replays a saved plan, or prints one run's trace.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/internal/base/numberflag"
	"harbor.example/kestrel/internal/lab/sim"
)

func main() {
	first := numberflag.Define[uint64](flag.CommandLine, "seed", 1, "the first seed")
	count := numberflag.Define(flag.CommandLine, "count", 1, "how many seeds to run")
	validators := numberflag.Define(flag.CommandLine, "validators", 0, "the size of the first set; 0 lets each seed pick 1 to 10")
	workers := numberflag.Define(flag.CommandLine, "workers", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	trace := flag.Bool("trace", false, "print the trace of the first seed, and run no other")
	coalition := flag.Bool("coalition", false, "have the Byzantine validators act as one, and adapt to what they see")
	load := flag.Bool("load", false, "have large batches, a crowd that may overload the machines, and heavier hostile clients")
	transactions := flag.Bool("transactions", false, "add wallets that pay, repeat and cancel by transactions")
	orders := flag.Bool("orders", false, "add workers that pay, repeat, cancel and stop orders")
	money := flag.Bool("money", false, "add deposits, withdrawals and claims; implies -group")
	closing := flag.Bool("closing", false, "add forced withdrawals, and end with the death of the chain, which must close and pay everybody; implies -money and -transactions")
	rules := flag.Bool("rules", false, "add operators who change the rules; implies -group")
	group := flag.Bool("group", false, "run the anchor as one, three or five members, with faults of their own")
	tree := flag.Bool("tree", false, "add up to 30 followers, and have nodes lie to them")
	outages := flag.Bool("outages", false, "take nodes away for so long that the anchor suspends them (implies -group)")
	signers := flag.Bool("signers", false, "keep the keys in signers, with faults of their own")
	quick := flag.Bool("quick", false, "have quick blocks in a set that behaves as a large one, with deputies and batches that are cut ahead")
	outcomes := flag.Bool("outcomes", false, "let a vote that breaks a rule pass, to show what harm it goes on to do")
	planFile := flag.String("plan", "", "replay the saved plan in this `file`; -count is then the number of its variations")
	variation := numberflag.Define[uint64](flag.CommandLine, "variation", 0, "the first variation of -plan; all but 0 draw new delays and payments")
	saveIn := flag.String("save-in", sim.FailedPlansDir(), "the `folder` for the plans of the seeds that fail")
	saveAll := flag.Bool("save-all", false, "also save the plans of the seeds that pass")
	flag.Parse()
	flag.Visit(func(f *flag.Flag) {
		forBoth, forPlans := slices.Contains([]string{"count", "workers", "trace"}, f.Name), f.Name == "plan" || f.Name == "variation"
		switch {
		case forPlans && *planFile == "":
			refuse("-" + f.Name + " needs the file of a saved plan")
		case !forBoth && !forPlans && *planFile != "":
			refuse("-" + f.Name + " is for seeds, and can't go with -plan")
		}
	})
	if flag.NArg() > 0 || *count < 1 || *workers < 1 || *validators < 0 || *validators > 1000 {
		refuse("simulate takes only flags; -count and -workers start at 1, and -validators is at most 1,000")
	}
	sim.TuneMemory(800, int64(min(2+*workers, 16))<<30)

	options := sim.Options{Seed: *first, Validators: *validators, Coalition: *coalition, Load: *load, Orders: *orders, Transactions: *transactions, Group: *group, Rules: *rules, Money: *money, Closing: *closing, Outages: *outages, Tree: *tree, Signers: *signers, Quick: *quick, OutcomesOnly: *outcomes}
	out := bufio.NewWriter(os.Stdout)
	if *trace {
		options.Trace, *count = out, 1
	}
	kind, runs := "seed", sim.Sweep(options, *count, *workers)
	if *planFile != "" {
		saved, err := sim.ReadPlan(*planFile)
		if err != nil {
			refuse(err.Error())
		}
		saved.Options.Trace = options.Trace
		kind, runs = "variation", saved.Sweep(*variation, *count, *workers)
	}
	unsaved := false
	totals := totals{started: time.Now(), events: map[string]int{}, seeds: map[string]int{}}
	for number, result := range runs {
		totals.add(result)
		if v := result.Violation; v != nil {
			message := v.Error()
			if *count > 1 {
				message, _, _ = strings.Cut(message, "\n")
			}
			fmt.Fprintf(out, "FAIL %s %d: %s\n", kind, number, message)
		}
		if *planFile == "" && (result.Violation != nil || *saveAll) {
			if path, err := result.Plan.WriteIn(*saveIn); err != nil {
				unsaved = true
				fmt.Fprintf(out, "could not save the plan of seed %d: %v\n", number, err)
			} else {
				fmt.Fprintln(out, "saved", path)
			}
		}
		_ = out.Flush() // the last flush reports any error
	}
	totals.print(out, kind)
	if out.Flush() != nil || totals.failed > 0 || unsaved {
		os.Exit(1)
	}
}

func refuse(why string) {
	fmt.Fprintln(os.Stderr, why)
	os.Exit(2)
}

type totals struct {
	started                                       time.Time
	runs, failed                                  int
	events, seeds                                 map[string]int
	simulated                                     time.Duration
	slowestCommit, slowestAnchoring, slowestFresh time.Duration
}

func (t *totals) add(r sim.Result) {
	t.runs++
	if r.Violation != nil {
		t.failed++
	}
	t.simulated += r.Simulated
	t.slowestCommit = max(t.slowestCommit, r.SlowestCommit)
	t.slowestAnchoring = max(t.slowestAnchoring, r.SlowestAnchoring)
	t.slowestFresh = max(t.slowestFresh, r.SlowestFresh)
	for name, count := range r.Counts {
		t.events[name] += count
		t.seeds[name]++
	}
}

func (t *totals) print(out *bufio.Writer, kind string) {
	fmt.Fprintf(out, "%10s %12s  %s\n", "seeds", "times", "event")
	for _, name := range slices.Sorted(maps.Keys(t.events)) {
		fmt.Fprintf(out, "%10d %12d  %s\n", t.seeds[name], t.events[name], name)
	}
	fmt.Fprintf(out, "%d %ss, %d failed; %s simulated in %s; a healed quorum waited at most %s for a commit and %s for anchoring, and a fresh payment %s\n",
		t.runs, kind, t.failed, t.simulated.Round(time.Second), time.Since(t.started).Round(time.Millisecond), t.slowestCommit, t.slowestAnchoring, t.slowestFresh)
}
