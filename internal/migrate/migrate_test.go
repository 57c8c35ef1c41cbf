package migrate

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// A history is a key's books, and the facts that nodes could prove.
type history struct {
	*books
	payee  chain.Key
	proven *client.Past
	count  uint64
}

func newHistory(payer, payee chain.Key, chainID chain.Hash) *history {
	proven := &client.Past{Outcomes: map[chain.Hash]client.Outcome{}, Records: map[chain.OrderRecord]bool{}}
	return &history{books: &books{payer: payer, chainID: chainID, nonces: map[uint64]bool{}}, payee: payee, proven: proven}
}

func made() *history {
	return newHistory(keys.TestWallet(keys.DevnetFamily, 0).Public(), chain.Key{7}, chain.Hash{1})
}

// enters takes each payment in a second of its own. One of 5,000 or more overdraws.
func (h *history) enters(payments ...chain.Payment) {
	for _, p := range payments {
		h.count++
		receipt := chain.Receipt{ID: p.ID(h.chainID), Status: chain.StatusFinal, Time: chain.Time(1000 * h.count)}
		if p.Amount >= 5000 {
			receipt.Status = chain.StatusDropped
		}
		h.proven.Outcomes[receipt.ID] = client.Outcome{Receipt: receipt, Payment: &p}
		if p.Kind().NamesOrder() {
			h.proven.Records[chain.OrderRecord{Key: p.OrderKey(), Second: h.count, Outcome: p.Outcome(receipt.Status.Paid())}] = true
		}
	}
}

// transacts pays two transfers under a caller's ID with a date.
func (h *history) transacts(id string) {
	payer := txtest.Payer{Chain: h.chainID, Signer: keys.TestWallet(keys.DevnetFamily, 0)}
	h.count += 4
	e := payer.Envelope(id, h.count)
	e.Date = 1
	t := payer.One(e, tx.Step{Transfers: h.sheet(1, 2)})
	h.proven.Outcomes[t.ID()] = client.Outcome{Receipt: chain.Receipt{ID: t.ID(), Status: chain.StatusFinal, Time: chain.Time(1000 * h.count)}, Transaction: t}
	for _, key := range []chain.OrderKey{t.Key(), e.UndatedKey()} {
		h.proven.Records[chain.OrderRecord{Key: key, Second: h.count}] = true
	}
}

func (h *history) past() *past { return newPast(h.books, h.proven, h.count) }

func (h *history) order(id string) chain.Order { return chain.Order{Payer: h.payer, ID: id} }

func (h *history) sheet(amounts ...uint64) (rows []tx.Transfer) {
	for _, amount := range amounts {
		rows = append(rows, tx.Transfer{To: h.payee, Amount: amount})
	}
	return rows
}

// wantImports takes each ID with the amount of its terms, or 0 for none, and each payroll's name after a #.
func (h *history) wantImports(t *testing.T, want map[string]uint64) {
	t.Helper()
	p := h.past()
	ended := p.endedByBooks()
	p.addEndedByLedger(ended)
	got := p.imports(ended)
	for id, amount := range want {
		old := client.OldOrder(h.payer, id, nil)
		if name, isPayroll := strings.CutPrefix(id, "#"); isPayroll {
			old = client.OldPayroll(h.payer, name, 0)
		} else if amount > 0 {
			old = client.OldOrder(h.payer, id, &h.sheet(amount)[0])
		}
		if !slices.Contains(got, old) {
			t.Errorf("%q is not imported with the amount %d", id, amount)
		}
	}
	if len(got) != len(want) {
		t.Errorf("%d records are imported; want %d", len(got), len(want))
	}
}

func (h *history) wantFates(t *testing.T, name, want string, amounts ...uint64) {
	t.Helper()
	fates, err := h.past().payroll(name, 0).fates(h.sheet(amounts...))
	if got := strings.Trim(fmt.Sprint(fates), "[]"); got != want || (want == "") != errors.Is(err, client.ErrPayrollChanged) {
		t.Errorf("the rows %v of %q are %q, with the error %v; want %q", amounts, name, got, err, want)
	}
}

