package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/check"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/process"
	"harbor.example/kestrel/internal/lab/proxy"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

const (
	// bootLimit bounds the wait for the nodes to be ready, before the load and after it.
	bootLimit = 3 * time.Minute
	// bootByWallet allows a slow core to derive each wallet at the first start.
	bootByWallet = 5 * time.Microsecond
	// overrunLimit is how far past twice its expected length a run may go.
	overrunLimit = 3 * time.Minute
	// failedDrain bounds the wait for final receipts after a step has failed.
	failedDrain = 15 * time.Second
)

// Options say how to run a scenario.
type Options struct {
	// Binary is the program that the nodes and the anchor run.
	Binary string
	// UpgradeBinary is the one that a step calls the new build.
	UpgradeBinary string
	// HostileBinary is internal/lab/hostile, for a scenario that corrupts nodes.
	HostileBinary string
	// Dir is where the run makes its own folder. Empty means the system's temporary one.
	Dir string
	// Logs, if not empty, is a folder that gets the processes' logs and the clients' record.
	Logs string
	// Seed fixes keys, wallets, traffic and random faults. 0 means a new one.
	Seed uint64
	// Out gets the milestones, and a line of progress at each ProgressEvery.
	Out           io.Writer
	ProgressEvery time.Duration
}

// A run is one scenario in progress.
type run struct {
	*Scenario
	Options
	plan    *testnet.Plan
	chainID chain.Hash
	cluster *devnet.Cluster
	network *proxy.Network // nil unless a step needs it
	// memberNetwork is the same for the anchor's members. All their callers count as one more member, and so do each site's nodes.
	memberNetwork *proxy.Network
	anchor        *anchorView
	eavesdropper  *eavesdropper
	started       time.Time

	// Only the steps change these.
	faults      remote.Faults
	chosen      []int
	turns       []chain.Position
	proposer    int
	lastStart   time.Time
	hostile     *process.Process
	hostileKeys map[chain.Key]bool
	switched    bool
	dueEpoch    uint64
	proofsHeld  atomic.Bool
	crashes     atomic.Int64
	// crashing has the machines that a crash loop has begun to kill.
	crashing sync.Map

	mu     sync.Mutex // guards Out and report
	report Report
}

// Run plays a scenario, and leaves no process or data behind. An error means that
// it could not start; whatever goes wrong after that is in the report.
func Run(ctx context.Context, s *Scenario, options Options) (*Report, error) {
	if s.needsHostile() && options.HostileBinary == "" {
		return nil, fmt.Errorf("%s corrupts nodes, so it needs --hostile-binary: build ./internal/lab/hostile", s.Name)
	}
	options.Seed = cmp.Or(options.Seed, 1+rand.Uint64N(1e15))
	r := &run{Scenario: s, Options: options, faults: remote.Faults{Lag: map[chain.Key]time.Duration{}}}
	r.report = Report{Scenario: s.Name, Unmet: []string{}}
	parent := cmp.Or(r.Dir, os.TempDir())
	for _, folder := range []string{parent, cmp.Or(r.Logs, parent)} {
		if err := os.MkdirAll(folder, 0o755); err != nil {
			return nil, err
		}
	}
	dir, err := os.MkdirTemp(parent, "kestrel-"+s.Name+"-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := r.prepare(dir); err != nil {
		return nil, err
	}
	// A seed gives the same chain each time, whose members would wait for the set of an earlier run's reset.
	notes, _ := home.OpenNotes() // the members do without a missing folder too
	if err := notes.Forget(r.chainID); err != nil {
		return nil, err
	}
	defer func() { _ = notes.Forget(r.chainID) }() // the next run of this seed tries again
	defer r.cluster.Kill()
	defer func() { r.hostile.Kill() }()
	if s.needsProxies() {
		r.network, err = listenProxies(r.plan.Nodes)
		if err != nil {
			return nil, err
		}
		defer r.network.Close()
	}
	if s.needsMemberProxies() {
		r.memberNetwork, err = listenMemberProxies(r.plan.Anchors(), len(s.Cluster.Sites))
		if err != nil {
			return nil, err
		}
		defer r.memberNetwork.Close()
	}
	if err := r.separateSites(); err != nil {
		return nil, err
	}
	r.eavesdropper, err = newEavesdropper(r.plan)
	if err != nil {
		return nil, err
	}

	var watchers sync.WaitGroup
	defer watchers.Wait()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	watchers.Go(func() { r.eavesdropper.listen(watching) })
	watchers.Go(func() { r.unmet(r.anchor.follow(watching)) })
	if err := r.boot(ctx); err != nil {
		return nil, err
	}
	if err := r.play(ctx); err != nil {
		return nil, err
	}
	stopWatching()
	watchers.Wait()
	r.report.Passed = r.report.PromisesHeld && len(r.report.Unmet) == 0
	return &r.report, nil
}

