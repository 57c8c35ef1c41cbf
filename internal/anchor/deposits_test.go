package anchor_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func (b *bank) wantDeposit(d api.Deposit, want api.Code) {
	b.Helper()
	d.To = customer
	err := b.instruct(must.Get(authority.CheckDeposit(d)))[0].Err
	if refusal, _ := errors.AsType[*api.Error](err); (err != nil || want != "") && (refusal == nil || refusal.Code != want) {
		b.Errorf("%+v: got %v, want the code %q", d, err, want)
	}
}

// summarize goes on until a summary stands for all that is in the log now.
func (b *bank) summarize() {
	b.authority.SetPeriod(tiny)
	for end := b.log.Len(); b.log.First() < end; {
		b.accepts(b.next(1)...)
	}
}

// eachStart runs a check as the anchor is, after a restart, and after one that must work its tables out again.
func (b *bank) eachStart(check func()) {
	check()
	b.restart(b.disk)
	check()
	b.must(must.Get(b.disk.Open("deposits")).Truncate(0))
	b.restart(b.disk)
	check()
}

func TestALateCopyOfARefusedDepositIsRefusedToo(t *testing.T) {
	b := openBank(t, "1000")
	early := api.Deposit{ID: "early", Amount: 1, Placed: b.now.Add(10 * time.Minute).Seconds()}
	huge, closed := api.Deposit{ID: "huge", Amount: math.MaxUint64 - 990}, api.Deposit{ID: "closed", Amount: 1}
	allAreRefused := func() {
		b.wantDeposit(early, api.CodeBadDeposit)
		b.wantDeposit(huge, api.CodeBadDeposit)
		b.wantDeposit(closed, api.CodeEscrowClosed)
	}
	b.setRules(chain.Settings{"escrow": "false"})
	b.wantDeposit(closed, api.CodeEscrowClosed)
	b.setRules(chain.Settings{"escrow": "true"})
	allAreRefused()

	b.now = b.now.Add(time.Hour)
	b.wantClaim(b.finalProof(), 70, 0, 0)
	b.summarize()
	b.eachStart(allAreRefused)

	early.Placed--
	b.wantDeposit(early, "")
}

func TestADepositThatTheLogDroppedCanBeMadeAgain(t *testing.T) {
	b := openBank(t, "1")
	b.wantDeposit(api.Deposit{ID: "kept", Amount: 1}, "")
	b.summarize()
	// The next summary is saved while deposits that it does not stand for are in the table.
	var last uint64
	for first := b.log.First(); b.log.First() == first; b.accepts(b.next(1)...) {
		last = b.log.Len()
		b.wantDeposit(api.Deposit{ID: fmt.Sprint(last), Amount: 1}, "")
	}
	b.apply(b.authority.DraftDrop(b.now, last))
	b.log = b.authority.Log()
	b.wantDeposit(api.Deposit{ID: fmt.Sprint(last), Amount: 2}, "")
	b.wantDeposit(api.Deposit{ID: "kept", Amount: 2}, api.CodeDepositConflict)
}

// depositUntilOneIsForgotten makes more than a summary remembers.
func (b *bank) depositUntilOneIsForgotten() {
	for b.log.Escrow().IDs.Floor.ID == "" {
		var run []anchor.Entry
		next := b.log.Escrow().Supply().Movements
		for end := next + 4096; next < end; next++ {
			run = append(run, moving(next, chain.MovementDeposit, 1).Entry())
		}
		b.apply(b.authority.Draft(b.now, append(run, anchor.EscrowStep{Confirmed: next}.Entry(), anchor.EscrowStep{Settled: next}.Entry())...))
	}
}

// leaveAsTheLastRelease rewrites the start in version 3, which came with no table of deposits.
func (b *bank) leaveAsTheLastRelease() {
	const headBytes = 4 + 4 + 4*4096 + 8
	start := must.Get(disk.ReadAll(b.disk, "start"))
	start = slices.Concat([]byte{0, 0, 0, 3}, start[4:headBytes], b.summaryOfTheLastRelease().Record())
	start = binary.BigEndian.AppendUint32(start, crc32.Checksum(start, crc32.MakeTable(crc32.Castagnoli)))
	b.must(disk.Replace(b.disk, "start", disk.Bytes(start)))
	b.must(b.disk.Remove("deposits"))
}

// summaryOfTheLastRelease lists no refusals.
func (b *bank) summaryOfTheLastRelease() *anchor.Summary {
	summary, fold := *b.authority.Summary(), map[string]cbor.RawMessage{}
	b.must(cbor.Unmarshal(summary.Fold, &fold))
	delete(fold, "refusals")
	summary.Fold = codec.Encode(fold)
	return b.log.SignSummary(b.Anchor, summary)
}

// restoreFrom leaves a gap in place of all before a summary.
func (b *bank) restoreFrom(summary *anchor.Summary) {
	b.disk = disk.NewMemory()
	b.authority = must.Get(authority.Load(b.Genesis, b.Anchor, verifier, b.disk))
	b.must(b.authority.Direct().SkipTo(summary))
	b.log = b.authority.Log()
}

func TestARefusalOutlastsTheSummaryOfItsEntry(t *testing.T) {
	for name, after := range map[string]func(*bank){
		"a gap":       func(b *bank) { b.restoreFrom(b.authority.Summary()) },
		"a downgrade": func(b *bank) { b.leaveAsTheLastRelease(); b.restart(b.disk) },
		"a gap that is refilled": func(b *bank) {
			lost := must.Get(b.authority.Shelf().Entries(0, int(b.log.First()), b.log.Len()))
			b.restoreFrom(b.summaryOfTheLastRelease())
			b.apply(must.Get(b.authority.DraftRefill(b.now, lost)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b, closed := openBank(t, "1000"), api.Deposit{ID: "closed", Amount: 1}
			early := api.Deposit{ID: "early", Amount: 1, Placed: b.now.Add(time.Hour).Seconds()}
			bothAreRefused := func() {
				b.wantDeposit(early, api.CodeBadDeposit)
				b.wantDeposit(closed, api.CodeEscrowClosed)
			}
			b.setRules(chain.Settings{"escrow": "false"})
			b.wantDeposit(closed, api.CodeEscrowClosed)
			b.setRules(chain.Settings{"escrow": "true"})
			bothAreRefused()
			b.summarize()
			b.now = b.now.Add(2 * time.Hour)
			after(b)
			b.eachStart(bothAreRefused)
			b.wantDeposit(api.Deposit{ID: "a", Amount: 1}, "")
		})
	}
}
