//go:build unix

package history_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history"
)

// madeUpStore work each payment out from its place, so that only history's own cost is measured.
type madeUpStore struct {
	history.Store
	headers     map[chain.Hash]chain.BatchHeader
	perBlock    int
	head, final chain.BatchRef
}

func (m *madeUpStore) Forgotten() uint64 { return 0 }

// A payment is between two of 4 million wallets, but a tenth are from one, with the zero address and nonces in order.
func (m *madeUpStore) payment(seq uint64, index int) chain.Payment {
	rng := rand.NewPCG(seq, uint64(index))
	p := chain.Payment{Nonce: seq<<20 | uint64(index), Expires: seq + 600}
	if index%10 == 0 {
		p.Nonce = ((seq-1)*uint64(m.perBlock) + uint64(index)) / 10
	} else {
		binary.BigEndian.PutUint64(p.From[:], rng.Uint64()%4e6*0x9e3779b97f4a7c15)
	}
	binary.BigEndian.PutUint64(p.To[:], rng.Uint64()%4e6*0x9e3779b97f4a7c15)
	return p
}

func (m *madeUpStore) BatchHeader(id chain.Hash) (chain.BatchHeader, bool) {
	header, ok := m.headers[id]
	return header, ok
}

func (m *madeUpStore) Entries(id chain.Hash, first, count int) (body []byte, err error) {
	for i := range count {
		body = chain.AppendEntry(body, new(m.payment(m.headers[id].Seq, first+i)), chain.Paid)
	}
	return body, nil
}

func (m *madeUpStore) ExpectEntries(chain.Hash, int, int) {}

func (m *madeUpStore) Head(chain.Key) (chain.Account, bool, chain.BatchRef) {
	return chain.Account{Nonce: m.head.Seq * uint64(m.perBlock) / 10}, true, m.head
}

func (m *madeUpStore) Final(chain.Key) (chain.Account, bool, chain.BatchRef) {
	return chain.Account{}, true, m.final
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func folderBytes(path string) (total int64) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// BenchmarkIndex commits payments that are never anchored, asks for receipts, and
// then resets and carries them all. Run it with -benchtime 1x.
func BenchmarkIndex(b *testing.B) {
	for _, size := range []struct{ perBlock, blocks int }{{3000, 800}, {3000, 3600}, {30000, 800}, {200_000, 60}} {
		b.Run(fmt.Sprintf("%dx%d", size.blocks, size.perBlock), func(b *testing.B) {
			for b.Loop() {
				benchmarkIndex(b, size.perBlock, size.blocks)
			}
		})
	}
}

func benchmarkIndex(b *testing.B, perBlock, blocks int) {
	genesis, path := &chain.Genesis{}, b.TempDir()
	store := &madeUpStore{headers: map[chain.Hash]chain.BatchHeader{}, perBlock: perBlock, final: genesis.Header().Tip}
	folder := must.Get(disk.OS(path))
	h := must.Get(history.Open(history.Config{Genesis: genesis, Store: store, IndexDir: folder, Dir: disk.NewMemory()}))
	base, chainID := genesis.Header(), genesis.ChainID()
	store.head = base.Tip
	h.Writer.Rebased(base)
	drain := func() time.Duration {
		began := time.Now()
		if err := h.Writer.Drain(); err != nil {
			b.Fatal(err)
		}
		return time.Since(began)
	}

	var added []chain.BatchHeader
	var making time.Duration
	var commits []time.Duration
	block, body, began := base, []byte(nil), cpuTime()
	for range blocks {
		made := time.Now()
		header := chain.BatchHeader{Parent: block.Tip.ID, Seq: block.Tip.Seq + 1, Count: uint32(perBlock)}
		body = body[:0]
		for i := range perBlock {
			body = chain.AppendEntry(body, new(store.payment(header.Seq, i)), chain.Paid)
		}
		block = chain.Header{Height: block.Height + 1, Parent: block.Hash(), Tip: header.Ref()}
		store.headers[block.Tip.ID], added = header, append(added, header)
		// One payment in 50 is this node's own client's.
		for i := 1; i < perBlock; i += 50 {
			p := store.payment(header.Seq, i)
			must.Get(h.Admit(&p, p.ID(chainID), func() error { return nil }))
		}
		making += time.Since(made)
		h.Writer.Stored(&chain.Batch{Header: header, Body: body})
		drain()
		h.Writer.Committed(block, []chain.BatchHeader{header})
		commits = append(commits, drain())
		store.head = block.Tip
	}
	payments := float64(perBlock * blocks)
	b.ReportMetric(float64(cpuTime()-began-making)/payments, "cpu-ns/payment")
	b.ReportMetric(float64(folderBytes(path))/payments, "disk-B/payment")
	// A block is announced before its run is written, so the quicker blocks show how long clients wait.
	slices.Sort(commits)
	b.ReportMetric(commits[blocks/4].Seconds()*1e3, "announce-ms")
	b.ReportMetric(commits[blocks-1].Seconds()*1e3, "slowest-block-ms")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")

	const asked = 5000
	for name, shift := range map[string]int{"found-µs": 0, "unknown-µs": perBlock} {
		began := time.Now()
		for range asked {
			p := store.payment(1+rand.Uint64N(uint64(blocks)), shift+rand.IntN(perBlock))
			if _, err := h.Receipt(p.ID(chainID)); errors.Is(err, history.ErrUnknown) != (shift > 0) {
				b.Fatal(name, err)
			}
		}
		b.ReportMetric(time.Since(began).Seconds()*1e6/asked, name)
	}

	const nonces = 200
	asking := time.Now()
	for range nonces {
		nonce := rand.Uint64N(uint64(payments) / 10)
		if user, err := h.ByNonce(chain.Key{}, nonce); err != nil || user.Payment.Nonce != nonce {
			b.Fatal(nonce, user, err)
		}
	}
	b.ReportMetric(time.Since(asking).Seconds()*1e6/nonces, "by-nonce-µs")

	h.Writer.Reset(0, 1, base)
	h.Writer.Committed(chain.Header{Fork: 1, Height: 1, Parent: base.Hash(), Tip: block.Tip}, added)
	b.ReportMetric(drain().Seconds()*1e3, "reset-and-carry-ms")
	if err := h.Close(); err != nil {
		b.Fatal(err)
	}
}

func (m *madeUpStore) RulesOf(chain.BatchRef) chain.LedgerRules { return chain.LedgerRules{Fee: 1} }
