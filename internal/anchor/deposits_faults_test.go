//go:build faults

package anchor_test

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func TestADepositIsCreditedOnceHoweverOldItsRepeat(t *testing.T) {
	b := openBank(t, "1")
	then := b.now.Seconds()
	b.wantDeposit(api.Deposit{ID: "a", Amount: 5}, "")
	b.wantDeposit(api.Deposit{ID: "b", Amount: 5, Placed: then - 60}, "")
	b.depositUntilOneIsForgotten()
	b.summarize()
	b.now = b.now.Add(time.Hour)
	repeat := func() {
		before := b.log.Escrow().Supply()
		b.wantDeposit(api.Deposit{ID: "a", Amount: 5}, "")
		b.wantDeposit(api.Deposit{ID: "a", Amount: 5, Placed: then}, api.CodeDepositConflict)
		b.wantDeposit(api.Deposit{ID: "b", Amount: 5, Placed: b.now.Seconds()}, api.CodeDepositConflict)
		if after := b.log.Escrow().Supply(); after != before {
			t.Fatalf("repeats credited %d", after.Total-before.Total)
		}
	}
	repeat()
	b.wantDeposit(api.Deposit{ID: "c", Amount: 5}, "") // it ranks below the floor, and is new all the same
	summary := b.authority.Summary()
	b.restart(b.disk)
	repeat()
	b.leaveAsTheLastRelease()
	b.restart(b.disk)
	repeat()

	// A restore from the summary alone has never seen the oldest deposits.
	b.authority = must.Get(authority.Load(b.Genesis, b.Anchor, verifier, disk.NewMemory()))
	b.apply(must.Get(b.authority.DraftSkip(b.now, summary)))
	b.log = b.authority.Log()
	b.wantDeposit(api.Deposit{ID: "a", Amount: 5}, api.CodeDepositTooOld)
	b.wantDeposit(api.Deposit{ID: "a", Amount: 5, Placed: then}, api.CodeDepositTooOld)
	b.wantDeposit(api.Deposit{ID: "500000", Amount: 5, Placed: b.now.Seconds()}, api.CodeDepositConflict)
	b.wantDeposit(api.Deposit{ID: "d", Amount: 5, Placed: b.now.Seconds()}, "")
}

// leaveAsTheLastRelease rewrites the start in version 3, which came with no table of deposits.
func (b *bank) leaveAsTheLastRelease() {
	const headBytes = 4 + 4 + 4*4096 + 8
	start := must.Get(disk.ReadAll(b.disk, "start"))
	start = slices.Concat([]byte{0, 0, 0, 3}, start[4:headBytes], b.authority.Summary().Record())
	start = binary.BigEndian.AppendUint32(start, crc32.Checksum(start, crc32.MakeTable(crc32.Castagnoli)))
	b.must(disk.Replace(b.disk, "start", disk.Bytes(start)))
	b.must(b.disk.Remove("deposits"))
}
