package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/internal/lab/check"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

type loadCommand struct {
	Cluster string   `group:"Where" placeholder:"PATH" help:"A devnet's or testnet's folder, or its JSON file. It gives the defaults for the rest of this group."`
	Nodes   []string `group:"Where" placeholder:"URL" help:"The nodes to use."`
	Anchor  string   `group:"Where" placeholder:"URL" help:"The anchor, or its members with commas. Without it, resets are not measured."`
	Wallets int      `group:"Where" help:"How many test wallets the chain opened with."`
	Family  string   `group:"Where" help:"The test wallets' family (default: devnet)."`
	Balance uint64   `group:"Where" help:"Each test wallet's opening balance, which most overdrafts just exceed (default: a testnet's)."`
	Plain   bool     `group:"Where" help:"The cluster is another system, with no anchor or receipts."`

	Rate         int           `group:"What" default:"1000" help:"Valid payments a second, over all parts."`
	For          time.Duration `group:"What" default:"30s" help:"How long to send. A drill ends by itself."`
	Phases       []string      `group:"What" placeholder:"RATE:TIME[:warmup][:new=PERCENT]" help:"A schedule in place of --rate and --for. With new, so many payments open an account. A last phase with no time runs until the drill ends."`
	Seed         uint64        `group:"What" help:"Draws the traffic (default: random). All parts need the same."`
	Orders       float64       `group:"What" placeholder:"PERCENT" help:"This share of the senders pays by orders, and the rest by nonces."`
	Transactions float64       `group:"What" placeholder:"SHARE" help:"This share of the senders, from 0 to 1, pays by transactions. With any, workers also race to pay and cancel splits and payrolls."`
	Grants       bool          `group:"What" help:"With --transactions, thieves also race revocations, and merchants capture holds."`
	Whale        bool          `group:"What" help:"One sender makes a tenth of all payments."`
	Crowd        bool          `group:"What" help:"Nine payments in ten go to the first five nodes."`
	Resend       int           `group:"What" help:"At a reset, send so many rolled-back payments again."`
	Respend      int           `group:"What" help:"At a reset, try to spend so many rolled-back nonces on other payments."`
	Storm        int           `group:"What" help:"Status and receipt queries a second, over all parts."`
	Part         string        `group:"What" default:"1/1" help:"This machine's share of the senders. Part 1 runs the drill."`
	Start        int64         `group:"What" placeholder:"UNIX" help:"When to begin, in Unix seconds, so that parts begin together."`
	Drain        time.Duration `group:"What" default:"150s" help:"How long to wait at the end for every payment to be final."`

	Senders        int           `group:"Clients" help:"Only so many wallets send (default: all)."`
	OneOpener      bool          `group:"Clients" help:"One sender of each part opens all of its new accounts."`
	OverdraftEvery int           `group:"Clients" default:"50" help:"One payment in so many can't pay."`
	AnyOrder       bool          `group:"Clients" help:"Retry in random order, and ignore what a 429 advises."`
	RetryRate      int           `group:"Clients" help:"The most resends a second, over all parts (default: half the rate)."`
	GiveUp         time.Duration `group:"Clients" help:"Stop sending a payment so long after it was due (default: never)."`
	Alone          int           `group:"Clients" help:"Payments a second from wallets that post one in JSON, on a connection of their own, and wait for it."`
	KeepAlive      bool          `group:"Clients" help:"Those wallets share open connections, as behind a proxy."`
	OneCall        bool          `group:"Clients" help:"Those wallets wait in the post itself, and not in a second call."`
	Abandon        int           `group:"Clients" help:"First leave so many payments at each node, behind nonces that never come. A later load needs a new chain."`

	Drill     int           `group:"Drill" placeholder:"BLOCKS" help:"Force a reset that discards at least so many blocks."`
	Token     string        `group:"Drill" help:"The anchor operator's token (default: the cluster's)."`
	KeySeed   string        `group:"Drill" help:"The seed that the testnet was made from, if its homes are not on this machine."`
	Lag       time.Duration `group:"Drill" default:"4s" help:"The nodes' views of the anchor lag by 0 up to this."`
	Lagged    bool          `group:"Drill" help:"Set those lags though there is no drill. They stay after the load."`
	HoldAt    time.Duration `group:"Drill" default:"20s" help:"When to start holding proofs."`
	Flood     int           `group:"Drill" help:"Small registrations to post besides a join, a leave and changes of stake."`
	Newcomers uint8         `group:"Drill" placeholder:"PERCENT" help:"In place of a small change, all standbys join with this share of the new stake. At 100 the validators leave."`
	After     time.Duration `group:"Drill" default:"60s" help:"How long to go on after the deadline."`

	Out   string `default:"load.rec" help:"Where to save the record, for kestrel check."`
	Judge bool   `default:"true" negatable:"" help:"Work out the figures at the end. A large run can leave that to kestrel check."`
}