// prepare checks that the run fits on this machine, and writes the homes.
func (r *run) prepare(dir string) error {
	memory, disk, err := free(dir)
	if err != nil {
		return err
	}
	r.report.Notes, err = r.fit(memory, disk)
	if err != nil {
		return err
	}
	r.report.Notes = append(r.report.Notes, r.slowProcessor(cpu.X86.HasAVX512IFMA)...)
	fmt.Fprintf(r.Out, "%s: %s\n", r.Name, r.Description)
	for _, note := range r.report.Notes {
		fmt.Fprintln(r.Out, note)
	}
	fmt.Fprintf(r.Out, "Starting an anchor of %d, %d validators and %d on standby, with %d wallets (seed %d).\n",
		r.Cluster.Anchors, r.Cluster.Validators, r.Cluster.Standby, r.Cluster.Wallets, r.Seed)
	members, places, err := r.places()
	if err == nil && r.Cluster.Signers {
		err = r.giveSigners(places)
	}
	if err != nil {
		return err
	}
	r.plan, err = testnet.NewPlan(r.rules(strconv.FormatUint(r.Seed, 10)), members[0], places)
	if err != nil {
		return err
	}
	r.plan.MoreAnchors, r.plan.Progress = members[1:], r.Out
	if err := r.plan.WriteAll(dir, r.nodeConfig()); err != nil {
		return err
	}
	r.chainID, r.anchor = r.plan.Genesis.ChainID(), newAnchorView(r.plan.AnchorURL(), r.plan.Genesis)
	r.cluster = &devnet.Cluster{
		Manifest: r.plan.Manifest(dir), Dir: dir, Logs: r.Logs, Binary: r.Binary,
		Env: []string{fmt.Sprintf("GOMAXPROCS=%d", r.Cluster.Cores)},
	}
	r.cluster.Disks = r.disks()
	r.signFloods()
	return r.declareSigners()
}

func (r *run) places() (members []testnet.Endpoint, places []testnet.Place, err error) {
	if runtime.GOOS == "linux" {
		anchor, places := testnet.OnOwnAddresses(r.size(), r.needsProxies())
		members = testnet.Beside(anchor, int(r.Cluster.Anchors), r.needsMemberProxies())
		for i := range places {
			if site := r.Cluster.Sites.of(i); site >= 0 {
				places[i].AnchorURL = doorURLs(members, site)
			}
		}
		return members, places, nil
	}
	if r.needsProxies() || r.needsMemberProxies() {
		return nil, nil, errors.New("partitions and delays need Linux, where each node can have its own loopback address")
	}
	first, places, err := testnet.OnFreePorts(r.size())
	if err != nil {
		return nil, nil, err
	}
	members, err = testnet.FreePorts(int(r.Cluster.Anchors) - 1)
	return append([]testnet.Endpoint{first}, members...), places, err
}

func (r *run) boot(ctx context.Context) error {
	limit := bootLimit + time.Duration(r.Cluster.Wallets)*bootByWallet
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("the cluster was not running after %s", limit.Round(time.Second)))
	defer cancel()
	warm := where(r.size(), func(i int) bool { return !r.Cluster.Cold.has(i) })
	// Whichever node of a pair comes first is the active one.
	if err := r.cluster.Boot(ctx, slices.DeleteFunc(slices.Clone(warm), r.isStandby)); err != nil {
		return err
	}
	if err := r.cluster.StartAll(ctx, slices.DeleteFunc(slices.Clone(warm), func(i int) bool { return !r.isStandby(i) })); err != nil {
		return err
	}
	return until(ctx, func() bool { return r.eavesdropper.top().Height > 0 && r.eavesdropper.mesh.Stats().Links == len(warm) })
}

