package ledger

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// A desk is a ledger with three funded wallets, a fee of 1 and an opening fee of 10.
type desk struct {
	*State
	t               *testing.T
	ann, bob, carol txtest.Payer
	second          uint64
	changes         []*Change
	last            *chain.Batch
}

const deskBalance = 10_000

func newDesk(t *testing.T) *desk {
	d := &desk{t: t, second: now.Seconds()}
	var run []byte
	for i, p := range []*txtest.Payer{&d.ann, &d.bob, &d.carol} {
		p.Signer = keys.TestWallet("desk", i)
		run = appendAccounts(run, []chain.Key{p.Signer.Public()}, []chain.Account{{Balance: deskBalance}})
	}
	loader := &Loader{}
	loader.SetRun(Runs{Total: 3, Size: 16}, 0, run)
	rules := chain.LedgerRules{Fee: 1, OpeningFee: 10, FeeAccount: chain.Key{9}, OrderTable: 1000}
	d.State = must.Get(loader.Load(rules, chain.BatchRef{})).Branch()
	return d
}

func (d *desk) to(p txtest.Payer, amount uint64) tx.Transfer {
	return tx.Transfer{To: p.Signer.Public(), Amount: amount}
}

func (d *desk) account(p txtest.Payer) chain.Account {
	account, _, _ := d.Account(p.Signer.Public())
	return account
}

// build returns the batch of the payments that may enter, and why the others may not.
func build(s *State, at chain.Time, ration *Ration, payments ...chain.Payment) (batch *chain.Batch, refusals []string) {
	var body, attached []byte
	e := s.Begin(at)
	e.RunAll(s, []Portion{{Payments: payments, Ration: ration}}, func(_, i int, result chain.Result, refusal string) bool {
		if refusals = append(refusals, refusal); refusal == "" && payments[i].Attached == nil {
			body = chain.AppendEntry(body, &payments[i], result)
		} else if refusal == "" {
			body, attached = tx.Of(&payments[i]).AppendBody(body, e.Effect()), chain.Attach(attached, payments[i].Attached.Bytes)
		}
		return true
	})
	batch = chain.NewBatch(chain.Hash{}, s.At(), at, body, s.Preview(e.End(at)).Root)
	batch.Attached = attached
	return batch, refusals
}

// commit builds a batch, and then checks and applies it as a voter would.
func (d *desk) commit(payments ...chain.Payment) []string {
	d.t.Helper()
	batch, refusals := build(d.State, chain.Time(1000*d.second), nil, payments...)
	change, err := d.Execute(batch)
	must.Pass(d.t, err)
	d.Apply(batch.Header.Ref(), change, nil)
	if d.Root() != batch.Header.LedgerRoot || d.Sum() != 3*deskBalance {
		d.t.Fatalf("a voter has another root, or the money adds up to %d", d.Sum())
	}
	d.changes, d.last = append(d.changes, change), batch
	return refusals
}

func (d *desk) want(want tx.Refusal, t *tx.Signed) {
	d.t.Helper()
	judged, _ := d.Judge(t)
	standing := standingOf(d.State, t.Handle())
	if standing == Stopped { // both are for one refusal, and the pool's tests tell them apart
		standing = Taken
	}
	if got := tx.Refusal(d.commit(t.Handle())[0]); got != want || judged != want || standing != standingAfter(want) {
		d.t.Fatalf("it was refused for %q, judged %q, and stood as %q; want %q", got, judged, standing, want)
	}
}

func (d *desk) view(p txtest.Payer, queries ...tx.Query) *tx.View {
	prove, _ := d.ProveRecords(p.Signer.Public())
	var proof tx.Proof
	must.Pass(d.t, json.Unmarshal(must.Get(json.Marshal(must.Get(prove(queries...)))), &proof))
	return must.Get(proof.Verify(&d.last.Header, p.Signer.Public()))
}