func (c *loadCommand) Run(ctx context.Context) error {
	config, err := c.config(ctx)
	if err != nil {
		return err
	}
	// Find out now, not after the run, if the record can't be saved.
	trial, err := os.CreateTemp(filepath.Dir(c.Out), ".load-")
	if err == nil {
		err = errors.Join(trial.Close(), os.Remove(trial.Name()))
	}
	if err != nil {
		return fmt.Errorf("can't save the record as %s: %w", c.Out, err)
	}
	fmt.Printf("seed %d, part %s, %d wallets, %d nodes\n", config.Plan.Seed, c.Part, config.Plan.Wallets, len(config.Nodes))
	record, err := load.Run(ctx, config)
	if record == nil {
		return err
	}
	if err := record.Save(c.Out); err != nil {
		return err
	}
	if err != nil {
		return fmt.Errorf("%w; the record so far is in %s", err, c.Out)
	}
	if !c.Judge {
		return nil
	}
	report := check.Judge(check.Evidence{Parts: []check.Part{{Record: record}}})
	fmt.Printf("\n%s\nSaved %s. While the cluster is up, run: kestrel check %[2]s\n", report.Summary(), c.Out)
	return verdict(report)
}

func (c *loadCommand) config(ctx context.Context) (config load.Config, err error) {
	cluster, err := c.cluster()
	if err != nil {
		return config, err
	}
	config = load.Config{Plain: c.Plain, Crowd: c.Crowd, Resend: c.Resend, Respend: c.Respend, Storm: c.Storm, Drain: c.Drain,
		Progress: func(p load.Progress) { fmt.Println(p) }, Say: func(news string) { fmt.Println("      ", news) }}
	config.Habits = load.Habits{AnyOrder: c.AnyOrder, RetryRate: c.RetryRate, GiveUp: c.GiveUp,
		Alone: c.Alone, OneCall: c.OneCall, KeepAlive: c.KeepAlive, Abandon: c.Abandon}
	if c.Start != 0 {
		config.Start = time.Unix(c.Start, 0)
	}
	config.Nodes, err = nodeURLs(c.Nodes, cluster)
	if err != nil {
		return config, err
	}
	if anchor := cmp.Or(c.Anchor, cluster.AnchorURL()); anchor != "" && !c.Plain {
		members, err := nodeURLs(strings.Split(anchor, ","), &testnet.Manifest{})
		if err != nil {
			return config, err
		}
		config.Anchor = strings.Join(members, ",")
	}
	config.Plan, err = c.plan(cluster)
	if err == nil && c.Lagged && config.Plan.Part == 0 {
		err = c.setLags(ctx, cluster, &config)
	}
	if err != nil || c.Drill == 0 {
		return config, err
	}
	config.Drill = &load.Drill{Token: cmp.Or(c.Token, cluster.Anchor.Token), MaxLag: c.Lag, HoldAt: c.HoldAt,
		Blocks: c.Drill, Flood: c.Flood, After: c.After}
	if config.Plan.Part == 0 && config.Anchor != "" {
		config.Drill.Members, err = c.members(ctx, cluster, config.Anchor)
	}
	if c.Newcomers > 100 {
		return config, fmt.Errorf("--newcomers is %d; want a percentage", c.Newcomers)
	} else if c.Newcomers > 0 {
		config.Drill.Changes = load.Newcomers(config.Drill.Members, int(c.Newcomers))
	}
	return config, err
}

func (c *loadCommand) setLags(ctx context.Context, cluster *testnet.Manifest, config *load.Config) error {
	if config.Anchor == "" || len(cluster.Nodes) == 0 {
		return errors.New("--lagged needs a --cluster that has an anchor")
	}
	members, err := c.members(ctx, cluster, config.Anchor)
	if err != nil {
		return err
	}
	anchor := remote.NewClient(config.Anchor, chain.Key{})
	defer anchor.Close()
	return anchor.SetFaults(ctx, cmp.Or(c.Token, cluster.Anchor.Token), remote.Faults{Lag: load.Lags(config.Plan.Seed, members, c.Lag)})
}