func released(t *testing.T, commit string) *history {
	dir := filepath.Join("testdata", commit, "wallet-record")
	name := must.Get(os.ReadDir(dir))[0].Name()
	var payer chain.Key
	var chainID chain.Hash
	copy(chainID[:], must.Get(hex.DecodeString(name[17:33])))
	copy(payer[:], must.Get(hex.DecodeString(name[:16])))
	h := newHistory(payer, chain.Key{}, chainID)
	must.Pass(t, h.read(dir))
	h.payer, h.payee = h.debts[slices.IndexFunc(h.debts, func(d debt) bool { return d.Payment != nil })].Payment.From, h.debts[0].To
	if text, err := os.ReadFile(filepath.Join("testdata", commit, "chain.json")); err == nil {
		var payments []chain.Payment
		must.Pass(t, json.Unmarshal(text, &payments))
		h.enters(payments...)
	}
	return h
}

func TestTheBooksOfFormats2To4SayWhatEachNoncePaid(t *testing.T) {
	h := released(t, "d42cbc8")
	h.wantImports(t, map[string]uint64{"#january": 0, "#february": 0})
	h.wantFates(t, "february", "paid paid paid paid paid owed owed owed", 21, 21, 22, 23, 24, 25, 25, 26)

	h = released(t, "bc27dc4")
	h.wantImports(t, map[string]uint64{"paid": 1, "committed": 2, "short": 0, "cancelled": 0, "held": 0, "#january": 0, "#february": 0})
	h.wantFates(t, "february", "paid paid paid paid owed owed", 21, 21, 22, 23, 25, 25)

	h = released(t, "10d83d2")
	h.wantImports(t, map[string]uint64{"paid": 1, "committed": 2, "unseen": 4, "short": 0, "cancelled": 0, "#january": 0, "#february": 0})
	h.wantFates(t, "february", "owed paid paid paid owed owed owed", 23, 21, 21, 22, 25, 25, 26)
	h.wantFates(t, "february", "", 21, 22, 23)
	if p := h.past(); p.lacking != 0 || len(p.unowned) != 1 || p.unowned[0].Amount != 9 {
		t.Errorf("it lacks %d, and the other device's payments are %v", p.lacking, p.unowned)
	}
}

func TestWhatABookLastSawOnItsWayIsInDoubtOnceTheNodesHavePruned(t *testing.T) {
	h := released(t, "10d83d2")
	clear(h.proven.Outcomes)
	h.wantImports(t, map[string]uint64{"paid": 1, "committed": 0, "unseen": 4, "short": 0, "cancelled": 0, "#january": 0, "#february": 0})
	h.wantFates(t, "february", "doubtful doubtful doubtful doubtful doubtful doubtful doubtful doubtful", 21, 21, 22, 23, 25, 25, 26, 27)
	if lacking := h.past().lacking; lacking != 4 {
		t.Errorf("it lacks %d payments; want the 4 that the book never saw final", lacking)
	}
}

func TestAWaivedNonceIsStillLacking(t *testing.T) {
	from := must.Get(filepath.Glob("testdata/10d83d2/wallet-record/*.book"))[0]
	h, waiver := released(t, "10d83d2"), `{"compared":40}`
	clear(h.proven.Outcomes)
	h.count = 40
	lacking, path := h.past().lacking, filepath.Join(t.TempDir(), filepath.Base(from))
	text := must.Get(os.ReadFile(from))
	sum := crc32.Update(crc32.ChecksumIEEE(logHeading.Find(text))+uint32(len(text)), crc32.IEEETable, []byte(waiver))
	must.Pass(t, os.WriteFile(path, fmt.Appendf(text, "%08x %s\n", sum, waiver), 0o600))
	must.Pass(t, h.read(path))
	if now := h.past().lacking; now != lacking {
		t.Errorf("it lacks %d payments after a waiver, and %d before", now, lacking)
	}
}

// An old wallet could be told to count a payment by nonce as a row's, and only its book says so.
func TestARowLikeAnUnownedPaymentIsInDoubtWithoutItsBook(t *testing.T) {
	h := made()
	june := run{h, "june"}
	h.enters(chain.Payment{From: h.payer, To: h.payee, Amount: 1}, chain.Conversion(h.payer, 1, 1), june.seal(), june.pay(2, 0, 0))
	h.wantFates(t, "june", "doubtful paid owed", 1, 2, 3)
	h.debts = []debt{{Payroll: "june", terms: terms{To: h.payee, Amount: 1}, State: "lapsed"}}
	h.wantFates(t, "june", "owed paid owed", 1, 2, 3)
}

