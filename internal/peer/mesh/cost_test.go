package mesh

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/keys"
)

// The peers of the measured node run in a second process, so that its wake-ups are real and its CPU is its own.
const peersVariable = "KESTREL_BENCHMARK_PEERS"

func TestMain(m *testing.M) {
	var count int
	var address string
	if _, err := fmt.Sscan(os.Getenv(peersVariable), &count, &address); err != nil {
		os.Exit(m.Run())
	}
	for range count {
		playValidator(keys.Generate(), nil, count).Connect([]chain.Validator{{Key: measuredKey.Public(), Address: address}})
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}

var measuredKey = keys.TestWallet("mesh", 0)

// wakes counts how often the validators of this process have looked at their inboxes.
var wakes atomic.Int64

// playValidator sends what a validator does at 200,000 payments a second: each
// second five runs, and two votes that reach a node spread over 70 ms.
func playValidator(key *keys.Private, listener net.Listener, peers int) *Mesh {
	m, err := Start(Config{Key: Identity(key), Listener: listener, MaxBatch: 10_000, Guests: peers, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		panic(err)
	}
	vote := &wire.Message{Status: &wire.Status{}, Votes: make([]chain.Vote, 1)}
	const runsASecond, paymentBytes = 5, 85
	run := &wire.Message{Payments: make([]byte, 200_000*paymentBytes/runsASecond/peers)}
	m.running.Go(func() {
		for gap := rand.N(time.Second); wait.For(m.ctx, gap) == nil; gap = time.Second / runsASecond {
			m.Broadcast(run)
		}
	})
	m.running.Go(func() {
		for m.ctx.Err() == nil {
			second := time.Now().Truncate(time.Second).Add(time.Second)
			for i := range 2 {
				_ = wait.For(m.ctx, time.Until(second.Add(time.Duration(i)*100*time.Millisecond+rand.N(70*time.Millisecond))))
				m.Broadcast(vote)
			}
		}
	})
	m.running.Go(func() {
		for m.ctx.Err() == nil {
			select {
			case <-m.Ready():
				wakes.Add(1)
				m.Drain(func(Event) {})
			case <-m.ctx.Done():
			}
		}
	})
	return m
}

// BenchmarkValidatorTraffic takes one second an operation: run it with -cpu 2 -benchtime 10x.
func BenchmarkValidatorTraffic(b *testing.B) {
	for _, peers := range []int{149, 499} {
		b.Run(fmt.Sprint(peers), func(b *testing.B) {
			listener, heap := listen(b, "127.0.0.1:0"), liveBytes()
			m := playValidator(measuredKey, listener, peers)
			defer m.Close()
			m.Connect(nil)
			others := exec.CommandContext(b.Context(), os.Args[0])
			others.Env = append(os.Environ(), fmt.Sprint(peersVariable, "=", peers, " ", listener.Addr()))
			alive, err := others.StdinPipe()
			if err != nil || others.Start() != nil {
				b.Fatal("can't start the peers")
			}
			defer func() { alive.Close(); _ = others.Wait() }()
			eventually(b, "traffic on every link", func() bool { return m.Stats().MessagesReceived > uint64(20*peers) })

			b.ReportAllocs()
			before, cpu, woken := m.Stats(), cpuTime(), wakes.Load()
			for b.Loop() {
				time.Sleep(time.Second)
			}
			after, used := m.Stats(), cpuTime()-cpu
			b.ReportMetric(used.Seconds()/b.Elapsed().Seconds(), "cores")
			b.ReportMetric(float64(wakes.Load()-woken)/b.Elapsed().Seconds(), "wakes/s")
			b.ReportMetric(float64(used.Microseconds())/float64(after.MessagesReceived-before.MessagesReceived), "µs/sent+received")
			b.ReportMetric(float64(liveBytes()-heap)/float64(peers)/1024, "KiB/link")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func liveBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}
