package anchor_test

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/payments/ledger"
)

var customer = chain.Key{7}

func moving(number uint64, kind chain.MovementKind, amount uint64) anchor.EscrowStep {
	return anchor.EscrowStep{Number: number, Movement: &chain.Movement{Kind: kind, To: customer, Amount: amount, ID: fmt.Sprint(number)}}
}

// A bank is a world with a ledger of 1,000, of which the customer has withdrawn 70.
type bank struct {
	*world
	ledger *ledger.State
}

func newBank(t *testing.T) *bank {
	b := &bank{world: newWorld(t, 4, 4)}
	wallets := []ledger.Wallet{{Address: customer, Balance: 930}, {Address: chain.ExitOf(customer), Balance: 70}}
	b.ledger = must.Get(ledger.Open(ledger.Wallets(wallets), chain.LedgerRules{FeeAccount: chain.Key{9}}, chain.BatchRef{}))
	for version := release.Escrow; version <= release.Refusals; version++ {
		b.setRules(chain.Settings{"protocol": fmt.Sprint(version)})
	}
	return b
}

func openBank(t *testing.T, maxOutflow string) *bank {
	b := newBank(t)
	b.setRules(chain.Settings{"escrow": "true", "max_outflow": maxOutflow})
	b.tell(chain.Supply{Total: 1000}, 0, 1, 2)
	b.makeMovements()
	b.tell(b.ledger.Book().Supply, 0, 1, 2)
	return b
}

func (b *bank) apply(change *authority.Change) {
	if change != nil {
		b.must(b.authority.Apply(change))
	}
}

func (b *bank) setRules(set chain.Settings) {
	ahead := anchor.NewLog(b.Genesis)
	must.Get(ahead.Extend(verifier, b.entries()))
	b.ChangeRules(ahead, b.now, set)
	must.Get(b.authority.Direct().TakeBack(ahead.Entries(b.log.Len(), math.MaxInt)))
}

func (b *bank) tell(supply chain.Supply, validators ...int) {
	for _, i := range validators {
		request := must.Get(authority.CheckRequest(b.ID, verifier, anchortest.Signed(b.ID, b.Key(i), anchor.TellSupply(b.Key(i).Public(), supply))))
		b.apply(b.authority.Requests.DraftFor(b.now, request))
	}
}

func (b *bank) makeMovements() {
	b.apply(b.authority.Escrow.DraftConfirmation(b.now, b.log.Len()))
	batch := &chain.Batch{Body: b.log.Escrow().Body(b.ledger.Book().Supply.Movements, b.log.Escrow().Confirmed)}
	b.ledger.Apply(chain.BatchRef{}, must.Get(b.ledger.Move(batch)), nil)
}

// commit proves the customer's exit in the block after the checkpoint.
func (b *bank) commit() (*chain.ExitProof, chain.Certificate) {
	proof, _ := b.ledger.ProveExit(customer)
	block := b.next(1)[0].Header
	proof.Batch = chain.BatchHeader{Seq: block.Tip.Seq, LedgerRoot: b.ledger.Root()}
	block.Tip = proof.Batch.Ref()
	return proof, b.Commit(b.log, block)
}

func (b *bank) finalProof() *chain.ExitProof {
	proof, block := b.commit()
	b.accepts(block)
	return proof
}

func (b *bank) instruct(all ...authority.Instruction) []authority.Result {
	change, results := b.authority.Escrow.DraftMovements(b.now, all)
	b.apply(change)
	return results
}

func (b *bank) wantClaim(proof *chain.ExitProof, paid, earlier, left uint64) api.Claimed {
	b.Helper()
	claim := must.Get(authority.CheckClaim(proof))
	twice := b.instruct(claim, claim)
	if c := twice[0].Claimed; twice[0].Err != nil || c.Paid != paid || c.Earlier != earlier || c.Left != left || twice[1].Claimed.Paid != 0 {
		b.Fatalf("got %+v, want %d paid, %d earlier and %d left", twice, paid, earlier, left)
	}
	return twice[0].Claimed
}