func TestFormat5sSpellingIsImportedAsThePlainID(t *testing.T) {
	h := released(t, "babb51e")
	p := h.past()
	got := p.imports(p.endedByBooks())
	for _, want := range []tx.Import{client.OldOrder(h.payer, "f\u00e9vrier", &h.sheet(2)[0]), client.OldOrder(h.payer, "invoice-3", nil), client.OldPayroll(h.payer, "february", 0)} {
		if !slices.Contains(got, want) {
			t.Errorf("%v is not among %v", want, got)
		}
	}
}

func TestEveryKindOfFactIsCountedOnceAndMissedIfItIsHidden(t *testing.T) {
	h := made()
	h.enters(chain.Payment{From: h.payer, To: h.payee, Amount: 9}, chain.Conversion(h.payer, 1, 1), h.order("rent").Pay(h.payee, 1, 0, 1), h.order("void").Void(1))
	h.transacts("rent")
	h.transacts("stamped")
	for r := range h.proven.Records { // an old wallet's book has stamps too, and an export has no seconds
		h.records = append(h.records, r, chain.OrderRecord{Key: r.Key, Outcome: r.Outcome})
	}
	if known := h.past().known; known != h.count {
		t.Fatalf("with every source it counts %d of %d", known, h.count)
	}
	h.wantImports(t, map[string]uint64{"rent": 1, "void": 0})
	h.records = nil
	for id, o := range h.proven.Outcomes {
		hidden := &history{h.books, h.payee, &client.Past{Outcomes: map[chain.Hash]client.Outcome{}, Records: map[chain.OrderRecord]bool{}}, h.count}
		for other, o := range h.proven.Outcomes {
			if other != id {
				hidden.proven.Outcomes[other] = o
			}
		}
		for r := range h.proven.Records {
			hidden.proven.Records[r] = true
			if o.Payment != nil && r.Second == o.Receipt.Time.Seconds() {
				delete(hidden.proven.Records, r)
			}
		}
		if hidden.past().lacking == 0 {
			t.Errorf("it does not miss %+v", o)
		}
	}
}

func TestOnlyABookSparesADatedOrderItsImport(t *testing.T) {
	h := made()
	h.enters(chain.Order{Payer: h.payer, ID: "payout", Placed: 1}.Pay(h.payee, 1, 0, 1))
	p, ended := h.past(), map[chain.OrderKey]ending{}
	if p.addEndedByLedger(ended); len(ended) != 1 {
		t.Errorf("with no book it imports %v", ended)
	}
	h.debts = []debt{{ID: "payout", Placed: 1, State: "paid"}}
	h.wantImports(t, nil)
}

func TestAForwardLeavesItsOrderOwed(t *testing.T) {
	h := made()
	forward := h.order("cafe\u0301").Pay(h.payer, 0, 0x666f7277617264, 1)
	h.enters(forward)
	h.debts = []debt{{ID: "cafe\u0301", terms: termsOf(&forward), State: "paid", Payment: &forward}}
	h.wantImports(t, nil)
}

// A run is a round of an old payroll.
type run struct {
	*history
	series string
}

func (r run) order(id string) chain.Order {
	return chain.Order{Payer: r.payer, Series: r.series, ID: id}
}

func (r run) row(amount uint64, twin, try int) chain.Order {
	return r.order(fmt.Sprintf("%s/%d/0/%d/%d", r.payee, amount, twin, try))
}

func (r run) pay(amount uint64, twin, try int) chain.Payment {
	return r.row(amount, twin, try).Pay(r.payee, amount, 0, 1)
}

func (r run) seal() chain.Payment {
	seal := r.order("seal").Void(1)
	seal.Nonce |= sealMark
	return seal
}

func (r run) stop() chain.Payment { return r.order("").Stop(1) }

