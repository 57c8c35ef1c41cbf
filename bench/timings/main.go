// Timings times every API call and command on a devnet under load, once for each
// number of wallets, and prints a Markdown table. docs/api-timings.md has its figures for payrolls and jobs.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/process"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

var (
	binary = flag.String("kestrel", "bin/kestrel", "the binary to time")
	sizes  = flag.String("wallets", "1000,4000000", "the numbers of wallets, with commas between")
	warmup = flag.Duration("warmup", time.Minute, "how long the load runs first, to make history")
	rows   = flag.String("payroll", "", "time only payrolls, of these numbers of rows, with commas between")
	jobs   = flag.Bool("jobs", false, "time only the jobs of keyholders and grants, by commands, in Go and in TypeScript, whose client must be built")
	ways   = flag.String("by", "command,go,typescript", "the ways to pay a payroll; follower pays in Go through one, new-command and new-typescript pay new accounts, and TypeScript needs its client to be built")
)

// A run is one size's cluster, and where its timings go.
type run struct {
	ctx      context.Context
	dir      string
	wallets  string
	manifest *testnet.Manifest
	table    *table
	started  []*process.Process
	// cpu is what the commands of the present timing have used.
	cpu time.Duration
}

type table struct {
	names []string
	cells map[string][]string
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	t, heads := &table{cells: map[string][]string{}}, strings.Split(cmp.Or(*rows, *sizes), ",")
	if *jobs {
		heads = []string{"The command line", "Go", "TypeScript"}
	}
	for i, head := range heads {
		if r := (&run{ctx: ctx, wallets: "10", table: t}); *jobs {
			r.onDevnet([]func(){func() { r.jobs(false) }, func() { r.jobs(true) }, r.jobsInNode}[i])
			continue
		}
		r, size := &run{ctx: ctx, wallets: head, table: t}, must.Get(strconv.Atoi(head))
		if *rows == "" {
			heads[i] += " wallets"
			r.onDevnet(r.underLoad)
		} else {
			heads[i], r.wallets = head+" rows", strconv.Itoa(size+payers)
			r.onDevnet(func() { r.payrolls(size) })
		}
	}
	fmt.Printf("| ms: median (worst) | %s |\n|---%s|\n", strings.Join(heads, " | "), strings.Repeat("|--:", len(heads)))
	for _, name := range t.names {
		fmt.Printf("| %s | %s |\n", name, strings.Join(t.cells[name], " | "))
	}
}

func (r *run) onDevnet(work func()) {
	r.dir = must.Get(os.MkdirTemp("", "kestrel-timings"))
	defer os.RemoveAll(r.dir)
	defer func() {
		for _, p := range slices.Backward(r.started) {
			_ = p.Stop() // the timings are taken
		}
	}()
	r.time("`devnet`, until ready", 1, func(int) {
		p := r.start("devnet", "--dir", r.path("net"), "--validators", "2", "--standby", strconv.Itoa(strings.Count(*ways, "follower")), "--wallets", r.wallets)
		r.until(p, func() bool { r.manifest, _ = devnet.Read(r.path("net")); return r.manifest != nil })
	})
	work()
}

func (r *run) underLoad() {
	// The last two wallets are kept from the load, for the timed orders and nonce payments.
	load := r.start("load", "--cluster", r.path("net"), "--wallets", strconv.Itoa(r.manifest.Wallets-2),
		"--rate", "3000", "--for", "20m", "--whale", "--seed", "1", "--drain", "1s", "--out", r.path("load.rec"))
	began := time.Now()
	r.until(load, func() bool { return time.Since(began) > *warmup })
	seen := r.sample()
	r.calls(seen)
	r.watchlists(seen)
	r.commands(seen)
	r.group()
	must.Do(load.Failure())
}

func (r *run) path(name string) string { return filepath.Join(r.dir, name) }

func (r *run) genesis() string { return filepath.Join(r.manifest.Nodes[0].Home, home.GenesisFile) }
func (r *run) nodes() []string { return []string{r.manifest.Nodes[0].API, r.manifest.Nodes[1].API} }

func (r *run) client(nodes ...string) *client.Client {
	return must.Get(client.New(client.Config{Genesis: must.Get(client.ReadGenesis(r.genesis())), Anchor: r.manifest.Anchor.API, Nodes: nodes}))
}

func (r *run) start(args ...string) *process.Process {
	p := must.Get(process.Start(r.path(args[0]+".log"), nil, *binary, args...))
	r.started = append(r.started, p)
	return p
}

func (r *run) until(p *process.Process, done func() bool) {
	for ; !done(); time.Sleep(10 * time.Millisecond) {
		must.Do(p.Failure())
		must.Do(r.ctx.Err())
	}
}

// time runs f so many times, one after the other, and notes the median and the worst.
func (r *run) time(name string, times int, f func(i int)) {
	took := make([]time.Duration, times)
	r.cpu = 0
	for i := range took {
		began := time.Now()
		f(i)
		took[i] = time.Since(began)
	}
	r.note(name, took)
}

func (r *run) note(name string, took []time.Duration) {
	slices.Sort(took)
	cell := milliseconds(took[len(took)/2])
	if len(took) > 1 {
		cell += " (" + milliseconds(took[len(took)-1]) + ")"
	}
	if r.table.cells[name] == nil {
		r.table.names = append(r.table.names, name)
	}
	r.table.cells[name] = append(r.table.cells[name], cell)
	log.Printf("%s wallets: %s: %s ms, and %s ms of the command's CPU", r.wallets, name, cell, milliseconds(r.cpu/time.Duration(len(took))))
}

func milliseconds(d time.Duration) string {
	if d < 10*time.Millisecond {
		return strconv.FormatFloat(d.Seconds()*1000, 'f', 1, 64)
	}
	return strconv.FormatInt(d.Milliseconds(), 10)
}
