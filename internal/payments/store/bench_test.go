package store

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

var wallets = flag.Int("wallets", 4_000_000, "the number of wallets in benchmarks")

// A bench is a store on a real disk, under even traffic, which is the worst for caches and the tree.
type bench struct {
	*Store
	b       *testing.B
	genesis *chain.Genesis
	path    string
	rng     *rand.Rand
	nonces  []uint32
	refs    []chain.BatchRef
}

func newBench(b *testing.B) *bench {
	root, err := ledger.Root(testWallets(*wallets, 1e9), ledgertest.FeeAccount)
	must.Pass(b, err)
	n := &bench{b: b, path: b.TempDir(), rng: rand.New(rand.NewPCG(1, 1)), nonces: make([]uint32, *wallets),
		genesis: &chain.Genesis{Fee: 1, FeeAccount: ledgertest.FeeAccount, MaxBatch: 1 << 20, OrderTable: chain.DefaultOrderTable, LedgerRoot: root}}
	debug.FreeOSMemory()
	n.open()
	n.refs = []chain.BatchRef{n.Base().Tip}
	b.Cleanup(func() { must.Pass(b, n.Close()) })
	return n
}

func (n *bench) open() {
	if n.Store != nil {
		must.Pass(n.b, n.Close())
		n.Store = nil
	}
	dir, err := disk.OS(n.path)
	must.Pass(n.b, err)
	n.Store, err = Open(dir, n.genesis, func() (io.ReadCloser, error) {
		file, w := io.Pipe() // a large ledger's accounts file would take more disk than its snapshot
		go func() { w.CloseWithError(ledger.WriteOpening(w, testWallets(*wallets, 1e9))) }()
		return file, nil
	})
	must.Pass(n.b, err)
}

func (n *bench) tip() chain.BatchRef { return n.refs[len(n.refs)-1] }

func (n *bench) block() chain.Header {
	return chain.Header{Height: chain.Height(n.tip().Seq), Tip: n.tip()}
}

func (n *bench) traffic(count int) []chain.Payment {
	payments := make([]chain.Payment, count)
	for i := range payments {
		from := n.rng.IntN(*wallets)
		payments[i] = chain.Payment{From: ledgertest.Address(from), To: ledgertest.Address(n.rng.IntN(*wallets)), Amount: 1, Nonce: uint64(n.nonces[from])}
		n.nonces[from]++
	}
	return payments
}

func (n *bench) commit(payments []chain.Payment) *chain.Batch {
	batch, err := n.Build(n.tip(), 0, payments, len(payments))
	must.Pass(n.b, err)
	if n.refs = append(n.refs, batch.Header.Ref()); batch.Len() != len(payments) {
		n.b.Fatalf("%d of %d payments entered", batch.Len(), len(payments))
	}
	must.Pass(n.b, n.MoveTo(n.tip()))
	return batch
}

func (n *bench) grow(batches int) {
	for range batches {
		n.commit(n.traffic(3000))
	}
}

// timings reports the median and the worst of each named step.
type timings map[string][]time.Duration

func (t timings) time(name string, step func()) {
	start := time.Now()
	step()
	t[name] = append(t[name], time.Since(start))
}

func (t timings) report(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	for name, times := range t {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-ms")
		b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"-worst-ms")
	}
}

// BenchmarkBlock times one batch at its proposer and at a voter, with the fsync.
func BenchmarkBlock(b *testing.B) {
	for _, size := range []int{3000, 30_000, 200_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			proposer, voter, t := newBench(b), newBench(b), timings{}
			for b.Loop() {
				payments := proposer.traffic(size)
				var batch *chain.Batch
				t.time("build", func() { batch = proposer.commit(payments) })
				t.time("add", func() { must.Pass(b, voter.Add(batch)) })
				t.time("move", func() { must.Pass(b, voter.MoveTo(proposer.tip())) })
				t.time("finalize", func() { must.Pass(b, voter.Finalize(proposer.block())) })
			}
			t.report(b)
		})
	}
}

// BenchmarkReset times getting the head to the carried tip, both ways, and then the final state.
func BenchmarkReset(b *testing.B) {
	for _, depth := range []int{120, 800, 3600} {
		b.Run(fmt.Sprint(depth), func(b *testing.B) {
			n, t := newBench(b), timings{}
			n.grow(depth)
			for b.Loop() {
				t.time("kept", func() { must.Pass(b, n.MoveTo(n.tip())) })
				n.changes.dropThrough(n.tip().Seq) // so that every batch is read and executed
				t.time("plain", func() {
					n.rollBack(n.head.Load(), n.tip())
					must.Pass(b, n.MoveTo(n.tip()))
				})
			}
			t.time("finalize", func() { must.Pass(b, n.Finalize(n.block())) })
			t.report(b)
		})
	}
}

