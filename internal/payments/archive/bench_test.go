//go:build linux

package archive

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sys/unix"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
)

var (
	folder    = flag.String("folder", "", "where BenchmarkBuild leaves an archive for the others")
	payments  = flag.Int("payments", 1_000_000, "how many payments to build or to fill in")
	batchSize = flag.Int("batch", 3000, "payments in a block")
)

const benchAccounts = 4_000_000

func openFolder(b *testing.B, m *madeChain) *Archive {
	if *folder == "" {
		b.Skip("needs -folder")
	}
	return m.open(must.Get(disk.OS(*folder)))
}

// grow repeats a step beside a Keeper's mergers, until the archive has enough payments and no merge is due.
func grow(b *testing.B, a *Archive, step func()) {
	var merging sync.WaitGroup
	taken := make(chan struct{})
	for range mergers {
		merging.Go(func() {
			for last := false; !last; {
				select {
				case <-taken:
					last = true
				case <-time.After(mergeEvery):
				}
				for must.Get(a.Writer.Merge(context.Background())) {
				}
			}
		})
	}
	self, began, mostFiles := must.Get(process.NewProcess(int32(os.Getpid()))), time.Now(), int32(0)
	for reported := uint64(0); a.Size() < uint64(*payments); {
		step()
		mostFiles = max(mostFiles, must.Get(self.NumFDs()))
		if tenths := 10 * a.Size() / uint64(*payments); tenths > reported {
			reported = tenths
			fmt.Printf("%11d payments after %4.0f s: %2d runs, %3d MB resident, at most %d files open\n",
				a.Size(), time.Since(began).Seconds(), len(a.contents.Load().Runs), must.Get(self.MemoryInfo()).RSS>>20, mostFiles)
		}
	}
	close(taken)
	merging.Wait()
	times := must.Get(self.Times())
	b.ReportMetric(float64(a.Size())/time.Since(began).Seconds(), "payments/s")
	b.ReportMetric(1e6*(times.User+times.System)/float64(a.Size()), "cpu-µs/payment")
}

// BenchmarkBuild counts the making of the chain too, and reports that share.
func BenchmarkBuild(b *testing.B) {
	m := newMadeChain(benchAccounts)
	a := openFolder(b, m)
	var making time.Duration
	grow(b, a, func() {
		began := time.Now()
		for made := 0; made < outlinePayments; made += 2 * *batchSize {
			m.block(*batchSize)
			m.block(*batchSize)
			m.prove()
		}
		making += time.Since(began)
		must.Pass(b, a.Writer.Take(b.Context(), m, a.Top()))
		m.forget()
	})
	b.ReportMetric(making.Seconds(), "s-making")
}

// BenchmarkFillIn copies the start of the archive over HTTP on this machine, and counts the work of both ends.
func BenchmarkFillIn(b *testing.B) {
	m, routes := newMadeChain(0), http.NewServeMux()
	from, to := openFolder(b, m), m.open(must.Get(disk.OS(b.TempDir())))
	routes.HandleFunc("/v1/outlines/{after}", func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(must.Get(from.Outline(r.Context(), chain.Height(must.Get(strconv.Atoi(r.PathValue("after")))))))
	})
	routes.HandleFunc("/v1/batches/{id}/body", func(w http.ResponseWriter, r *http.Request) {
		var id chain.Hash
		must.Do(id.UnmarshalText([]byte(r.PathValue("id"))))
		_, _ = w.Write(must.Get(from.Batch(id)).Body)
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	source := NewRemote(server.URL, m.chainID)
	grow(b, to, func() { must.Pass(b, to.Writer.Take(b.Context(), source, to.Top())) })
}

// evict has the next reads come from the disk.
func evict() {
	for _, name := range must.Get(filepath.Glob(filepath.Join(*folder, "*"))) {
		file := must.Get(os.Open(name))
		must.Do(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		must.Do(file.Close())
	}
}

// BenchmarkAsk asks each question about random payments: first with nothing in the page cache, and then again.
func BenchmarkAsk(b *testing.B) {
	m := newMadeChain(0)
	a := openFolder(b, m)
	span := a.Spans()[0]
	page := func(q history.Query, since chain.Time) {
		if since != 0 {
			q.Cursor = api.EndOf(must.Get(a.LastBefore(span, since))).String()
		}
		if len(must.Get(a.Payments(span, q)).Payments) == 0 {
			b.Fatal("an empty page")
		}
	}
	for _, question := range []struct {
		name string
		ask  func(p *chain.Payment, at chain.Time)
	}{
		{"restart", func(*chain.Payment, chain.Time) { openFolder(b, m) }},
		{"receipt", func(p *chain.Payment, _ chain.Time) { must.Get(a.Payment(p.ID(m.chainID))) }},
		{"unknown", func(p *chain.Payment, _ chain.Time) { _, _ = a.Payment(p.ID(chain.Hash{})) }},
		{"proof", func(p *chain.Payment, _ chain.Time) { must.Get(a.Prove(p.ID(m.chainID), 1<<20)) }},
		{"nonce", func(p *chain.Payment, _ chain.Time) { must.Get(a.ByNonce(p.From, p.Nonce)) }},
		{"wallet", func(p *chain.Payment, _ chain.Time) { page(history.Query{Account: p.From, Limit: 100}, 0) }},
		{"exchange-since", func(_ *chain.Payment, at chain.Time) { page(history.Query{Account: account(0), Limit: 100}, at) }},
	} {
		b.Run(question.name, func(b *testing.B) {
			var cold, warm []time.Duration
			for b.Loop() {
				batch := must.Get(readRow[batchRow](&a.batches, 1+rand.Uint64N(span.Through.Tip.Seq)))
				p := chain.DecodePayment(must.Get(a.payments.Read(batch.Payments+rand.Uint64N(uint64(batch.Header.Count)), 1)))
				evict()
				for _, times := range []*[]time.Duration{&cold, &warm} {
					began := time.Now()
					question.ask(&p, batch.Header.Time)
					*times = append(*times, time.Since(began))
				}
			}
			for name, times := range map[string][]time.Duration{"cold": cold, "warm": warm} {
				slices.Sort(times)
				b.ReportMetric(1000*times[len(times)/2].Seconds(), name+"-p50-ms")
				b.ReportMetric(1000*times[len(times)*99/100].Seconds(), name+"-p99-ms")
			}
		})
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("%d payments in %d runs; %d KB of live heap, %d files open\n",
		a.Size(), len(a.contents.Load().Runs), memory.HeapAlloc>>10, must.Get(must.Get(process.NewProcess(int32(os.Getpid()))).NumFDs()))
}
