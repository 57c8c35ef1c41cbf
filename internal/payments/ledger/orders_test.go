package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

// enter applies a batch of the payments that may enter, and returns how many did.
func enter(s *State, at chain.Time, payments ...chain.Payment) int {
	body, change := selected(s, payments, at, len(payments))
	s.Apply(chain.BatchRef{}, change, nil)
	return len(body) / chain.EntrySize
}

func standingOf(s *State, p chain.Payment) Standing {
	return s.Standings(1, func(int) *chain.Payment { return &p })[0]
}

func TestAKeyThatUsedNoncesConvertsOnlyByItsConversion(t *testing.T) {
	s, second := open(t, ledgertest.NewModel(2, 100, 1)), now.Seconds()
	byNonce := func(nonce uint64) chain.Payment {
		return chain.Payment{From: treasury, To: treasury, Nonce: nonce, Expires: second + 600}
	}
	placed := func(second uint64) chain.Payment {
		return chain.Order{Payer: treasury, ID: "invoice", Placed: second}.Pay(treasury, 1, 0, second)
	}
	conversion, payrollStop := chain.Conversion(treasury, 2, second), chain.Order{Payer: treasury, Series: "january"}.Stop(second)
	if n := enter(s, now, byNonce(0), placed(second), payrollStop, conversion); n != 1 {
		t.Fatalf("%d entered, though the conversion must follow the second nonce, and the rest must follow it", n)
	}
	// As after a reset, it enters later than an order that once followed it.
	if n := enter(s, now+60_000, byNonce(1), conversion, byNonce(2), placed(second), placed(second+1)); n != 3 {
		t.Fatalf("%d entered, want the second nonce, the conversion and the later order", n)
	}
	for p, want := range map[chain.Payment]Standing{
		byNonce(2): Converted, placed(second): Converted, placed(second + 1): Taken, conversion: Taken, placed(second + 2): Ready,
	} {
		if got := standingOf(s, p); got != want {
			t.Errorf("%+v: %s, want %s", p, got, want)
		}
	}
	account, _, _ := s.Account(treasury)
	if !account.Converted() || !account.UsedNonces() || account.Sent() != 4 || standingOf(s, byNonce(account.Nonce)) != Malformed {
		t.Errorf("the account is %+v, or takes the payment that a wallet with no orders would sign next", account)
	}
	barred := chain.Order{Payer: treasury, ID: "invoice", Placed: second}
	view := must.Get(proveOrders(s, treasury, second, barred.Key().Ranges()...).Verify(&chain.BatchHeader{LedgerRoot: s.Root()}, treasury))
	if _, err := view.Renew(barred); err == nil || must.Get(view.Drops(new(placed(second)))) != chain.ReasonConverted {
		t.Error("an order from before the conversion can be renewed with no comparison, or is not dropped")
	}
}

func proveOrders(s *State, payer chain.Key, since uint64, ranges ...chain.OrderRange) *chain.OrderProof {
	account, _ := s.Prove(payer)
	return new(must.Get(s.Orders().Prove(account, s.Annex(), payer, since, ranges...)))
}

// busyLedger has several spans, some forgotten, in which three payers' records share leaves.
func busyLedger(t must.Test, rng *rand.Rand, most int) (*State, *ledgertest.Model) {
	m := ledgertest.NewModel(3, 1<<40, 1).WithOrders(3 * most)
	s := open(t, m)
	for batch := range 8 {
		at := now + chain.Time(batch*700)
		payments := make([]chain.Payment, 1+rng.IntN(most))
		for i := range payments {
			order := chain.Order{Payer: m.Order[rng.IntN(3)], Series: []string{"", "a", "b"}[rng.IntN(3)], ID: fmt.Sprint(rng.Uint64())}
			payments[i] = order.Pay(order.Payer, 1, 0, at.Seconds())
		}
		enter(s, at, payments...)
		m, _ = m.Next(payments, at, len(payments))
	}
	return s, m
}

