// Timings times every API call and command on a devnet under load, once for each
// number of wallets, and prints a Markdown table. docs/api-timings.md has the results.
package main

import (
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

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/process"
	"harbor.example/kestrel/internal/lab/testnet"
)

var (
	binary = flag.String("kestrel", "bin/kestrel", "the binary to time")
	sizes  = flag.String("wallets", "1000,4000000", "the numbers of wallets, with commas between")
	warmup = flag.Duration("warmup", time.Minute, "how long the load runs first, to make history")
)

// A run is one size's cluster, and where its timings go.
type run struct {
	ctx      context.Context
	dir      string
	wallets  string
	manifest *testnet.Manifest
	table    *table
	started  []*process.Process
}

type table struct {
	names []string
	cells map[string][]string
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	t, heads := &table{cells: map[string][]string{}}, strings.Split(*sizes, ",")
	for _, wallets := range heads {
		(&run{ctx: ctx, wallets: wallets, table: t}).all()
	}
	fmt.Printf("| ms: median (worst) | %s wallets |\n|---%s|\n", strings.Join(heads, " wallets | "), strings.Repeat("|--:", len(heads)))
	for _, name := range t.names {
		fmt.Printf("| %s | %s |\n", name, strings.Join(t.cells[name], " | "))
	}
}

func (r *run) all() {
	r.dir = must.Get(os.MkdirTemp("", "kestrel-timings"))
	defer os.RemoveAll(r.dir)
	defer func() {
		for _, p := range slices.Backward(r.started) {
			_ = p.Stop() // the timings are taken
		}
	}()
	r.time("`devnet`, until ready", 1, func(int) {
		p := r.start("devnet", "--dir", r.path("net"), "--validators", "2", "--standby", "0", "--wallets", r.wallets)
		r.until(p, func() bool { r.manifest, _ = devnet.Read(r.path("net")); return r.manifest != nil })
	})
	// The last wallet is kept from the load, for the timed payments.
	load := r.start("load", "--cluster", r.path("net"), "--wallets", strconv.Itoa(r.manifest.Wallets-1),
		"--rate", "3000", "--for", "20m", "--whale", "--seed", "1", "--drain", "1s", "--out", r.path("load.rec"))
	began := time.Now()
	r.until(load, func() bool { return time.Since(began) > *warmup })
	seen := r.sample()
	r.calls(seen)
	r.commands(seen)
	must.Do(load.Failure())
}

func (r *run) path(name string) string { return filepath.Join(r.dir, name) }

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
	for i := range took {
		began := time.Now()
		f(i)
		took[i] = time.Since(began)
	}
	slices.Sort(took)
	cell := milliseconds(took[len(took)/2])
	if len(took) > 1 {
		cell += " (" + milliseconds(took[len(took)-1]) + ")"
	}
	if r.table.cells[name] == nil {
		r.table.names = append(r.table.names, name)
	}
	r.table.cells[name] = append(r.table.cells[name], cell)
	log.Println(r.wallets, name, cell)
}

func milliseconds(d time.Duration) string {
	if d < 10*time.Millisecond {
		return strconv.FormatFloat(d.Seconds()*1000, 'f', 1, 64)
	}
	return strconv.FormatInt(d.Milliseconds(), 10)
}