// BenchmarkRestart times start-up with 800 batches unanchored, and what follows it.
func BenchmarkRestart(b *testing.B) {
	n, t := newBench(b), timings{}
	t.time("open-genesis", n.open)
	for b.Loop() {
		n.grow(1)
		must.Pass(b, n.Finalize(n.block()), n.Snapshot())
		n.grow(800)
		t.time("open", n.open)
		stop := n.timeReads(t)
		t.time("replay", func() { must.Pass(b, n.MoveTo(n.tip())) })
		t.time("finalize", func() { must.Pass(b, n.Finalize(n.block())) })
		t.time("snapshot", func() { must.Pass(b, n.Snapshot()) })
		stop()
	}
	t.report(b)
	n.reportHeap()
}

// timeReads times one Head and one Final each millisecond, until it is stopped.
func (n *bench) timeReads(t timings) (stop func()) {
	done, reads := make(chan bool), timings{}
	go func() {
		for tick := time.Tick(time.Millisecond); ; {
			select {
			case <-tick:
				reads.time("read", func() { n.Head(chain.Key{}); n.Final(chain.Key{}) })
			case <-done:
				return
			}
		}
	}()
	return func() {
		done <- true
		t["read"] = append(t["read"], reads["read"]...)
	}
}

func (n *bench) reportHeap() { n.reportHeapAs("heap-MB") }

func (n *bench) reportHeapAs(unit string) {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	n.b.ReportMetric(float64(int(memory.HeapAlloc)-4*len(n.nonces))/1e6, unit)
}

// BenchmarkGrowth opens 3 million accounts, which makes the address table grow.
func BenchmarkGrowth(b *testing.B) {
	n, t := newBench(b), timings{}
	stop, next := n.timeReads(t), *wallets
	for b.Loop() {
		for i := range 1000 {
			payments := n.traffic(3000)
			for j := range payments {
				payments[j].To = ledgertest.Address(next)
				next++
			}
			t.time("build", func() { n.commit(payments) })
			if i%5 == 4 {
				t.time("finalize", func() { must.Pass(b, n.Finalize(n.block())) })
			}
		}
	}
	stop()
	t.report(b)
	n.reportHeap()
}

// BenchmarkSize takes a ledger through all that costs memory or time by its size, and reports the live heap after each step.
func BenchmarkSize(b *testing.B) {
	n, t := newBench(b), timings{}
	step := func(name string, work func()) {
		t.time(name, work)
		n.reportHeapAs(name + "-MB")
	}
	unanchored := func() {
		for range 24 {
			n.commit(n.traffic(100_000))
		}
	}
	finalize := func() { must.Pass(b, n.Finalize(n.block())) }
	for b.Loop() {
		for range 20 {
			payments := n.traffic(100_000)
			t.time("block", func() { n.commit(payments) })
			t.time("finalize", finalize)
		}
		n.reportHeapAs("calm-MB")
		step("snapshot", func() { must.Pass(b, n.Snapshot()) })
		final := n.tip()
		unanchored()
		n.reportHeapAs("unanchored-MB")
		var view *View
		step("lend", func() { view = must.Get(n.Freeze(n.tip())) })
		runtime.KeepAlive(view)
		step("rollback", func() { must.Pass(b, n.MoveTo(final)) })
		must.Pass(b, n.MoveTo(n.tip()))
		step("carry-final", finalize)
		step("prove", func() { must.Get(n.ProveAccount(ledgertest.FeeAccount)) })
		must.Pass(b, n.Close())
		n.Store = nil
		debug.FreeOSMemory()
		step("restart", n.open)
	}
	t.report(b)
}

