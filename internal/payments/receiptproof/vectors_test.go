package receiptproof_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

var update = flag.Bool("update", false, "write the vectors again")

const (
	vectorsPath = "../../../chain/testdata/orders.json"
	refused     = "refused"
	day         = 1_800_000_000
)

// vectors are what every wallet must reproduce. docs/orders.md explains them.
type vectors struct {
	Genesis   string          `json:"genesis"`
	ChainID   chain.Hash      `json:"chain_id"`
	PayerSeed chain.Hash      `json:"payer_seed"`
	Orders    []orderVector   `json:"orders"`
	Forms     []formVector    `json:"forms"`
	Relations []relateVector  `json:"relations"`
	Views     []viewVector    `json:"views"`
	Receipts  []receiptVector `json:"receipts"`
	Balance   balanceVector   `json:"balance"`
}

type terms struct {
	Series    string    `json:"series"`
	ID        string    `json:"id"`
	Placed    uint64    `json:"placed"`
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount,string"`
	Reference uint64    `json:"reference,string"`
}

type orderVector struct {
	terms
	Since uint64         `json:"since"`
	Key   chain.OrderKey `json:"key"`
	Pay   chain.Payment  `json:"pay"`
	Void  chain.Payment  `json:"void"`
	Stop  *chain.Payment `json:"stop,omitempty"`
}

type formVector struct {
	Payment    chain.Payment `json:"payment"`
	Kind       string        `json:"kind"`
	WellFormed bool          `json:"well_formed"`
}

type relateVector struct {
	Order    terms          `json:"order"`
	Payment  chain.Payment  `json:"payment"`
	Relation chain.Relation `json:"relation"`
}

type viewVector struct {
	Name  string              `json:"name"`
	Proof receiptproof.Orders `json:"proof"`
	Finds []findVector        `json:"finds"`
}

type findVector struct {
	Order   terms  `json:"order"`
	Outcome string `json:"outcome"`
	// Renew is 0 if the order may not be signed again.
	Renew uint64 `json:"renew"`
}

type receiptVector struct {
	Name    string             `json:"name"`
	ID      chain.Hash         `json:"id"`
	Proof   receiptproof.Proof `json:"proof"`
	Verdict string             `json:"verdict"`
}

type balanceVector struct {
	Proof   receiptproof.Balance `json:"proof"`
	Account chain.Account        `json:"account"`
	Sent    uint64               `json:"sent"`
}

// A story is a short chain, in which each batch is anchored.
type story struct {
	*testing.T
	vectors
	payer, anchor *keys.Private
	checker       receiptproof.Checker
	state         *ledger.State
	batches       []*chain.Batch
}

func newStory(t *testing.T) *story {
	s := &story{T: t, payer: keys.FromSeed([32]byte{1}), anchor: keys.FromSeed([32]byte{2})}
	rules := chain.LedgerRules{OrderTable: chain.DefaultOrderTable, Fee: 1, FeeAccount: keys.FromSeed([32]byte{3}).Public()}
	s.state = must.Get(ledger.Open(ledger.Wallets([]ledger.Wallet{{Address: chain.Key{9}}, {Address: s.payer.Public(), Balance: 1000}}), rules, chain.BatchRef{}))
	g := &chain.Genesis{
		Name: "vectors", Time: day * 1000, Anchor: s.anchor.Public(), Epoch: time.Minute, BlockInterval: time.Second, Fee: 1, FeeAccount: rules.FeeAccount,
		MaxValidators: 1, MaxBatch: 100, LedgerRoot: s.state.Root(), Validators: []chain.Validator{{Key: keys.FromSeed([32]byte{4}).Public(), Stake: 1}},
	}
	s.checker, s.batches = receiptproof.NewChecker(g, keys.Verifier{}), []*chain.Batch{{Header: g.Batch()}}
	s.Genesis, s.ChainID, s.PayerSeed = string(must.Get(genesis.Marshal("genesis.toml", g))), g.ChainID(), s.payer.Seed()
	return s
}

func (s *story) order(t terms) chain.Order {
	return chain.Order{Payer: s.payer.Public(), Series: t.Series, ID: t.ID, Placed: t.Placed}
}