// A proof for some keys may be asked about any others. It must then give all their records, or say that it can't.
func TestAnOrderProofGivesAllRecordsOfARangeOrNone(t *testing.T) {
	answered, refused := 0, 0
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 3))
		s, m := busyLedger(t, rng, []int{5, 60, 1000}[seed%20/9])
		batch := &chain.BatchHeader{LedgerRoot: m.Root()}
		anyRange := func() (chain.OrderRange, uint64) {
			span := m.Orders.Spans[rng.IntN(len(m.Orders.Spans))]
			r := span.Records[rng.IntN(len(span.Records))]
			key := chain.OrderKey{Series: uint32(r.Series), Number: r.Number + rng.Uint64N(2)}
			return []chain.OrderRange{{First: key, Last: key}, key.SeriesRanges()[1], chain.AllOrders}[rng.IntN(3)], span.Last
		}
		for _, payer := range m.Order[:3] {
			asked, from := anyRange()
			proof := proveOrders(s, payer, from, asked)
			must.Pass(t, json.Unmarshal(must.Get(json.Marshal(proof)), proof))
			view := must.Get(proof.Verify(batch, payer))
			for try, keys, since := 0, asked, from; try < 20; try++ {
				got, err := view.Records(keys, since)
				if want := countRecordsIn(m, payer, keys, since); errors.Is(err, chain.ErrNotCovered) && try > 0 {
					refused++
				} else if answered++; err != nil || len(got) != want {
					t.Fatalf("seed %d: %d records in %+v, want %d: %v", seed, len(got), keys, want, err)
				}
				keys, since = anyRange()
			}
		}
	}
	if answered < 500 || refused < 500 {
		t.Errorf("%d ranges were answered and %d refused", answered, refused)
	}
}

func countRecordsIn(m *ledgertest.Model, payer chain.Key, keys chain.OrderRange, since uint64) (count int) {
	for _, span := range m.Orders.Spans {
		for _, r := range span.Records {
			key := chain.OrderKey{Series: uint32(r.Series), Number: r.Number}
			if r.Payer == payer && r.Second >= since && key.Compare(keys.First) >= 0 && key.Compare(keys.Last) <= 0 {
				count++
			}
		}
	}
	return count
}

func TestAFalseOrderProofHidesNoRecord(t *testing.T) {
	s, m := busyLedger(t, rand.New(rand.NewPCG(1, 4)), 300)
	batch, payer := &chain.BatchHeader{LedgerRoot: s.Root()}, m.Order[1]
	for name, spoil := range map[string]func(*chain.OrderProof, *chain.SpanProof){
		"no table":         func(p *chain.OrderProof, _ *chain.SpanProof) { p.Table = nil },
		"a higher floor":   func(p *chain.OrderProof, _ *chain.SpanProof) { p.Table.Floor++ },
		"no first span":    func(p *chain.OrderProof, _ *chain.SpanProof) { p.Table.Spans = p.Table.Spans[1:] },
		"no last span":     func(p *chain.OrderProof, _ *chain.SpanProof) { p.Table.Spans = p.Table.Spans[:len(p.Table.Spans)-1] },
		"an earlier span":  func(_ *chain.OrderProof, s *chain.SpanProof) { s.Last = 1 },
		"an earlier start": func(_ *chain.OrderProof, s *chain.SpanProof) { s.Start-- },
		"no leaves":        func(_ *chain.OrderProof, s *chain.SpanProof) { s.Shown = nil },
		"an empty leaf":    func(_ *chain.OrderProof, s *chain.SpanProof) { s.Shown[0].Records = nil },
		"another record":   func(_ *chain.OrderProof, s *chain.SpanProof) { s.Shown[0].Records[0].Low++ },
		"a spare sibling":  func(_ *chain.OrderProof, s *chain.SpanProof) { s.Siblings = append(s.Siblings, chain.Hash{}) },
		"a leaf twice":     func(_ *chain.OrderProof, s *chain.SpanProof) { s.Shown = append(s.Shown, s.Shown[0]) },
		"another's leaves": func(p *chain.OrderProof, _ *chain.SpanProof) {
			p.Table = proveOrders(s, m.Order[0], 0, chain.AllOrders).Table
		},
		"a later start": func(p *chain.OrderProof, _ *chain.SpanProof) {
			*p = *proveOrders(s, payer, now.Seconds()+1, chain.AllOrders)
		},
	} {
		proof := proveOrders(s, payer, 0, chain.AllOrders)
		spoil(proof, &proof.Table.Spans[2])
		view, err := proof.Verify(batch, payer)
		if err == nil {
			_, err = view.Records(chain.AllOrders, 0)
		}
		if err == nil {
			t.Errorf("a proof with %s passed", name)
		}
	}
}