func (c *loadCommand) cluster() (*testnet.Manifest, error) {
	if c.Cluster == "" {
		if len(c.Nodes) == 0 || c.Wallets == 0 {
			return nil, errors.New("name the cluster with --cluster, or with --nodes and --wallets")
		}
		return &testnet.Manifest{}, nil
	}
	if info, err := os.Stat(c.Cluster); err != nil || !info.IsDir() {
		return testnet.ReadManifest(c.Cluster)
	}
	if cluster, err := devnet.Read(c.Cluster); err == nil {
		return cluster, nil
	} else if _, missing := os.Stat(filepath.Join(c.Cluster, testnet.ManifestFile)); missing != nil {
		return nil, err
	}
	return testnet.ReadManifest(filepath.Join(c.Cluster, testnet.ManifestFile))
}

// nodeURLs cleans the addresses that were given, or else returns the cluster's.
func nodeURLs(given []string, cluster *testnet.Manifest) (urls []string, err error) {
	for _, address := range strings.Fields(strings.Join(given, " ")) {
		url, err := client.CleanURL(address)
		if err != nil {
			return nil, err
		}
		urls = append(urls, url)
	}
	if len(urls) == 0 {
		for _, node := range cluster.Nodes {
			urls = append(urls, node.API)
		}
	}
	return urls, nil
}

func (c *loadCommand) plan(cluster *testnet.Manifest) (load.Plan, error) {
	plan := load.Plan{Seed: cmp.Or(c.Seed, 1+rand.Uint64N(1<<32)), Orders: c.Orders, Transactions: c.Transactions, Grants: c.Grants, Whale: c.Whale, OneOpener: c.OneOpener, Senders: c.Senders, OverdraftEvery: c.OverdraftEvery,
		Wallets: cmp.Or(c.Wallets, cluster.Wallets), Family: cmp.Or(c.Family, cluster.Family, keys.DevnetFamily)}
	plan.Balance = cmp.Or(c.Balance, cluster.Balance, testnet.Balance(plan.Wallets))
	part, parts, _ := strings.Cut(strings.ReplaceAll(c.Part, " ", ""), "/")
	var errs [2]error
	plan.Part, errs[0] = strconv.Atoi(part)
	plan.Parts, errs[1] = strconv.Atoi(parts)
	plan.Part--
	if errors.Join(errs[:]...) != nil || plan.Parts < 1 {
		return plan, fmt.Errorf("--part is %q; want a share such as 2/3", c.Part)
	}
	if plan.Parts > 1 && (c.Seed == 0 || c.Start == 0) {
		return plan, errors.New("the parts of a load need the same --seed and --start")
	}
	for _, text := range c.Phases {
		phase, err := load.ParsePhase(text)
		if err != nil {
			return plan, err
		}
		plan.Phases = append(plan.Phases, phase)
	}
	if len(plan.Phases) == 0 {
		plan.Phases = []load.Phase{{Rate: c.Rate, For: c.For}}
	}
	last := &plan.Phases[len(plan.Phases)-1]
	if c.Drill != 0 {
		last.For = 0
	} else if last.For == 0 {
		return plan, errors.New("without a drill, the last phase needs a time")
	}
	return plan, plan.Validate()
}

// members finds the nodes' keys, and their stakes after any earlier registrations.
func (c *loadCommand) members(ctx context.Context, cluster *testnet.Manifest, anchorURL string) (members []load.Member, err error) {
	anchor := remote.NewClient(anchorURL, chain.Key{})
	defer anchor.Close()
	entries, err := anchor.AllEntries(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the anchor's log: %w", err)
	}
	for i, node := range cluster.Nodes {
		key := testnet.NodeKey(c.KeySeed, i)
		if c.KeySeed == "" {
			if key, err = keyfile.Read(filepath.Join(node.Home, home.KeyFile)); err != nil {
				return nil, fmt.Errorf("a drill needs the nodes' homes, or --key-seed: %w", err)
			}
		}
		if key.Public() != node.Key {
			return nil, fmt.Errorf("node %d has the key %s, which its home or --key-seed does not give", i, node.Key)
		}
		member := load.Member{Key: key, Stake: node.Stake, Address: node.Address}
		for _, entry := range entries {
			if r := entry.Registration; r != nil && r.Key == node.Key {
				member.Stake, member.Address = r.Stake, cmp.Or(r.Address, member.Address)
			}
		}
		members = append(members, member)
	}
	return members, nil
}
