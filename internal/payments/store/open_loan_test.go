package store

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/ledger"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The chain has 50 accounts, and its first batch claims a billion. They are all alike, so the lender needs only
// one piece to send them all. The test stops early, to spare its own memory.
func TestOpenALenderThatSendsAHugeLedgerFillsMemory(t *testing.T) {
	const total, sent = 1 << 30, 16 << 20
	b := newWorld(t, 50, 4).openDeferred(t, disk.NewMemory())
	size := small.PieceAccounts
	piece := &SnapshotPiece{Total: total, Accounts: make([]byte, size*ledger.AccountBytes)}
	leaf := chain.HashLeaf(chain.HashAddresses(make([]chain.Key, chain.LeafAccounts)), make([]chain.Account, chain.LeafAccounts))
	top := chain.NewMerkleTree(slices.Repeat([]chain.Hash{leaf}, size/chain.LeafAccounts)).Root()
	for covered := size; covered < total; covered *= 2 {
		piece.Path = append(piece.Path, top)
		top, _ = chain.MerkleRoot(top, 0, []chain.Hash{top})
	}
	piece.Batch = chain.BatchHeader{Seq: 1, LedgerRoot: chain.LedgerRoot(top, total)}
	d := b.NewDownload(chain.Header{Tip: piece.Batch.Ref()})

	before := liveHeap()
	var refusal error
	for ; refusal == nil && piece.Index < uint64(sent/len(piece.Accounts)); piece.Index++ {
		refusal = d.Accept(piece)
	}
	var wrong error
	if held := liveHeap() - before; len(d.Missing(1)) > 0 && refusal == nil && held > sent/2 {
		wrong = fmt.Errorf("it holds %d MiB for the %d MiB sent, and asks for the rest of %d GiB", held>>20, sent>>20, int64(total)*ledger.AccountBytes>>30)
	} else {
		t.Logf("it holds %d bytes, and its refusal is %v", held, refusal)
	}
	openbug.Expect(t, wrong)
}