func (s *story) sign(p chain.Payment) chain.Payment {
	p.Sign(s.ChainID, s.payer)
	return p
}

func (s *story) pay(t terms, since uint64) chain.Payment {
	return s.sign(s.order(t).Pay(t.To, t.Amount, t.Reference, since))
}

func (s *story) batch(second uint64, payments ...chain.Payment) {
	var body []byte
	at := chain.Time(second * 1000)
	e := s.state.Begin(at)
	e.Run(s.state, payments, nil, func(i int, result chain.Result, refusal string) bool {
		if refusal != "" {
			s.Fatalf("payment %d at %d: %s", i, second, refusal)
		}
		body = chain.AppendEntry(body, &payments[i], result)
		return true
	})
	s.state.Apply(chain.BatchRef{}, e.End(at), nil)
	s.batches = append(s.batches, chain.NewBatch(s.ChainID, s.tip().Ref(), at, body, s.state.Root()))
}

func (s *story) tip() *chain.BatchHeader { return &s.batches[len(s.batches)-1].Header }

func (s *story) anchored(tip *chain.BatchHeader) *anchor.Entry {
	entry := &anchor.Entry{Index: tip.Seq, Time: tip.Time, Proof: &chain.Header{Height: chain.Height(tip.Seq), Tip: tip.Ref()}}
	entry.Signature = s.anchor.Sign(entry.Digest(s.ChainID))
	return entry
}

func (s *story) table(since uint64, ranges ...chain.OrderRange) chain.OrderProof {
	account, _ := s.state.Prove(s.payer.Public())
	return must.Get(s.state.Orders().Prove(account, s.state.Annex(), s.payer.Public(), since, ranges...))
}

