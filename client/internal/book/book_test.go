package book

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

var payer, payee = chain.Key{1}, chain.Key{2}

func use(t *testing.T, dir string, f func(*Book)) {
	must.Pass(t, InFolder(payer, chain.Hash{}, dir).Use(t.Context(), f))
}

func pack(b *Book) {
	b.outdated = 1 << 20
	b.Write(Page{})
}

// pay signs an order, and has it enter an anchored batch in the same second.
func pay(b *Book, e *Entry, second uint64) {
	p := e.Unsigned(payer, second)
	b.Put(e.WithSigned(Sent, p))
	b.Learn(Proof{Payment: p, Receipt: chain.Receipt{Status: chain.StatusFinal, Time: chain.Time(1000 * second)}, Seq: second})
}

func TestItIsTheSameBookHoweverOftenItIsPacked(t *testing.T) {
	type state struct {
		orders  string
		records []Record
		beyond  map[moment]uint64
	}
	stateOf := func(b *Book) state {
		s := state{beyond: maps.Clone(b.beyond)}
		s.records, s.orders = b.all(), string(must.Get(json.Marshal(b.Entries(func(*Entry) bool { return true }))))
		if !maps.Equal(s.beyond, b.beyond) {
			t.Errorf("unpacking changed the count from %v to %v", s.beyond, b.beyond)
		}
		slices.SortFunc(s.records, func(a, b Record) int { return a.Key.Compare(b.Key) })
		return s
	}
	dir := t.TempDir()
	for i, name := range []string{"a", "b", "c"} {
		var before state
		use(t, dir, func(b *Book) {
			pay(b, NewRow(name, 0, Terms{payee, 1, 0}, 0), uint64(100+i))
			pay(b, NewRow(name, 0, Terms{payee, 2, 0}, 0), uint64(100+i))
			pay(b, &Entry{Key: name, To: payee, Amount: 3}, uint64(101+i))
			before = stateOf(b)
		})
		use(t, dir, pack)
		use(t, dir, pack)
		use(t, dir, func(b *Book) {
			if len(b.sheets) == 0 || len(b.orders) != i+1 {
				t.Errorf("%d orders are outside the annex", len(b.orders))
			}
			if after := stateOf(b); !reflect.DeepEqual(before, after) {
				t.Errorf("the book had\n%v, and now has\n%v", before, after)
			}
		})
	}
}

func TestOnlyOrdersThatPaidNothingAreForgotten(t *testing.T) {
	dir, paid, cancelled := t.TempDir(), NewKey(100), NewKey(100)
	use(t, dir, func(b *Book) {
		pay(b, &Entry{Key: paid, Placed: 100, To: payee, Amount: 1}, 100)
		b.Put(&Entry{Key: cancelled, State: Cancelled})
		b.Count += keylessKept
		pack(b)
	})
	use(t, dir, func(b *Book) {
		if b.Order(paid) == nil || b.Order(cancelled) != nil {
			t.Errorf("the book has %+v and %+v", b.Order(paid), b.Order(cancelled))
		}
	})
}

func TestWhatARecordMakesOfASentRow(t *testing.T) {
	own := Terms{payee, 1, 0}
	for name, c := range map[string]struct {
		outcome chain.Outcome
		second  uint64
		paidOn  *Terms
		want    State
	}{
		"paid on its terms":                        {chain.OrderPaid, 101, &own, Paid},
		"paid on other terms":                      {chain.OrderPaid, 101, &Terms{payee, 2, 0}, Dropped},
		"paid and pruned":                          {chain.OrderPaid, 101, &Terms{}, Paid},
		"paid beyond the sight, and not looked up": {chain.OrderPaid, 103, nil, Sent},
		"failed": {chain.OrderFailed, 101, nil, Dropped},
		"voided": {chain.OrderVoided, 101, nil, Cancelled},
	} {
		b, row := newBook(payer, chain.Hash{}), NewRow("a", 100, own, 0)
		row = b.Put(row.WithSigned(Sent, row.Unsigned(payer, 100)))
		r := chain.OrderRecord{Key: row.Payment.OrderKey(), Second: c.second, Since: 100, Outcome: c.outcome}
		b.AddRecords([]Record{{r, c.second}})
		if c.paidOn != nil {
			b.LearnTerms(map[chain.OrderRecord]Terms{r: *c.paidOn})
		}
		if got := b.Settled(row, Sight{Second: 102, Seq: 102}).State; got != c.want {
			t.Errorf("%s: it is %s, want %s", name, got, c.want)
		}
	}
}

// The TypeScript client runs the same file.
func TestSharedSalts(t *testing.T) {
	var vectors struct {
		Payer chain.Key
		Salts []struct {
			ID                     string
			Nonce, Expiry, Expires uint64
		}
	}
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile("../../testdata/wallet.json")), &vectors))
	if len(vectors.Salts) == 0 {
		t.Fatal("there are no vectors")
	}
	for _, v := range vectors.Salts {
		if got := ReleasedSalt(&chain.Payment{From: vectors.Payer, Nonce: v.Nonce, Expires: v.Expiry}, v.ID); got != v.Expires {
			t.Errorf("%q with nonce %d expires at %d", v.ID, v.Nonce, got)
		}
	}
}

func TestAPageInPiecesIsTheSamePage(t *testing.T) {
	var rows []*Entry
	for amount := range uint64(2*sheetSize + 1) {
		rows = append(rows, NewRow("a", 0, Terms{payee, amount, 0}, 0))
	}
	records := []Record{{Seq: 1}, {Seq: 2}}
	for i, p := range []Page{{}, {Orders: rows}, {Records: records}, {Compared: 1}, {Orders: rows[:1], Records: records, Withdrawn: []string{"k"}}} {
		var read Page
		must.Pass(t, json.Unmarshal(slices.Concat(must.Get(p.Pieces())...), &read))
		if !reflect.DeepEqual(read, p) {
			t.Errorf("page %d is read back as another", i)
		}
	}
}

func TestARowKeepsItsKey(t *testing.T) {
	sum := sha256.Sum256([]byte(`"a \"b\"" ` + payee.String() + " 5 6 7"))
	if got := NewRow(`a "b"`, 0, Terms{payee, 5, 6}, 7).Key; got != fmt.Sprintf("row-%x", sum[:12]) {
		t.Errorf("got %s", got)
	}
}

func TestAReleasedWalletsLaterCancelOfADroppedRowIsKept(t *testing.T) {
	b, row := newBook(payer, chain.Hash{}), NewRow("a", 0, Terms{To: payee, Amount: 1}, 0)
	dropped := releasedEntry{Entry: *row.InState(Dropped)}
	b.takeReleased([]releasedPage{{Orders: []*releasedEntry{&dropped}}}, true)
	dropped.CalledOff = true
	b.takeReleased([]releasedPage{{Orders: []*releasedEntry{&dropped}}}, true)
	if state := b.Order(row.Key).State; state != Cancelled {
		t.Errorf("the row is %s", state)
	}
}