func FuzzOrderProof(f *testing.F) {
	s, m := busyLedger(f, rand.New(rand.NewPCG(1, 5)), 20)
	batch, payer := &chain.BatchHeader{LedgerRoot: s.Root()}, m.Order[1]
	want := countRecordsIn(m, payer, chain.AllOrders, 0)
	f.Add(must.Get(json.Marshal(proveOrders(s, payer, 0, chain.AllOrders))))
	f.Fuzz(func(t *testing.T, text []byte) {
		var proof chain.OrderProof
		if json.Unmarshal(text, &proof) != nil {
			return
		}
		if view, err := proof.Verify(batch, payer); err == nil {
			if records, err := view.Records(chain.AllOrders, 0); err == nil && len(records) != want {
				t.Fatalf("proved %d records of %d", len(records), want)
			}
		}
	})
}

func TestRunsCarryTheTableAndCannotHideIt(t *testing.T) {
	for _, size := range []uint64{16, 64, 2048} {
		s, m := busyLedger(t, rand.New(rand.NewPCG(size, 6)), 3000)
		root, frozen := s.Root(), s.Freeze(size)
		runs, loader := frozen.Runs(), &Loader{}
		path := runs.Paths(frozen.Hashes)
		for _, at := range rand.New(rand.NewPCG(size, 7)).Perm(int(runs.Count())) {
			i := uint64(at)
			data, hash := frozen.Run(nil, runs, i)
			sound, err := runs.Verify(root, i, data, path(i), nil)
			if err != nil || sound.Hash != hash {
				t.Fatalf("run %d of %d accounts: %v", i, size, err)
			}
			loader.Keep(runs, sound)
			data[len(data)-1]++
			if _, err := runs.Verify(root, i, data, path(i), nil); err == nil {
				t.Fatalf("a changed run %d passed", i)
			}
		}
		loaded := must.Get(loader.Load(s.Book().First, s.At()))
		if loaded.Root() != root || loaded.Orders().Floor() != m.Orders.Floor || m.Orders.Floor == 0 {
			t.Fatal("the loaded state differs, or the table was never full")
		}
		account, _ := loaded.Prove(treasury)
		if _, err := loaded.Orders().Prove(account, loaded.Annex(), treasury, m.Orders.Floor, chain.AllOrders); !errors.Is(err, ErrForgotten) {
			t.Errorf("a proof from the floor gave %v", err)
		}

		data, _ := frozen.Run(nil, runs, 0)
		shorter := &Outline{Before: s.orders.trail(s.orders.forgotten + 1), Spans: runs.Orders.Spans[1:]}
		for orders, path := range map[*Outline][]chain.Hash{nil: append(path(0), chain.Annex{Orders: runs.Orders.root()}.Hash()), shorter: path(0)} {
			if _, err := (Runs{Total: runs.Total, Size: size, Orders: orders}).Verify(root, 0, data, path, nil); err == nil {
				t.Errorf("a piece passed with only %d of the records", orders.Records())
			}
		}
	}
}

func TestSortRecords(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 8))
	for range 300 {
		records := make([]chain.PackedRecord, rng.IntN(3000))
		high, low := rng.Uint64()>>rng.IntN(100), rng.Uint64()>>rng.IntN(70)
		for i := range records {
			records[i] = chain.PackedRecord{High: rng.Uint64() & high, Low: rng.Uint64() & low}
		}
		want := slices.SortedFunc(slices.Values(records), chain.PackedRecord.Compare)
		if sortRecords(records, slices.Clone(records)); !slices.Equal(records, want) {
			t.Fatalf("%d records are not sorted", len(records))
		}
	}
}