func (s *story) view(name string, table chain.OrderProof, finds ...findVector) {
	proof := receiptproof.Orders{Orders: table, Batch: *s.tip(), Anchored: s.anchored(s.tip())}
	view, _, err := s.checker.VerifyOrders(&proof, s.payer.Public())
	for _, want := range finds {
		got := findVector{Order: want.Order, Outcome: refused}
		if err == nil {
			if record, err := view.Find(s.order(want.Order).Key(), want.Order.Placed); err == nil {
				got.Outcome = record.Outcome.String()
			}
			got.Renew, _ = view.Renew(s.order(want.Order))
		}
		if got != want {
			s.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
	s.Views = append(s.Views, viewVector{name, proof, finds})
}

// verdict anchors the proof's batch first.
func (s *story) verdict(proof *receiptproof.Proof) string {
	proof.Anchored = s.anchored(&proof.Batches[0])
	verdict, err := s.checker.Verify(proof, proof.Payment.ID(s.ChainID), nil)
	if err != nil {
		return refused
	}
	return string(verdict.Receipt.Status) + "/" + string(verdict.Receipt.Reason)
}

func (s *story) receipt(name, want string, proof receiptproof.Proof) {
	if got := s.verdict(&proof); got != want {
		s.Errorf("%s: got %s, want %s", name, got, want)
	}
	s.Receipts = append(s.Receipts, receiptVector{name, proof.Payment.ID(s.ChainID), proof, want})
}

// byInclusion speaks of p by the place of a payment that has entered.
func (s *story) byInclusion(p, entered chain.Payment) receiptproof.Proof {
	for _, batch := range s.batches {
		if i := slices.Index(batch.IDs(s.ChainID), entered.ID(s.ChainID)); i >= 0 {
			in := &receiptproof.Inclusion{Paid: batch.Paid(i), Index: uint32(i), Path: batch.ReceiptTree(s.ChainID).Path(i)}
			if p != entered {
				in.Rival = &entered
			}
			return receiptproof.Proof{Payment: p, Inclusion: in, Batches: []chain.BatchHeader{batch.Header}}
		}
	}
	panic("the payment has not entered")
}

func (s *story) byTable(p chain.Payment) receiptproof.Proof {
	return receiptproof.Proof{Payment: p, Orders: new(s.table(p.Since(), p.OrderKey().Ranges()...)), Batches: []chain.BatchHeader{*s.tip()}}
}

func single(id string, placed uint64) terms {
	return terms{ID: id, Placed: placed, To: chain.Key{9}, Amount: 5, Reference: 7}
}

func row(n int) terms {
	return terms{Series: "january", ID: fmt.Sprint("row-", n), Placed: day + 20, To: chain.Key{9}, Amount: 1}
}

func (s *story) tellOfSigning() {
	invoice := single("invoice-7", day+10)
	for _, t := range []terms{invoice, single("invoice-7", day+11), single("undated", 0), single("façture №7 \U0001F985", day), row(1), row(2)} {
		since := max(t.Placed, day+10)
		v := orderVector{t, since, s.order(t).Key(), s.pay(t, since), s.sign(s.order(t).Void(since)), nil}
		if t.Series != "" {
			v.Stop = new(s.sign(s.order(t).Stop(since)))
		}
		s.Orders = append(s.Orders, v)
	}
	with := func(p chain.Payment, change func(*chain.Payment)) chain.Payment { change(&p); return s.sign(p) }
	pay, void, stop := s.Orders[4].Pay, s.Orders[4].Void, *s.Orders[4].Stop
	for _, p := range []chain.Payment{
		pay, void, stop, s.pay(row(1), day+5000), s.pay(row(1), day+19), s.Orders[5].Pay, s.sign(chain.Conversion(s.payer.Public(), 2, day)),
		with(pay, func(p *chain.Payment) { p.Amount++ }), with(void, func(p *chain.Payment) { p.Reference++ }),
		with(stop, func(p *chain.Payment) { p.Reference++ }), with(void, func(p *chain.Payment) { p.Amount++ }),
		with(pay, func(p *chain.Payment) { p.Nonce = 1<<50 - 1 }), with(pay, func(p *chain.Payment) { p.Nonce = 1 << 50 }),
		with(pay, func(p *chain.Payment) { p.Nonce += 3 << 49 }), with(pay, func(p *chain.Payment) { p.Nonce = 1 << 52 }),
	} {
		s.Forms = append(s.Forms, formVector{p, p.Kind().String(), p.CheckForm() == nil})
		s.Relations = append(s.Relations, relateVector{row(1), p, s.order(row(1)).Relate(&p, row(1).To, row(1).Amount, row(1).Reference)})
	}
}

func (s *story) tellOfOutcomes() {
	payer := s.payer.Public()
	byNonce := func(nonce uint64) chain.Payment {
		return s.sign(chain.Payment{To: chain.Key{9}, Amount: 1, Nonce: nonce, Expires: day + 3000})
	}
	early, paid, overdrawn, cancelled, lapsed := single("early", day+1), single("paid", day+10), single("overdrawn", day+10), single("cancelled", day+10), single("lapsed", day+10)
	overdrawn.Amount = 5000
	s.batch(day+1, byNonce(0), byNonce(1))
	s.view("before the chain's first order", s.table(0, chain.AllOrders), findVector{single("undated", 0), "open", 0})
	view := must.Get(new(s.table(0)).Verify(s.tip(), payer))
	tooSoon, conversion := s.sign(chain.Conversion(payer, 1, day+1)), s.sign(view.Convert())
	s.receipt("a conversion that the account has passed", "dropped/replaced", s.byTable(tooSoon))
	s.receipt("a conversion that a nonce payment beat", "dropped/replaced", s.byInclusion(tooSoon, byNonce(1)))
	s.receipt("a conversion that may yet enter", refused, s.byTable(conversion))

	void, stop, secondStop := s.sign(s.order(cancelled).Void(day+10)), s.sign(s.order(row(0)).Stop(day+21)), s.sign(s.order(row(0)).Stop(day+30))
	s.batch(day+3, conversion)
	s.batch(day+11, s.pay(paid, day+10), s.pay(overdrawn, day+10), void)
	var rows []chain.Payment
	for n := range 70 {
		rows = append(rows, s.pay(row(n), day+20))
	}
	s.batch(day+21, append(rows, stop)...)
	s.batch(day+31, secondStop)
	s.receipt("an order that may yet pay", refused, s.byTable(s.pay(lapsed, day+10)))
	s.batch(day+4000, s.pay(single("later", day+3999), day+3999))

	everything := []findVector{
		{paid, "paid", 0}, {overdrawn, "failed", 0}, {cancelled, "voided", 0}, {row(3), "paid", 0}, {row(70), "stopped", 0},
		{early, "barred", 0}, {single("undated", 0), "barred", 0}, {lapsed, "open", day + 4000}, {single("ahead", day+4002), "open", day + 4002},
	}
	s.view("all of the payer's orders", s.table(0, chain.AllOrders), everything...)
	s.view("one row, which says nothing of others", s.table(day+20, s.order(row(70)).Key().Ranges()...),
		findVector{row(70), "stopped", 0}, findVector{row(5), refused, 0})
	s.view("a proof that starts too late", s.table(day+3999, chain.AllOrders), findVector{paid, refused, 0}, findVector{single("later", day+3999), "paid", 0})
	forged := s.table(day+10, s.order(paid).Key().Ranges()...)
	forged.Table.Spans = forged.Table.Spans[1:]
	s.view("a proof that leaves a span out", forged, findVector{paid, refused, 0})

	otherTerms := paid
	otherTerms.Amount++
	s.receipt("a paid order", "final/", s.byInclusion(s.pay(paid, day+10), s.pay(paid, day+10)))
	s.receipt("a nonce payment from before the conversion", "final/", s.byInclusion(byNonce(1), byNonce(1)))
	s.receipt("an overdrawn order", "dropped/insufficient_funds", s.byInclusion(s.pay(overdrawn, day+10), s.pay(overdrawn, day+10)))
	s.receipt("the same order with other terms", "dropped/already_paid", s.byInclusion(s.pay(otherTerms, day+10), s.pay(paid, day+10)))
	s.receipt("the same order with another since", "dropped/already_paid", s.byTable(s.pay(paid, day+11)))
	s.receipt("a voided order, by its void", "dropped/cancelled", s.byInclusion(s.pay(cancelled, day+10), void))
	s.receipt("a voided order, by the table", "dropped/cancelled", s.byTable(s.pay(cancelled, day+10)))
	s.receipt("a stopped row", "dropped/stopped", s.byTable(s.pay(row(70), day+20)))
	s.receipt("an expired order", "dropped/expired", s.byTable(s.pay(lapsed, day+10)))
	s.receipt("an order from before the conversion", "dropped/converted", s.byTable(s.pay(early, day+1)))
	s.receipt("a nonce payment that the conversion stranded", "dropped/converted", s.byInclusion(byNonce(2), conversion))
	s.receipt("a paid order is not dropped by the table", refused, s.byTable(s.pay(paid, day+10)))
	s.receipt("a paid nonce payment is not stranded", refused, s.byInclusion(byNonce(1), conversion))
	s.receipt("a second stop does not replace the first", refused, s.byInclusion(stop, secondStop))
	s.receipt("a stop does not replace a row", refused, s.byInclusion(rows[3], stop))

	account, _ := s.state.Prove(payer)
	s.receipt("a paid order has not expired by its account's nonce", refused,
		receiptproof.Proof{Payment: s.pay(paid, day+10), Account: &account, Batches: []chain.BatchHeader{*s.tip()}})
	s.Balance = balanceVector{Proof: receiptproof.Balance{Account: account, Batch: *s.tip(), Anchored: s.anchored(s.tip())}, Sent: 79}
	got, _, err := s.checker.VerifyBalance(&s.Balance.Proof, payer)
	if s.Balance.Account = got; err != nil || got.Sent() != s.Balance.Sent {
		s.Errorf("the account is %+v: %v", got, err)
	}
}

func TestTheSharedVectors(t *testing.T) {
	s := newStory(t)
	s.tellOfSigning()
	s.tellOfOutcomes()
	s.tellOfSplices()
	made := append(must.Get(json.MarshalIndent(s.vectors, "", "\t")), '\n')
	if *update {
		must.Pass(t, os.WriteFile(vectorsPath, made, 0o644))
	}
	if !bytes.Equal(made, must.Get(os.ReadFile(vectorsPath))) {
		t.Error("the vectors have changed, and so has the format; if that is meant, run this test with -update")
	}
}
