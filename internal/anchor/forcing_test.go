package anchor_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

var saver = keys.TestWallet("saver", 0)

// saversBank has 100 in the saver's account.
func saversBank(t *testing.T) *bank {
	b := closableBank(t)
	b.instruct(must.Get(authority.CheckDeposit(api.Deposit{ID: "savings", To: saver.Public(), Amount: 100})))
	b.makeMovements()
	return b
}

// forceOf anchors a block, and signs with its proof.
func (b *bank) forceOf(id string, amount uint64, signer chain.Signer) *tx.Force {
	key := chain.SingleOrderKey(saver.Public(), tx.HashID(id), 0)
	prove, _ := b.ledger.ProveRecords(saver.Public())
	f := &tx.Force{
		Account: saver.Public(), To: customer, Amount: amount, Order: key, MaxFee: 1000, Expiry: b.now.Seconds() + 60,
		Batch: b.finalProof().Batch, Records: *must.Get(prove(tx.Query{Kind: tx.KindSettings}, tx.Query{Kind: tx.KindOrder, Order: key})),
	}
	holders := tx.OneKey(signer.Public())
	f.Warrant = must.Get(tx.NewWarrant(holders, tx.Signature{By: holders.Keys[0], Value: signer.Sign(f.Hash(b.ID))}))
	return f
}

func (b *bank) post(f *tx.Force) (movement uint64, _ error) {
	instruction, err := authority.CheckForce(b.ID, verifier, f)
	if err != nil {
		return 0, err
	}
	twice := b.instruct(instruction, instruction)
	if twice[0].Claimed != twice[1].Claimed {
		b.Fatalf("two copies get %+v", twice)
	}
	return twice[0].Claimed.Movement, twice[0].Err
}

func (b *bank) wantRefused(f *tx.Force, why string) {
	b.Helper()
	_, err := b.post(f)
	wantError(b.TB, err, why)
}

func TestOneSigningForcesOneWithdrawal(t *testing.T) {
	b := saversBank(t)
	first, second := b.forceOf("a", 60, saver), b.forceOf("b", 1, saver)
	number := must.Get(b.post(first))
	b.wantRefused(second, "since that proof")
	b.makeMovements()
	b.restart(b.disk.Clone())
	if again := must.Get(b.post(first)); again != number || b.log.Escrow().Supply().Movements != number+1 || b.log.Escrow().Supply().Total != 1100 {
		t.Fatalf("a copy is movement %d, and leaves %+v", again, b.log.Escrow().Supply())
	}
	b.wantRefused(b.forceOf("a", 1, saver), "already")
	b.wantRefused(b.forceOf("b", 41, saver), "does not cover")

	renewed := b.forceOf("b", 1, saver)
	renewed.Warrant = second.Warrant
	b.wantRefused(renewed, "signature")
	if page := must.Get(b.authority.Escrow.OldMovements(number, 1)); page.Movements[0].Movement != b.log.Escrow().Between(number, number+1)[0].Movement {
		t.Errorf("the list has %+v", page.Movements)
	}
}

func TestWhichForcedWithdrawalsTheAnchorRefuses(t *testing.T) {
	b := saversBank(t)
	b.wantRefused(b.forceOf("a", 1, keys.TestWallet("thief", 0)), "don't control")
	for _, forge := range []func(*tx.Force){
		func(f *tx.Force) { f.To[0]++ }, func(f *tx.Force) { f.Amount++ }, func(f *tx.Force) { f.Reference++ },
		func(f *tx.Force) { f.MaxFee++ }, func(f *tx.Force) { f.Expiry++ },
	} {
		f := b.forceOf("a", 1, saver)
		forge(f)
		b.wantRefused(f, "signature")
	}
	unanchored := b.forceOf("a", 1, saver)
	unanchored.Batch.Time++
	b.wantRefused(unanchored, "recent anchored block")

	old := b.forceOf("a", 1, saver)
	b.now = b.now.Add(2 * time.Minute)
	b.wantRefused(old, "expired")

	late := b.forceOf("a", 1, saver)
	b.apply(b.authority.Draft(b.now, anchor.ClosingEntry(b.log, api.NoFinalBatch)))
	b.wantRefused(late, "has closed")
}

func TestAnIgnoredWithdrawalIsAStandstillAndNoReset(t *testing.T) {
	b := saversBank(t)
	b.tell(b.ledger.Book().Supply, 0, 1, 2)
	must.Get(b.post(b.forceOf("a", 1, saver)))
	b.apply(b.authority.Escrow.DraftConfirmation(b.now, b.log.Len()))
	for range 7 {
		b.endEpochs(1)
		b.finalProof()
	}
	b.wantStandstill(api.UnsettledMovement, 6)
	b.wantFork(0)
}