func TestAPayrollHoldsItsTotalAndACancelPaysFromWhatItFrees(t *testing.T) {
	d := newDesk(t)
	pays := func(amount uint64) tx.Step { return tx.Step{Transfers: []tx.Transfer{d.to(d.bob, amount)}} }
	steps := txtest.Sign(d.ann.Envelope("wages", d.second), []tx.Step{pays(3000), pays(5000), pays(1989)}, d.ann.Signer)
	d.want("", steps[1])
	order := tx.Query{Kind: tx.KindOrder, Order: steps[0].Key()}
	view := d.view(d.ann, order, tx.Query{Kind: tx.KindHold}, tx.Query{Kind: tx.KindGrant})
	if got := must.Get(view.Order(order.Order)); got.State != tx.Open || !got.Steps.Has(1) || view.Account.Balance != 0 || must.Get(view.Reserved()) != 4989 {
		t.Errorf("it is %v, with a balance of %d", got, view.Account.Balance)
	}
	if _, err := view.Settings(); !errors.Is(err, tx.ErrNotCovered) {
		t.Errorf("the proof speaks of what it does not show: %v", err)
	}
	d.want(tx.RefusedTaken, steps[1])
	d.want(tx.RefusedFunds, steps[0]) // for its fee
	d.want("", d.ann.Cancel("wages", d.second))
	d.want(tx.RefusedTaken, steps[0])
	if got := must.Get(d.view(d.ann, order).Order(order.Order)); got.State != tx.Cancelled || got.Steps.Len() != 1 || d.account(d.ann).Balance != 4988 {
		t.Errorf("it is %v, with a balance of %d", got, d.account(d.ann).Balance)
	}
}

func TestFeesCountWeightAndEachNewAccountOnce(t *testing.T) {
	d := newDesk(t)
	stranger := tx.Transfer{To: chain.Key{1}, Amount: 5}
	e, step := d.ann.Envelope("split", d.second), tx.Step{Transfers: []tx.Transfer{stranger, d.to(d.bob, 5), stranger, {To: chain.Key{2}}}}
	e.MaxFee = 4 + 3*10 - 1
	d.want(tx.RefusedMaxFee, d.ann.One(e, step))
	e.MaxFee++
	ration, control := &Ration{Openings: 1}, d.bob.One(d.bob.Envelope("keys", d.second), tx.Step{Control: &tx.Control{Keyholders: tx.OneKey(chain.Key{3})}})
	_, refusals := build(d.State, now, ration, d.ann.One(e, step).Handle(), d.carol.Cancel("a", d.second).Handle(), control.Handle())
	if ration.Openings != -2 || refusals[0] != "" || refusals[1] != string(tx.RefusedRation) || refusals[2] != "" {
		t.Errorf("the ration is %d after %q", ration.Openings, refusals)
	}
	d.want("", d.ann.One(e, step))
	if got := d.account(d.ann); got.Balance != deskBalance-15-34 || got.Sent() != 4 || d.Len() != 6 {
		t.Errorf("the payer is %+v, among %d accounts", got, d.Len())
	}
	d.want(tx.RefusedFunds, d.ann.Pay("all", d.second, d.to(d.ann, math.MaxUint64)))
	d.want(tx.RefusedFunds, d.ann.Pay("itself", d.second, d.to(d.ann, deskBalance)))
}

func TestUndoRestoresFlagsAndRecords(t *testing.T) {
	d := newDesk(t)
	roots := []chain.Hash{d.Root()}
	plain := func(id string) chain.Payment {
		return chain.Order{Payer: d.ann.Signer.Public(), ID: id}.Pay(chain.Key{9}, 1, 0, d.second)
	}
	migrate := d.ann.Envelope("migrate", d.second)
	migrate.Cutover = tx.Never
	for _, step := range []struct {
		payment chain.Payment
		nonce   uint64
	}{
		{d.ann.PayMade("a", d.second, d.to(d.bob, 1)).Handle(), chain.NoPastFlag | 2},
		{plain("b"), 3},
		{d.ann.One(migrate, tx.Step{Migrate: &tx.Migrate{Count: 3, Second: d.second}}).Handle(), chain.NoPlainFlag | 3},
		{plain("c"), chain.NoPlainFlag | 3},
	} {
		d.commit(step.payment)
		if roots = append(roots, d.Root()); d.account(d.ann).Nonce != chain.ConvertedFlag|step.nonce {
			t.Fatalf("the nonce is %x; want %x", d.account(d.ann).Nonce, step.nonce)
		}
	}
	if got := standingOf(d.State, plain("c")); got != NoPlain || !got.Closed() {
		t.Errorf("a plain order stands as %q", got)
	}
	for i := len(d.changes) - 1; i >= 0; i-- {
		if d.Undo(chain.BatchRef{}, d.changes[i:i+1]); d.Root() != roots[i] {
			t.Fatalf("undoing batch %d gives another root", i)
		}
	}
}