// BenchmarkChanges takes a snapshot after each million payments, for more than a cycle, and then restarts with a million more to execute.
func BenchmarkChanges(b *testing.B) {
	const snapshots, batches, size = longestCycle + 8, 10, 100_000
	n, t := newBench(b), timings{}
	n.AllowChanges()
	anchor := func(batches int) {
		for range batches {
			n.commit(n.traffic(size))
			must.Pass(b, n.Finalize(n.block()))
		}
	}
	anchor(1)
	t.time("base", func() { must.Pass(b, n.Snapshot()) })
	for b.Loop() {
		for i := range snapshots {
			anchor(batches)
			if i%4 == 0 {
				t.time("for-peers", func() { must.Pass(b, n.SaveSnapshot(n.StillFinal(), ForPeers, noAmpleRoom)) })
			} else {
				t.time("for-restarts", func() { must.Pass(b, n.SaveSnapshot(n.StillFinal(), ForRestarts, noAmpleRoom)) })
			}
			must.Pass(b, n.Prune(n.tip().Seq, nil))
		}
		var kept int64
		for _, f := range n.snapshots.files {
			kept += must.Get(f.file.Size())
		}
		b.ReportMetric(float64(kept)/1e6, "kept-MB")
		b.ReportMetric(float64(must.Get(n.snapshots.newest().file.Size()))/1e6, "last-file-MB")
		n.reportHeap()
		anchor(batches)
		for range 3 {
			must.Pass(b, n.Close())
			n.Store = nil
			debug.FreeOSMemory()
			t.time("open", n.open)
			t.time("replay", func() { must.Pass(b, n.MoveTo(n.tip())) })
		}
	}
	t.report(b)
}

var missed = flag.Int("missed", 24, "the batches of 100,000 by which BenchmarkSecondState's second state is ahead")

// BenchmarkSecondState takes a state beside the store's own in each of the three ways, and reports the live heap at its highest.
// The store's own head is the source, since two large ledgers would not fit. So the figure for a fetch includes a lent view.
func BenchmarkSecondState(b *testing.B) {
	n, t := newBench(b), timings{}
	n.AllowChanges()
	n.grow(1)
	must.Pass(b, n.Finalize(n.block()), n.Snapshot())
	for b.Loop() {
		final := n.tip()
		for range *missed {
			n.commit(n.traffic(100_000))
		}
		t.time("save-head", func() { must.Pass(b, n.SaveHead(must.Get(n.Freeze(n.tip())))) })
		must.Pass(b, n.Close())
		n.Store = nil
		debug.FreeOSMemory()
		t.time("open-with-head", n.open)
		n.reportHeapAs("opened-MB")
		fetch := func(block chain.Header) *Download {
			view, d := must.Get(n.Freeze(n.tip())), n.NewDownload(block)
			d.loanAllowance = ledger.MaxAccounts
			must.Pass(b, n.MoveTo(final))
			for i := range view.frozen.Runs().Count() {
				piece := must.Get(view.Piece(i))
				piece.Height = block.Height
				must.Pass(b, d.Accept(piece))
			}
			view.frozen.Still().Release()
			return d
		}
		d := fetch(chain.Header{Tip: n.tip()})
		t.time("borrow", func() { must.Pass(b, n.Borrow(d)) })
		n.reportHeapAs("borrowed-MB")
		d = fetch(n.block())
		n.reportHeapAs("fetched-MB")
		t.time("restore", func() {
			must.Pass(b, n.snapshots.remove(func(*keptSnapshot, int) bool { return true }), n.Restore(d, Shortfall{}))
		})
		n.reportHeapAs("restored-MB")
	}
	t.report(b)
}

// BenchmarkJoin times checking and installing a peer's snapshot, with no network.
func BenchmarkJoin(b *testing.B) {
	source, joiner, t := newBench(b), newBench(b), timings{}
	for b.Loop() {
		source.grow(1)
		must.Pass(b, source.Finalize(source.block()), source.Snapshot())
		var d *Download
		t.time("fetch", func() { d = fetch(b, joiner.Store, source.Store, source.block()) })
		t.time("restore", func() { must.Pass(b, joiner.Restore(d, Shortfall{})) })
	}
	t.report(b)
}

// BenchmarkCatchUp times checking and saving 800 batches of 3,000, one by one and in runs of 50.
func BenchmarkCatchUp(b *testing.B) {
	source, t := newBench(b), timings{}
	joiners := map[int]*bench{1: newBench(b), 50: newBench(b)}
	for b.Loop() {
		batches := make([]*chain.Batch, 800)
		for i := range batches {
			batches[i] = source.commit(source.traffic(3000))
		}
		for length, joiner := range joiners {
			t.time(fmt.Sprint("runs-of-", length), func() {
				for run := range slices.Chunk(batches, length) {
					must.Get(joiner.AddRun(run))
				}
			})
		}
	}
	t.report(b)
}

func BenchmarkEntry(b *testing.B) {
	n := newBench(b)
	batch := n.commit(n.traffic(3000))
	for i := 0; b.Loop(); i = (i + 997) % 3000 {
		if p, _, err := n.Entry(n.tip().ID, i); err != nil || !bytes.HasPrefix(batch.Body[i*chain.EntrySize:], p.From[:]) {
			b.Fatal(err)
		}
	}
}
