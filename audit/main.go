// Command audit checks Kestrel's promises from outside. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"harbor.example/audit/check"
	"harbor.example/audit/drill"
	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
	"harbor.example/audit/testnet"
)

const usage = `usage:
  audit local  -kestrel BINARY -dir DIR   start a cluster here, break it, record and check
  audit record -testnet DIR -out FILE     load a running cluster, force resets and record
  audit check  FILE                       check a record
Each takes -h.`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	commands := map[string]func(context.Context, *flag.FlagSet) error{"local": local, "record": remote, "check": checkFile}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	if err := commands[os.Args[1]](ctx, flag.NewFlagSet(os.Args[1], flag.ExitOnError)); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

// plan is what both ways of recording share.
type plan struct {
	seed                            uint64
	rate                            float64
	liars                           []int
	duration, lying, settle, survey time.Duration
}

func parsePlan(flags *flag.FlagSet) (p plan) {
	p.seed = rand.Uint64N(1e9)
	flags.Func("seed", "the seed of the load, resets and faults; new by default", func(text string) (err error) {
		p.seed, err = strconv.ParseUint(text, 10, 64)
		return err
	})
	flags.Float64Var(&p.rate, "rate", 200, "typical payments a second")
	flags.DurationVar(&p.duration, "duration", 200*time.Second, "how long faults go on; the load lasts for one more reset")
	flags.DurationVar(&p.settle, "settle", 125*time.Second, "the longest wait afterwards for all to be final")
	flags.DurationVar(&p.survey, "survey", 2*time.Minute, "the longest time for the last questions; a record that lacks some fails")
	_ = flags.Parse(os.Args[2:]) // exits on an error
	if !(p.rate >= 1 && p.rate <= 10_000) || p.duration <= 0 || p.duration > 30*time.Minute || flags.NArg() > 0 {
		fmt.Fprintln(os.Stderr, "audit: -rate must be 1 to 10000, -duration up to 30m, and there are no other arguments")
		os.Exit(2)
	}
	fmt.Println("seed:", p.seed)
	return p
}

// play records a run. The cluster is nil if faults are someone else's business.
func (p plan) play(ctx context.Context, net *testnet.Net, cluster *drill.Cluster) (*recorder.Recorder, *record.Record, error) {
	r, err := recorder.Start(ctx, net, p.seed, p.liars)
	if err != nil {
		return nil, nil, err
	}
	recorder.Await(ctx, time.Minute, func() bool { return r.Terms().Checkpoint.Height > 0 })
	clients, endClients := context.WithCancel(ctx)
	defer endClients()
	troubleErr := p.trouble(ctx, clients, r, cluster)
	r.Say("settling")
	r.Settle(ctx, p.settle)
	endClients()
	r.Say("surveying")
	survey, endSurvey := context.WithTimeout(ctx, p.survey)
	defer endSurvey()
	surveyErr := r.Survey(survey)
	r.Say("done")
	return r, r.Stop(), errors.Join(troubleErr, surveyErr)
}

// trouble makes the load, the resets and the faults. One last reset follows the
// faults, so that every record has one after which the fifth promise must hold.
func (p plan) trouble(ctx, clients context.Context, r *recorder.Recorder, cluster *drill.Cluster) error {
	load, endLoad := context.WithCancel(ctx)
	resets, endResets := context.WithCancel(ctx)
	nearDeadline := make(chan time.Duration)
	var group sync.WaitGroup
	var payErr, haltErr, faultErr, memberErr, rulesErr error
	// The load withdraws about this much in four minutes.
	escrowErr := r.OpenEscrow(ctx, uint64(p.rate*12_000))
	r.Bank(load)
	group.Go(func() { payErr = r.Pay(load, clients, p.rate) })
	if cluster != nil {
		cluster.StrandOrphans(ctx, r)
		haltErr = errors.Join(cluster.JoinCold(ctx, r), cluster.LoseKey(ctx, r), cluster.LoseRecords(ctx, r), cluster.LoseQuorum(ctx, r), cluster.FailSingly(ctx, r))
	}
	tokenErr := drill.TryTokens(ctx, r)
	r.Surge(ctx)
	faults, endFaults := context.WithTimeout(ctx, p.duration)
	defer endFaults()
	group.Go(func() { drill.Resets(resets, r, nearDeadline) })
	if cluster != nil {
		var beside sync.WaitGroup
		beside.Go(func() { memberErr = cluster.HarassMembers(faults, r) })
		beside.Go(func() { rulesErr = cluster.Amend(ctx, r, p.duration) })
		faultErr = cluster.Sabotage(faults, r, nearDeadline)
		beside.Wait()
	}
	<-faults.Done()
	if cluster != nil && faultErr == nil {
		faultErr = cluster.Corrupt(ctx, r)
		recorder.Sleep(ctx, p.lying)
	}
	r.Say("faults must end now; one more reset follows")
	healed := record.Now() + 2*record.Second
	fork := r.Terms().Fork
	recorder.Await(ctx, 30*time.Second+8*r.Net.Genesis.Epoch, func() bool {
		if record.Now() < healed {
			fork = r.Terms().Fork
		}
		return r.Terms().Fork > fork
	})
	endResets()
	if cluster != nil {
		rulesErr = errors.Join(rulesErr, r.ChangeRules(ctx, map[string]string{"close_after": "10s"}, 0))
	}
	recorder.Sleep(ctx, 20*time.Second) // with the settling, the promised 30 s
	endLoad()
	group.Wait()
	return errors.Join(escrowErr, payErr, haltErr, tokenErr, faultErr, memberErr, rulesErr)
}

