package store

import (
	"errors"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
)

// hugePiece starts a state of a billion accounts. They are all alike, so a lender needs only this piece to send them all.
func hugePiece() *SnapshotPiece {
	const total = 1 << 30
	size := small.PieceAccounts
	piece := &SnapshotPiece{Total: total, Accounts: make([]byte, size*ledger.AccountBytes)}
	leaf := chain.HashLeaf(chain.HashAddresses(make([]chain.Key, chain.LeafAccounts)), make([]chain.Account, chain.LeafAccounts))
	top := chain.NewMerkleTree(slices.Repeat([]chain.Hash{leaf}, size/chain.LeafAccounts)).Root()
	for covered := size; covered < total; covered *= 2 {
		piece.Path = append(piece.Path, top)
		top, _ = chain.MerkleRoot(top, 0, []chain.Hash{top})
	}
	piece.Batch = chain.BatchHeader{Seq: 1, LedgerRoot: chain.LedgerRoot(top, total)}
	return piece
}

func TestAHugeLoanIsRefusedAtItsFirstPiece(t *testing.T) {
	w := newWorld(t, 50, 4)
	joiner, piece := w.openDeferred(t, disk.NewMemory()), hugePiece()
	honest := must.Get(w.open(t, disk.NewMemory()).ProveAccount(joiner.rules.first.FeeAccount))
	inflated := *honest
	inflated.Account.Total = piece.Total
	for name, proof := range map[string]*FinalAccount{"no": nil, "a true": honest, "a false": &inflated} {
		piece.Anchored = proof
		if err := joiner.NewDownload(chain.Header{Tip: piece.Batch.Ref()}, honest.Block).Accept(piece); !errors.Is(err, ErrInvalid) {
			t.Errorf("with %s proof of the anchored accounts it gave %v", name, err)
		}
	}
}

func TestALargeLoanIsTakenWithProofFromAnAnchoredBlock(t *testing.T) {
	w := newWorld(t, 50, 1)
	line := w.line(w.root, 2)
	warm, joiner := w.open(t, disk.NewMemory()), w.openDeferred(t, disk.NewMemory())
	warm.loanAllowance, joiner.loanAllowance = 1, 1
	addAll(t, warm, line)
	view, loan := must.Get(warm.Freeze(line[1].ref())), chain.Header{Tip: line[1].ref()}
	first := must.Get(warm.Lend(view, 0))
	if joiner.NewDownload(loan).Accept(first) == nil {
		t.Error("it believed a block that is not anchored")
	}
	d := joiner.NewDownload(loan, w.genesis.Header())
	for !d.Done() {
		must.Pass(t, d.Accept(must.Get(warm.Lend(view, d.Missing(1)[0]))))
	}
	must.Pass(t, joiner.Borrow(d))
}
