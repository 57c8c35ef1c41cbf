package ledger

import (
	"math"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

var outside = chain.Key{7}

// move makes a movement on fork 0, checks it as a voter would, and returns whether it paid.
func (d *desk) move(m chain.Movement) bool {
	d.t.Helper()
	logged := &chain.Batch{Body: chain.AppendEntry(nil, new(m.Entry(d.Book().Supply.Movements)), chain.Paid)}
	logged.Header.Time = chain.Time(1000 * d.second)
	batch := &chain.Batch{Header: logged.Header, Body: d.MovementsBody(logged, 0)}
	for _, result := range []chain.Result{chain.Failed, chain.Paid, chain.PaidOpening} {
		if _, err := d.Execute(&chain.Batch{Header: logged.Header, Body: chain.AppendEntry(nil, new(batch.Payment(0)), result)}); (err == nil) != (result == batch.Result(0)) {
			d.t.Fatalf("with the result %d for %d, a voter says %v", result, batch.Result(0), err)
		}
	}
	before, at, change := d.Root(), d.At(), must.Get(d.Execute(batch))
	d.Apply(chain.BatchRef{Seq: at.Seq + 1}, change, nil)
	if d.Undo(at, []*Change{change}); d.Root() != before {
		d.t.Fatal("undoing it leaves another root")
	}
	if d.Apply(chain.BatchRef{Seq: at.Seq + 1}, must.Get(d.Execute(batch)), nil); d.Sum() != 3*deskBalance || d.Book().Supply.Total != d.Sum() {
		d.t.Fatalf("the money adds up to %d, and the supply is %+v", d.Sum(), d.Book().Supply)
	}
	return batch.Result(0) != chain.Failed
}

// forcingDesk returns a forced withdrawal of Ann's, and the same order as a transaction.
func forcingDesk(t *testing.T) (*desk, *chain.Movement, *tx.Signed) {
	d := newDesk(t)
	d.move(chain.Movement{Kind: chain.MovementOpening, Amount: 3 * deskBalance})
	ann, ordinary := d.ann.Signer.Public(), d.ann.Pay("out", d.second, tx.Transfer{To: chain.ExitOf(outside), Amount: 100, Reference: tx.ShortReference(3)})
	forcing := chain.Forcing{From: ann, Controller: ann, Order: ordinary.Key(), MaxFee: 11}
	return d, &chain.Movement{Kind: chain.MovementForced, To: outside, Amount: 100, Reference: 3, Forcing: forcing}, ordinary
}

func TestAForcedWithdrawalAndItsOrdinaryOnePayOnce(t *testing.T) {
	var records []tx.Order
	for _, forcedFirst := range []bool{true, false} {
		d, forced, ordinary := forcingDesk(t)
		refusal := map[bool]tx.Refusal{true: tx.RefusedTaken}[forcedFirst]
		if forcedFirst && !d.move(*forced) {
			t.Fatal("it has failed")
		}
		d.want(refusal, ordinary)
		if exit, _, _ := d.Account(chain.ExitOf(outside)); d.move(*forced) || exit.Balance != 100 {
			t.Fatalf("it has paid twice, or the exit holds %d", exit.Balance)
		}
		d.commit()
		records = append(records, must.Get(d.view(d.ann, tx.Query{Kind: tx.KindOrder, Order: ordinary.Key()}).Order(ordinary.Key())))
	}
	if records[0] != records[1] {
		t.Errorf("they leave the records %+v", records)
	}
}

func TestWhenAForcedWithdrawalFails(t *testing.T) {
	replaceKey := func(d *desk) {
		d.want("", d.ann.One(d.ann.Envelope("keys", d.second), tx.Step{Control: &tx.Control{Keyholders: tx.OneKey(chain.Key{3})}}))
	}
	owe := func(d *desk) {
		e := d.Begin(now)
		e.SetNote(arrearsNote, Owed{{Tip: chain.BatchRef{Seq: 9}, From: 5, Next: 5}}.note())
		d.Apply(d.At(), e.End(now), nil)
	}
	payPlainly := func(d *desk) {
		d.commit(chain.Payment{From: d.ann.Signer.Public(), To: d.bob.Signer.Public(), Amount: 1, Expires: d.second + 60})
	}
	stamp := func(d *desk) {
		dated := d.ann.Envelope("out", d.second)
		dated.Date = d.second
		d.want("", d.ann.One(dated, tx.Step{Transfers: []tx.Transfer{d.to(d.bob, 1)}}))
	}
	for name, c := range map[string]struct {
		arrange func(*desk, *chain.Movement)
		pays    bool
	}{
		"all but the fees":     {func(_ *desk, m *chain.Movement) { m.Amount = deskBalance - 11 }, true},
		"one more":             {func(_ *desk, m *chain.Movement) { m.Amount = deskBalance - 10 }, false},
		"an overflow":          {func(_ *desk, m *chain.Movement) { m.Amount = math.MaxUint64 }, false},
		"fees that have risen": {func(_ *desk, m *chain.Movement) { m.Forcing.MaxFee-- }, false},
		"no such account":      {func(_ *desk, m *chain.Movement) { m.Forcing.From, m.Forcing.Controller = outside, outside }, false},
		"a replaced key":       {func(d *desk, _ *chain.Movement) { replaceKey(d) }, false},
		"the new key":          {func(d *desk, m *chain.Movement) { replaceKey(d); m.Forcing.Controller = chain.Key{3} }, true},
		"a cancelled order":    {func(d *desk, _ *chain.Movement) { d.want("", d.ann.Cancel("out", d.second)) }, false},
		"an ID with a date":    {func(d *desk, m *chain.Movement) { stamp(d); m.Forcing.HeedsStamp = true }, false},
		"one of yesterday": {func(d *desk, m *chain.Movement) {
			stamp(d)
			d.second, m.Forcing.HeedsStamp = d.second+2*tx.StampLife, true
		}, true},
		"one before protocol 9":    {func(d *desk, _ *chain.Movement) { stamp(d) }, true},
		"an ID with no stamp":      {func(_ *desk, m *chain.Movement) { m.Forcing.HeedsStamp, m.Forcing.NoPast = true, true }, true},
		"a first plain payment":    {func(d *desk, m *chain.Movement) { payPlainly(d); m.Forcing.NoPast = true }, false},
		"one that was vouched for": {func(d *desk, _ *chain.Movement) { payPlainly(d) }, true},
		"another fork":             {func(_ *desk, m *chain.Movement) { m.Forcing.Fork = 1 }, false},
		"a reset's debts":          {func(d *desk, m *chain.Movement) { owe(d); m.Forcing.Yields = true }, false},
		"debts that are paid":      {func(_ *desk, m *chain.Movement) { m.Forcing.Yields = true }, true},
		"debts kept for ever":      {func(d *desk, _ *chain.Movement) { owe(d) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			d, forced, _ := forcingDesk(t)
			c.arrange(d, forced)
			before := d.account(d.ann)
			if paid := d.move(*forced); paid != c.pays || (d.account(d.ann) == before) == paid {
				t.Errorf("paid is %t, and the account has gone from %+v to %+v", paid, before, d.account(d.ann))
			}
		})
	}
}