func TestTheRestOfAPayrollFollowsItsRoundsTriesAndSpellings(t *testing.T) {
	h := made()
	padded, first, second := run{h, "f\u00e9v "}, run{h, "f\u00e9v"}, run{h, "f\u00e9v\x001"}
	retried := first.pay(3, 0, 0)
	retried.Amount = 5000
	h.enters(padded.pay(1, 0, 0), first.seal(), padded.stop(), padded.order("forward").Pay(h.payer, 0, 0x666f7277617264, 1))
	h.enters(first.pay(2, 0, 0), retried, first.pay(3, 0, 1), first.row(4, 0, 0).Void(1), first.pay(5000, 0, 0), second.seal(), first.stop(), second.pay(2, 1, 0))
	h.wantFates(t, "f\u00e9v ", "paid paid paid owed paid cancelled owed owed", 1, 2, 2, 2, 3, 4, 5000, 6)
	h.wantFates(t, "f\u00e9v ", "", 1, 2, 3)
	if h.past().payroll("fev", 0).hasBegun() || h.past().payroll("f\u00e9v", 1).hasBegun() {
		t.Error("another name or date has begun")
	}
	clear(h.proven.Outcomes) // the table shows as much, since a row's key holds its terms
	h.enters(second.stop())
	h.wantFates(t, "f\u00e9v ", "paid paid paid paid cancelled", 1, 2, 2, 3, 6)
}

func TestADamagedBookIsRefusedAndATornOneIsRead(t *testing.T) {
	from := must.Get(filepath.Glob("testdata/10d83d2/wallet-record/*.book"))[0]
	text, h := must.Get(os.ReadFile(from)), released(t, "10d83d2")
	for name, c := range map[string]struct {
		text    []byte
		refused bool
	}{
		"torn":    {text[:len(text)-20], false},
		"changed": {bytes.Replace(text, []byte(`"paid"`), []byte(`"sent"`), 1), true},
		"empty":   {nil, true},
		"later":   {bytes.Replace(text, []byte(" v4 "), []byte(" v5 "), 1), true},
	} {
		path := filepath.Join(t.TempDir(), filepath.Base(from))
		must.Pass(t, os.WriteFile(path, c.text, 0o600))
		if err := h.read(path); (err != nil) != c.refused {
			t.Errorf("the %s book gives %v", name, err)
		}
	}
	if err := h.read(t.TempDir()); !errors.Is(err, errNoBook) {
		t.Errorf("an empty folder gives %v", err)
	}
}

func TestAnExportIsReadOnlyForItsOwnKeyAndChain(t *testing.T) {
	h := made()
	paid := chain.Payment{From: h.payer, To: h.payee, Amount: 5}
	h.enters(paid)
	h.count++
	text := fmt.Sprintf("\ufeff"+`{"format": %q, "chain": %q, "account": %q, "records": [{"key": {"series": %d, "number": "3"}, "outcome": "paid"}], "orders": [
		{"id": " rent", "to": %[5]q, "amount": "5", "reference": "0", "state": "open", "payment": %[6]s},
		{"id": "later", "to": %[5]q, "amount": "6", "reference": "0", "state": "unsent"}]}`,
		exportFormat, h.chainID, h.payer, client.OldPayroll(h.payer, "wages", 0).Key.Series, h.payee, must.Get(json.Marshal(paid)))
	path := filepath.Join(t.TempDir(), "book.json")
	must.Pass(t, os.WriteFile(path, []byte(text), 0o600))
	must.Pass(t, h.read(path))
	h.wantImports(t, map[string]uint64{"rent": 5, "#wages": 0})
	for _, other := range []*history{newHistory(h.payee, h.payee, h.chainID), newHistory(h.payer, h.payee, chain.Hash{2})} {
		if err := other.read(path); !errors.Is(err, errNoBook) {
			t.Errorf("another key or chain gives %v", err)
		}
	}
}

func TestOpenOnlyABookShowsAnEarlySpelling(t *testing.T) {
	h := made()
	h.enters(h.order("cafe\u0301").Pay(h.payee, 1, 0, 1))
	ended, wrong := map[chain.OrderKey]ending{}, error(nil)
	if h.past().addEndedByLedger(ended); ended[client.OldOrder(h.payer, "cafe\u0301", nil).Key].fate != Paid {
		wrong = errors.New("with no book, the plain spelling gets no record, and so pays again")
	}
	openbug.Expect(t, wrong)
}