func depositOf(id string, amount uint64) authority.Instruction {
	return must.Get(authority.CheckDeposit(api.Deposit{ID: id, To: customer, Amount: amount}))
}

func TestTheEscrowOpensOnAQuorumsWordThatAFinalLedgerBearsOut(t *testing.T) {
	b := newBank(t)
	b.tell(chain.Supply{Total: 1000}, 0, 1)
	wantError(t, b.instruct(depositOf("refused", 1))[0].Err, "the rule escrow is false")
	b.setRules(chain.Settings{"escrow": "true", "max_outflow": "1"})
	if b.tell(chain.Supply{Total: 5}, 2, 4, 5, 6); b.log.Escrow().IsOpen() {
		t.Fatal("it opened with no quorum for one sum")
	}
	b.tell(chain.Supply{Total: 1000}, 3)
	b.makeMovements()
	b.tell(b.ledger.Book().Supply, 0, 1)
	wantError(t, b.instruct(depositOf("a", 1))[0].Err, "once a final batch")
	b.tell(b.ledger.Book().Supply, 3)
	b.must(b.instruct(depositOf("a", 1))[0].Err)
}

func TestADepositsIDIsGoodForOneDeposit(t *testing.T) {
	b := openBank(t, "1")
	for range 2 {
		results := b.instruct(depositOf("a", 5), depositOf("a", 5), depositOf("a", 6), depositOf("b", math.MaxUint64-1004))
		b.must(errors.Join(results[0].Err, results[1].Err))
		wantError(t, results[2].Err, "another address, amount")
		wantError(t, results[3].Err, "room for only")
		b.restart(b.disk)
	}
	dated := func(id string, at chain.Time) error {
		return b.instruct(must.Get(authority.CheckDeposit(api.Deposit{ID: id, To: customer, Amount: 5, Placed: at.Seconds()})))[0].Err
	}
	wantError(t, dated("a", b.now), "or date")
	wantError(t, dated("b", b.now.Add(time.Hour)), "the anchor's clock says")
	b.setRules(chain.Settings{"escrow": "false"})
	b.must(b.instruct(depositOf("a", 5))[0].Err)
	wantError(t, b.instruct(depositOf("b", 5))[0].Err, "the rule escrow is false")
	if supply := b.log.Escrow().Supply(); supply.Movements != 2 || supply.Total != 1005 {
		t.Errorf("the supply is %+v", supply)
	}
}

func TestAClaimPaysWhatIsFinalOnce(t *testing.T) {
	b := openBank(t, "1000")
	committed, block := b.commit()
	wantError(t, b.instruct(must.Get(authority.CheckClaim(committed)))[0].Err, "not the tip of a recent anchored block")
	b.accepts(block)
	b.wantClaim(committed, 70, 0, 0)
	b.wantClaim(b.finalProof(), 0, 70, 0)
	b.makeMovements()
	b.restart(b.disk)
	b.wantClaim(committed, 0, 70, 0)
	b.wantClaim(b.finalProof(), 0, 0, 0)

	for name, forge := range map[string]func(*chain.ExitProof){
		"an old balance with a new supply": func(p *chain.ExitProof) { p.Supply = b.ledger.Book().Supply },
		"another's exit":                   func(p *chain.ExitProof) { p.To[0]++ },
		"no annex":                         func(p *chain.ExitProof) { p.Supply = chain.Supply{} },
	} {
		forged := *committed
		forge(&forged)
		if _, err := authority.CheckClaim(&forged); err == nil {
			t.Errorf("%s passes", name)
		}
	}
}

func TestAClaimPaysOnceTheLedgerHasLastingRecords(t *testing.T) {
	b := openBank(t, "1000")
	e := b.ledger.Begin(b.now)
	e.SetNote(0, []byte{1})
	b.ledger.Apply(chain.BatchRef{}, e.End(b.now), nil)
	proof := b.finalProof()
	if !proof.Supply.IsFolded() {
		t.Fatal("the supply is not folded")
	}
	b.wantClaim(proof, 70, 0, 0)
	b.makeMovements()
	b.wantClaim(proof, 0, 70, 0)
	b.wantClaim(b.finalProof(), 0, 0, 0)
}