// play runs the steps beside the load, and then judges what happened.
func (r *run) play(ctx context.Context) error {
	firstTerm := r.anchorTerm(ctx)
	r.started = time.Now()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	var outages []check.Span
	var wg sync.WaitGroup
	wg.Go(func() { outages = r.watchOutages(watching) })
	stepping, stopStepping := context.WithCancelCause(watching)
	loading, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	wg.Go(func() {
		err := r.takeSteps(stepping)
		r.unmet(err)
		stopStepping(nil)
		// The faults that a failed timeline leaves behind may keep payments from ever being final.
		if err != nil && wait.For(watching, failedDrain) == nil {
			abandon(errors.New("some payments were not final soon after the failed step"))
		}
	})
	wg.Go(func() {
		if until(stepping, func() bool { return r.cluster.Failure() != nil }) == nil {
			stopStepping(errors.New("a process stopped by itself"))
		}
	})
	var payouts sync.WaitGroup
	payouts.Go(func() { r.unmet(r.payOut(loading)) })
	payouts.Go(func() { r.unmet(r.moveMoney(loading, stepping)) })
	record, err := load.Run(loading, r.loadConfig(stepping.Done()))
	payouts.Wait()
	stopWatching()
	wg.Wait()
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	if record == nil {
		return err
	}
	r.unmet(err)
	r.report.Elections = max(r.anchorTerm(ctx)-firstTerm, 0)
	r.judge(ctx, record, outages)
	if r.Logs != "" {
		return record.Save(filepath.Join(r.Logs, "record.json.gz"))
	}
	return nil
}

func (r *run) takeSteps(ctx context.Context) error {
	limit := 2*r.length() + overrunLimit
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("the steps were not done after %s", limit))
	defer cancel()
	for i := range r.Steps {
		if err := r.take(ctx, &r.Steps[i]); err != nil {
			return fmt.Errorf("step %d (%s): %w", i+1, &r.Steps[i], err)
		}
	}
	r.say("The load stops. Waiting until every payment is final.")
	return nil
}

func (r *run) take(ctx context.Context, step *Step) error {
	if err := r.await(ctx, step.At); err != nil {
		return err
	}
	if step.Members.given() {
		if err := r.choose(ctx, step.Members); err != nil {
			return err
		}
	}
	if step.Say != "" || step.Do != "wait" {
		r.say(cmp.Or(step.Say, step.String()))
	}
	if step.Proposer {
		step = new(*step)
		step.Nodes = Nodes{indexes: []int{r.proposer}}
	}
	if step.WholeSite {
		step = r.widen(*step)
		r.say(fmt.Sprintf("The site has the nodes %s.", step.Nodes))
	}
	began := time.Now()
	if step.Do == "start" && step.Nodes.given() {
		r.lastStart = began
	}
	if err := actions[step.Do].run(r, ctx, step); err != nil {
		return err
	}
	if step.Within.Duration > 0 {
		r.say(fmt.Sprintf("%s took %.2f s", step.Do, time.Since(began).Seconds()))
	}
	return nil
}

func (r *run) loadConfig(stop <-chan struct{}) load.Config {
	plan := r.Load.plan(r.plan.Wallets)
	plan.Seed, plan.Family = r.Seed, r.plan.Family
	var shown time.Duration
	return load.Config{
		Plan: plan, Habits: r.Load.habits(),
		Nodes:  r.urls(where(r.size(), func(i int) bool { return !r.Load.Nodes.given() || r.Load.Nodes.has(i) })),
		Anchor: r.plan.AnchorURL(),
		Crowd:  r.Load.Crowd, Resend: int(r.Load.Resend), Respend: int(r.Load.Respend), Storm: int(r.Load.Storm),
		Stop: stop, Say: r.say,
		HoldersAway: func() bool { return r.Expect.Fallback && len(r.up()) < r.size() },
		Progress: func(p load.Progress) {
			if elapsed := p.Elapsed.Round(time.Second); elapsed-shown >= r.ProgressEvery {
				shown = elapsed
				r.print(p.String())
			}
		},
	}
}

func (r *run) urls(nodes []int) (urls []string) {
	for _, i := range nodes {
		urls = append(urls, r.cluster.Manifest.Nodes[i].API)
	}
	return urls
}
