package anchor_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
)

func TestBadProofsAreRefused(t *testing.T) {
	w := newWorld(t, 4, 8)
	set, run := w.log.SetAt(0), w.next(3)
	w.refuses("has 0 blocks")
	w.refuses("has 129 blocks", slices.Repeat(run[:1], anchor.MaxProof+1)...)
	w.refuses("checkpoint is at 0", run[1:]...)
	w.refuses("does not follow", run[0], run[2])
	w.refuses("does not follow", run[0], run[0])
	w.refuses("block 2: signers hold 200 of 400", run[0], w.Certify(run[1].Header, set, 2), run[2])

	prevotes := chain.Certificate{Header: run[0].Header, Step: chain.Prevote}
	w.Sign(&prevotes, set, 4)
	w.refuses("not precommit", prevotes)

	for signer := range 4 {
		forged := w.Commit(w.log, run[1].Header)
		forged.Signatures[signer][0] ^= 1
		w.refuses("block 2: signature of validator "+set.At(signer).Key.String(), run[0], forged, run[2])
	}
	w.refuses("not in the anchor's log", w.Commit(w.log, func() chain.Header {
		block := run[0].Header
		block.Cursor = math.MaxUint64
		return block
	}()))
	w.accepts(w.next(anchor.MaxProof)...)
}

func TestANewSetSignsFromTheVeryNextBlock(t *testing.T) {
	w := newWorld(t, 1, 8)
	w.register(1, 100)
	w.register(0, 0)
	run := w.next(2)
	w.refuses("is bad", run[0], w.Certify(run[1].Header, w.log.SetAt(0), 1))
	w.refuses("is bad", w.Certify(run[0].Header, w.log.SetAt(2), 1))
	w.accepts(run...)
}

func TestProversWhoseViewsLag(t *testing.T) {
	w := newWorld(t, 4, 8)
	run := w.next(6)
	w.accepts(run[:3]...)
	w.accepts(run[1:5]...)
	length := w.log.Len()
	for end := 1; end <= 5; end++ {
		w.must(w.authority.Direct().Prove(w.now, run[:end]))
	}
	if w.log.Len() != length {
		t.Error("anchored blocks were anchored again")
	}

	rival := func(parent chain.Header) chain.Header { return w.log.Child(parent, 0) }
	w.refuses("another block is anchored", w.Commit(w.log, rival(run[3].Header)))
	w.refuses("signers hold 100", w.Certify(rival(run[2].Header), w.log.SetAt(0), 1))
	w.refuses("does not build on the checkpoint", w.Run(w.log, rival(run[3].Header), 0, 1)...)
}

func TestProofsCheckedSideBySide(t *testing.T) {
	w := newWorld(t, 4, 8)
	run := w.next(4)
	rivals := w.Run(w.log, w.log.Child(w.log.Checkpoint(), 0), 0, 4)
	rivals = append([]chain.Certificate{w.Commit(w.log, w.log.Child(w.log.Checkpoint(), 0))}, rivals...)
	var proofs []anchor.Proof
	for _, r := range [][]chain.Certificate{run[:2], run, run[:3], rivals} {
		proof, err := w.authority.Proofs.Checker().Check(r)
		w.must(err)
		proofs = append(proofs, proof)
	}
	for _, proof := range proofs[:3] {
		w.must(w.authority.Direct().Accept(w.now, proof))
	}
	wantError(t, w.authority.Direct().Accept(w.now, proofs[3]), "does not build on the checkpoint")
	if w.log.Checkpoint() != run[3].Header || len(w.log.Anchored()) != 3 {
		t.Errorf("anchored %+v, want genesis and heights 2 and 4", w.log.Anchored())
	}
}

func TestChildRules(t *testing.T) {
	w := newWorld(t, 4, 8)
	w.register(4, 100)
	w.register(5, 100)
	parent := w.Run(w.log, w.log.Checkpoint(), 1, 2)[1].Header
	for reason, change := range map[string]func(*chain.Header){
		"is on fork 1":        func(b *chain.Header) { b.Fork++ },
		"does not follow":     func(b *chain.Header) { b.Height++ },
		"builds on":           func(b *chain.Header) { b.Parent[0]++ },
		"cursor falls":        func(b *chain.Header) { b.Cursor, b.CursorHash = 0, chain.Hash{} },
		"rolling hash":        func(b *chain.Header) { b.CursorHash = w.log.CursorHash(1) },
		"set at cursor 2":     func(b *chain.Header) { b.SetCursor, b.SetHash = 2, w.log.SetAt(2).Hash() },
		"wrong validator set": func(b *chain.Header) { b.SetHash = w.log.SetAt(0).Hash() },
	} {
		child := w.log.Child(parent, 2)
		w.must(w.log.CheckChild(parent, child))
		change(&child)
		wantError(t, w.log.CheckChild(parent, child), reason)
	}
	child := w.log.Child(parent, 2)
	child.Cursor = 3
	if err := w.log.CheckChild(parent, child); !errors.Is(err, anchor.ErrUnseen) {
		t.Errorf("got %v, want ErrUnseen", err)
	}
}

func TestTipRules(t *testing.T) {
	w := newWorld(t, 1, 1)
	tip := chain.BatchRef{ID: chain.Hash{1}, Seq: 10}
	other := func(seq uint64) chain.BatchRef { return chain.BatchRef{ID: chain.Hash{2}, Seq: seq} }
	tips := []chain.BatchRef{other(9), other(10), tip, other(11), other(12)}
	for carrying, allowed := range map[[2]bool][]bool{
		{false, false}: {false, false, true, true, false},
		{false, true}:  {false, false, false, false, false},
		{true, true}:   {false, false, true, true, true},
		{true, false}:  {false, false, false, true, false},
	} {
		parent := chain.Header{Tip: tip, Carrying: carrying[0]}
		for i, want := range allowed {
			child := w.log.Child(parent, 0)
			child.Tip, child.Carrying = tips[i], carrying[1]
			if err := w.log.CheckChild(parent, child); (err == nil) != want {
				t.Errorf("carrying %v, tip %d: got %v, want allowed=%v", carrying, i, err, want)
			}
		}
	}
}

// No mutation of a signed run can be anchored: the fuzzer can't sign.
func FuzzProve(f *testing.F) {
	w := storiedWorld(f)
	saved, run := w.disk, w.next(3)
	f.Add(codec.Encode(run))
	f.Add(codec.Encode([]chain.Certificate{w.Commit(w.log, w.forkBlock())}))
	f.Add(codec.Encode([]chain.Certificate{{Header: chain.Header{Height: math.MaxUint64}}, {}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var got []chain.Certificate
		if codec.Decode(data, &got) != nil {
			return
		}
		w := &world{TB: t, Chain: w.Chain, now: w.now}
		w.restart(saved.Clone())
		before := w.log.Checkpoint()
		err := w.authority.Direct().Prove(w.now, got)
		after := w.log.Checkpoint()
		genuine := slices.ContainsFunc(run, func(c chain.Certificate) bool { return c.Header == after })
		if after != before && (err != nil || !genuine) {
			t.Fatalf("anchored %+v (error %v)", after, err)
		}
	})
}

func BenchmarkCheckLongestProofOf500Validators(b *testing.B) {
	w := newWorld(b, 500, 500)
	run := w.next(anchor.MaxProof)
	for b.Loop() {
		_, err := w.authority.Proofs.Checker().Check(run)
		w.must(err)
	}
}