func TestTheCapDelaysAClaimAndLosesNothing(t *testing.T) {
	b := openBank(t, "30")
	proof, first := b.finalProof(), b.now
	reopens := b.wantClaim(proof, 30, 0, 40).Reopens
	for _, b.now = range []chain.Time{first.Add(-2 * time.Hour), first.Add(time.Hour), reopens - 1} {
		b.wantClaim(proof, 0, 30, 40)
	}
	b.now = reopens
	b.wantClaim(proof, 30, 30, 10)
	b.now = b.now.Add(2 * time.Hour)
	b.setRules(chain.Settings{"max_outflow": "0"})
	if frozen := b.wantClaim(proof, 0, 60, 10); frozen.Reopens != 0 {
		t.Errorf("a cap of 0 reopens at %v", frozen.Reopens)
	}
	b.setRules(chain.Settings{"max_outflow": "30"})
	b.wantClaim(proof, 10, 60, 0)
}

func TestAReaderRefusesABadStepOfTheEscrow(t *testing.T) {
	c := anchortest.New(4, 4, epoch)
	for reason, step := range map[string]anchor.EscrowStep{
		"in place of 1":     moving(2, chain.MovementDeposit, 1),
		"room for only":     moving(1, chain.MovementDeposit, math.MaxUint64),
		"of a supply of 10": moving(1, chain.MovementClaim, 11),
		"only once":         moving(1, chain.MovementOpening, 1),
		"no kind":           moving(1, "gift", 1),
		"does not have":     {Confirmed: 2},
		"counts movements":  {Settled: 1},
	} {
		log := begunLog(c)
		c.Write(log, start, moving(0, chain.MovementOpening, 10).Entry())
		run := []anchor.Entry{step.Entry()}
		log.Seal(c.Anchor, start, run)
		_, err := log.Extend(verifier, run)
		wantError(t, err, reason)
	}
}

func TestTheEscrowOutlivesSummaries(t *testing.T) {
	c := anchortest.New(4, 4, epoch)
	whole, joiner := begunLog(c), begunLog(c)
	books := func(log *anchor.Log) []any {
		e := log.Escrow()
		return []any{e.Supply(), e.Between(e.Settled, e.Supply().Movements), e.Confirmed, e.IDs, e.Outflow, fmt.Sprint(e.Totals())}
	}
	c.Write(whole, start, moving(0, chain.MovementOpening, 10).Entry())
	for n := uint64(1); n < 40; n++ {
		kind := []chain.MovementKind{chain.MovementClaim, chain.MovementDeposit}[n%2]
		for _, step := range []anchor.EscrowStep{moving(n, kind, 1<<60), {Confirmed: n}, {Settled: n - n%3}} {
			c.Write(whole, start.Add(time.Duration(n)*10*time.Minute), step.Entry())
		}
		c.Write(whole, start, anchor.Entry{Proof: &c.Run(whole, whole.Checkpoint(), 0, 1)[0].Header})
		if s := whole.Summarize(c.Anchor, tiny); s != nil {
			joiner = anchor.NewLog(c.Genesis)
			must.Pass(t, joiner.StartFrom(s))
		}
		must.Get(joiner.Extend(verifier, whole.Entries(joiner.Len(), 1000)))
		if !reflect.DeepEqual(books(joiner), books(whole)) {
			t.Fatalf("after movement %d:\nwhole  %v\njoiner %v", n, books(whole), books(joiner))
		}
	}
	if deposited, _ := joiner.Escrow().Totals(); joiner.Escrow().Base.Movements == 0 || deposited.String() != "21905508587530092544" {
		t.Errorf("the joiner starts from %+v, with %v deposited", joiner.Escrow().Base, deposited)
	}
}