func local(ctx context.Context, flags *flag.FlagSet) error {
	binary := flags.String("kestrel", "kestrel", "the program under audit")
	dir := flags.String("dir", "audit-run", "a new folder for the homes, the logs and the record")
	hostile := flags.String("hostile", "hostile", "the program that plays a lying validator")
	lying := flags.Duration("lying", 15*time.Second, "how long a validator lies before the last reset, as it does through that one")
	p := parsePlan(flags)
	p.lying = *lying
	cluster, err := drill.Launch(*binary, *hostile, *dir, p.seed, p.rate)
	if err != nil {
		return err
	}
	watcher, r, err := p.play(ctx, cluster.Net, cluster)
	if r != nil {
		err = errors.Join(err, cluster.CloseChain(ctx, watcher))
	}
	crashes := cluster.Close()
	if r == nil {
		return err
	}
	var agedErr, carryErr error
	r.Carries, carryErr = cluster.OfferCarries(ctx)
	r.Aged, agedErr = cluster.AgeAnchor(ctx)
	r.FaultsKnown, r.Surprises = true, append(r.Surprises, crashes...)
	return errors.Join(err, agedErr, carryErr, r.Save(filepath.Join(*dir, "record.json.gz")), judge(r, check.Options{MinResets: 3, EveryFault: true}))
}

func remote(ctx context.Context, flags *flag.FlagSet) error {
	dir := flags.String("testnet", "", "a folder from `kestrel testnet`, with testnet.json and every node's home")
	out := flags.String("out", "record.json.gz", "where to write the record")
	var liars []int
	flags.Func("liars", "nodes, like 3,17, whose homes a hostile program runs", nodeList(&liars))
	p := parsePlan(flags)
	p.liars = liars
	net, err := testnet.Read(*dir)
	if err != nil {
		return err
	}
	_, r, err := p.play(ctx, net, nil)
	if r == nil {
		return err
	}
	return errors.Join(err, r.Save(*out))
}

func checkFile(_ context.Context, flags *flag.FlagSet) error {
	options := check.Options{MinResets: 3}
	flags.Func("resets", "fail if the record has fewer resets (default 3)", func(text string) (err error) {
		options.MinResets, err = strconv.Atoi(text)
		return err
	})
	flags.Func("gone", "nodes, like 3,17, that were left down or cut off at the end on purpose", nodeList(&options.Gone))
	flags.Func("lost-disks", "the only nodes that were wiped or restored; without it, any that restarted is excused as if it was", nodeList(&options.LostDisks))
	_ = flags.Parse(os.Args[2:]) // exits on an error
	if flags.NArg() != 1 {
		return errors.New("check takes its flags and then one record file")
	}
	r, err := record.Load(flags.Arg(0))
	if err != nil {
		return err
	}
	return judge(r, options)
}

func nodeList(nodes *[]int) func(string) error {
	return func(list string) error {
		for field := range strings.SplitSeq(list, ",") {
			node, err := strconv.Atoi(strings.TrimSpace(field))
			if err != nil {
				return err
			}
			*nodes = append(*nodes, node)
		}
		return nil
	}
}

func judge(r *record.Record, options check.Options) error {
	report := check.Run(r, options)
	report.Print(os.Stdout)
	if len(report.Violations) > 0 {
		return fmt.Errorf("FAILED with seed %d", r.Seed)
	}
	fmt.Println("PASSED with seed", r.Seed)
	return nil
}
