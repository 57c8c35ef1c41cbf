package ledger

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
	"harbor.example/kestrel/tx/txtest"
)

// strictly returns why a Strict execution keeps each transaction out.
func (d *desk) strictly(ration *Ration, all ...*tx.Signed) (refusals []tx.Refusal) {
	e, handles := d.Begin(now), make([]chain.Payment, len(all))
	for i, t := range all {
		handles[i] = t.Handle()
	}
	e.Strict = true
	e.RunAll(d.State, []Portion{{Payments: handles, Ration: ration}}, func(_, _ int, _ chain.Result, refusal string) bool {
		refusals = append(refusals, tx.Refusal(refusal))
		return true
	})
	e.Abandon()
	return refusals
}

// crowd gives the first account more records of a kind than it may have. They hold no money.
func (d *desk) crowd(kind tx.Kind) {
	var records []trie.Record
	for i := range uint64(tx.MaxKindBytes/trie.MaxValue + 1) {
		records = append(records, trie.Record{Key: tx.RecordKey(uint32(d.find(new(d.ann.Signer.Public()))), kind, chain.OrderKey{Number: 1 + i}), Value: make([]byte, trie.MaxValue)})
	}
	d.lasting = d.lasting.With(records)
}

func TestOnlyAFreshBatchKeepsToTheCapOnGrantsAndHolds(t *testing.T) {
	for _, kind := range []tx.Kind{tx.KindGrant, tx.KindHold} {
		d := newDesk(t)
		card := tx.Step{Grant: &tx.Grant{Keyholders: tx.OneKey(d.bob.Signer.Public()), End: tx.Never, Amount: 5}}
		rows := make([]tx.Transfer, tx.MaxOperations+1)
		for i := range rows {
			rows[i] = d.to(d.bob, 1)
		}
		begun := d.ann.Payroll("begun", d.second, rows)
		d.want("", begun[0])
		d.crowd(kind)
		adds := map[tx.Kind]*tx.Signed{tx.KindGrant: d.ann.One(d.ann.Envelope("card", d.second), card), tx.KindHold: d.ann.Payroll("new", d.second, rows)[0]}
		others := []*tx.Signed{adds[tx.KindGrant+tx.KindHold-kind], begun[1], d.ann.Pay("rent", d.second, rows[0]), d.bob.One(d.bob.Envelope("card", d.second), card)}
		for i, refusal := range d.strictly(nil, append(others, adds[kind])...) {
			if (refusal == tx.RefusedCap) != (i == len(others)) || (refusal == "") == (i == len(others)) {
				t.Errorf("with too many of kind %d, transaction %d gets %q", kind, i, refusal)
			}
		}
		if refusal, _ := d.Judge(adds[kind]); refusal != tx.RefusedCap {
			t.Errorf("a node tells its client %q", refusal)
		}
		batch, refusals := build(d.State, now, nil, adds[kind].Handle())
		if change, err := d.Execute(batch); refusals[0] != "" || err != nil || !change.Lax() {
			t.Errorf("an earlier protocol's batch gets %q and %v, or passes for a fresh one", refusals, err)
		}
	}
}

func TestLastingRecordsAreRationedOnlyOnceTheLedgerIsFull(t *testing.T) {
	d := newDesk(t)
	control := func(p txtest.Payer) *tx.Signed {
		return p.One(p.Envelope("keys", d.second), tx.Step{Control: &tx.Control{Keyholders: tx.OneKey(chain.Key{3})}})
	}
	all := []*tx.Signed{d.ann.Pay("known", d.second, d.to(d.bob, 1)), d.ann.Pay("new", d.second, tx.Transfer{To: chain.Key{1}}), control(d.bob), control(d.carol)}
	for openings, want := range map[int][]tx.Refusal{0: {"", tx.RefusedRation, "", ""}, NoRoom: {tx.RefusedRation, tx.RefusedRation, "", tx.RefusedRation}} {
		if got := d.strictly(&Ration{Overdrafts: 1, Openings: openings}, all...); !slices.Equal(got, want) {
			t.Errorf("with %d openings they get %q", openings, got)
		}
	}
}