func TestAnImportEntersAfterTheMigration(t *testing.T) {
	d := newDesk(t)
	d.commit(chain.Order{Payer: d.ann.Signer.Public(), ID: "plain"}.Pay(chain.Key{9}, 1, 0, d.second))
	under := func(id string, cutover uint64, step tx.Step) *tx.Signed {
		e := d.ann.Envelope(id, d.second)
		e.Cutover = cutover
		return d.ann.One(e, step)
	}
	imports := func(id string) tx.Step {
		return tx.Step{Imports: []tx.Import{{Key: chain.Order{Payer: d.ann.Signer.Public(), ID: id}.Key()}}}
	}
	migrate, pay := tx.Step{Migrate: &tx.Migrate{Count: 1, Second: d.second}}, tx.Step{Transfers: []tx.Transfer{d.to(d.bob, 1)}}
	d.want("", under("migrate", tx.Never, migrate))
	d.want(tx.RefusedNoPast, under("again", d.second, migrate))
	d.want(tx.RefusedCutover, under("stale", tx.Never, imports("found")))
	d.want("", under("late", d.second, imports("found")))
	d.want(tx.RefusedTaken, under("found", d.second, pay))
}

func TestAVoterRefusesAnyOtherEntries(t *testing.T) {
	d := newDesk(t)
	plain := chain.Order{Payer: d.bob.Signer.Public(), ID: "a"}.Pay(chain.Key{9}, 1, 0, d.second)
	first, second := d.ann.Pay("a", d.second, d.to(d.bob, 1), d.to(d.carol, 2)), d.ann.Cancel("b", d.second)
	batch, _ := build(d.State, now, nil, first.Handle(), plain, second.Handle())
	refuses := func(what string, body, attached []byte) {
		if _, err := d.Execute(&chain.Batch{Header: batch.Header, Body: body, Attached: attached}); err == nil {
			t.Errorf("it took %s", what)
		}
	}
	for i := range batch.Body {
		if changed := bytes.Clone(batch.Body); i/chain.EntrySize != first.Entries() {
			changed[i] ^= 1
			refuses("a changed byte", changed, batch.Attached)
		}
	}
	transfer := batch.Body[3*chain.EntrySize : 4*chain.EntrySize]
	refuses("no bytes", batch.Body, nil)
	refuses("too few bytes", batch.Body, chain.Attach(nil, first.Bytes()))
	refuses("too many bytes", batch.Body, chain.Attach(bytes.Clone(batch.Attached), first.Bytes()))
	refuses("too few entries", batch.Body[:len(batch.Body)-chain.EntrySize], batch.Attached)
	refuses("a stray transfer", append(bytes.Clone(batch.Body), transfer...), batch.Attached)
	refuses("a transfer alone", transfer, nil)
}

func TestProofsHoldOnceTheSupplyIsFolded(t *testing.T) {
	d := newDesk(t)
	paid := d.ann.Pay("a", d.second, tx.Transfer{To: chain.ExitOf(chain.Key{1}), Amount: 7})
	d.want("", paid)
	rules := d.ProveRules()
	if book, err := rules.Verify(d.Root(), chain.LedgerRules{}); err != nil || book.Supply != (chain.Supply{}) || !rules.Supply.IsFolded() {
		t.Errorf("the rules' proof gives %v, %v", book, err)
	}
	rules.Fold = nil
	if _, err := rules.Verify(d.Root(), chain.LedgerRules{}); err == nil {
		t.Error("a folded hash passed for the movements' own")
	}
	exit, _ := d.ProveExit(chain.Key{1})
	if exit.Batch = d.last.Header; must.Get(exit.Verify()) != 7 {
		t.Error("the exit has another balance")
	}
	orders := must.Get(proveOrders(d.State, paid.Payer(), 0, chain.AllOrders).Verify(&d.last.Header, paid.Payer()))
	own, _ := d.OrdersOf(paid.Payer())
	if len(must.Get(orders.Records(chain.AllOrders, 0)))+len(must.Get(own.Records(chain.AllOrders, 0))) > 0 {
		t.Error("an empty table has records")
	}
	prove, _ := d.ProveRecords(paid.Payer())
	lie := must.Get(prove())
	lie.Supply, lie.Trie.Hash, lie.Trie.Bytes = rules.Supply, chain.Hash{}, 0
	if _, err := lie.Verify(&d.last.Header, paid.Payer()); err == nil {
		t.Error("a node proved that there are no lasting records")
	}
}

func TestANoteLeavesNoTraceOnceItIsDeleted(t *testing.T) {
	d := newDesk(t)
	before := d.Root()
	for _, value := range [][]byte{{1, 2}, nil} {
		e := d.Begin(now)
		e.SetNote(1, value)
		d.Apply(chain.BatchRef{}, e.End(now), nil)
		if !bytes.Equal(d.Note(1), value) || d.Note(2) != nil || (d.Root() == before) != (value == nil) || d.Sum() != 3*deskBalance {
			t.Errorf("the note is %v; want %v", d.Note(1), value)
		}
	}
}
