package check

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/load/loadtest"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func wantViolation(t *testing.T, found []Violation, promise Promise, detail string) {
	t.Helper()
	for _, v := range found {
		if v.Promise == promise && strings.Contains(v.Detail, detail) {
			return
		}
	}
	t.Errorf("want a violation of %s with %q, got %v", promise, detail, found)
}

// lie changes the answers of one type, from one node or from all (-1).
func lie[T any](liar int, change func(*T)) func(int, any) {
	return func(node int, answer any) {
		if value, ok := answer.(*T); ok && (liar < 0 || node == liar) {
			change(value)
		}
	}
}

// loadInParts runs both parts of a load for a second.
func loadInParts(t *testing.T, cluster *loadtest.Cluster) (parts [2]Part) {
	start := time.Now().Add(20 * time.Second) // under the race detector on busy cores, a part can take 10 s to get ready
	var running errgroup.Group
	for i := range parts {
		running.Go(func() (err error) {
			parts[i].Record, err = load.Run(t.Context(), load.Config{Nodes: cluster.URLs, Start: start, Plan: load.Plan{
				Seed: 1, Family: "test", Wallets: 300, Part: i, Parts: len(parts), Phases: []load.Phase{{Rate: 600, For: time.Second}}}})
			return err
		})
	}
	if err := running.Wait(); err != nil {
		t.Fatal(err)
	}
	return parts
}

func TestAPrunedChainIsReplayedFromTheTranscript(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	for name, change := range map[string]func(*api.Line){
		"":          func(*api.Line) {},
		"has paid=": func(line *api.Line) { line[len(line)-1] = 1 },
		"HTTP 404":  func(line *api.Line) { line[len(line)-2]++ }, // past the fingerprint, so only rebuilding shows it
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := loadtest.Start(t, 2)
			cluster.Lie(lie(-1, func(listing *api.Listing) {
				for i := range listing.Len() {
					change(listing.Line(i))
				}
			}))
			parts, path := loadInParts(t, cluster), filepath.Join(t.TempDir(), "load.rec")
			if err := parts[0].Record.Save(path); err != nil {
				t.Fatal(err)
			}
			record := must.Get(load.Open(path))
			if err := record.OpenTranscript(path); err != nil {
				t.Fatal(err)
			}
			for _, block := range record.Blocks {
				if record.Batches[block.Batches[0]].Len() > 0 {
					cluster.Prune(int(block.Height))
				}
			}
			inspection, err := Inspect(t.Context(), record, Cluster{Nodes: cluster.URLs, Opening: loadtest.Balance})
			switch {
			case err != nil && (name != "HTTP 404" || !strings.Contains(err.Error(), name)), err == nil && name == "HTTP 404":
				t.Fatalf("got the error %v", err)
			case name == "has paid=":
				wantViolation(t, inspection.Violations, Ledger, name)
			case name == "" && (len(inspection.Violations) > 0 || inspection.Coverage.Payments != record.Sent+parts[1].Record.Sent || inspection.Coverage.Balances == 0):
				t.Errorf("an honest cluster gave %v, %+v", inspection.Violations, inspection.Coverage)
			}
		})
	}
}

func TestAMissingReceiptIsExcusedOnlyIfEveryNodePrunedItsBlock(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	keeping, pruning := loadtest.Start(t, 2), loadtest.Start(t, 2)
	loadInParts(t, keeping)
	loadInParts(t, pruning)
	pruning.Prune(1)
	client := load.NewClient()
	defer client.Close()
	for _, c := range []struct {
		nodes   []string
		excused bool
	}{{keeping.URLs, false}, {[]string{pruning.URLs[0], keeping.URLs[0]}, false}, {pruning.URLs, true}} {
		id := chain.Hash{1}
		pruned := map[chain.Height]bool{1: prunedEverywhere(t.Context(), client, c.nodes, 1)}
		s := &inspector{Inspection: &Inspection{}, answers: &answers{sampled: []chain.Hash{id}, pruned: pruned}, record: &load.Record{},
			places: map[chain.Hash]*chain.Receipt{id: {ID: id, Height: 1}}}
		s.compareReceipts()
		if excused := len(s.violations) == 0; excused != c.excused {
			t.Errorf("%+v gave %v", c, s.violations)
		}
	}
}

// It runs alone, since under the race detector one more load would keep the others from getting ready in time.
func TestARolledBackPaymentIsDroppedIfAnyNodeSaysSo(t *testing.T) {
	slow.NeedsFaultsTag(t)
	const holder = witnesses + 1
	cluster := loadtest.Start(t, holder+1)
	record := loadInParts(t, cluster)[0].Record
	trail := record.Trails[0]
	record.Unsettled = []load.Unsettled{{Number: trail.Number, ID: trail.Steps[0].Receipt.ID}}
	cluster.Lie(func(node int, answer any) {
		if r, ok := answer.(*chain.Receipt); ok && r.ID == record.Unsettled[0].ID {
			r.Status = map[bool]chain.Status{false: chain.StatusPending, true: chain.StatusDropped}[node == holder]
		}
	})
	found := must.Get(Inspect(t.Context(), record, Cluster{Nodes: cluster.URLs, Opening: loadtest.Balance}))
	if found.Fates[0].Status != chain.StatusDropped {
		t.Errorf("its fate is %+v", found.Fates[0])
	}
}

func TestRecordsKeepNoAPIKey(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	cluster := loadtest.Start(t, 2)
	for i, url := range cluster.URLs {
		cluster.URLs[i] = strings.Replace(url, "//", "//ops:hush@", 1)
	}
	record := loadInParts(t, cluster)[0].Record
	cluster.Lie(lie(1, func(a *api.Account) { a.Final.Balance++ }))
	found := must.Get(Inspect(t.Context(), record, Cluster{Nodes: append(cluster.URLs, cluster.URLs[0]+"/absent"), Opening: loadtest.Balance}))
	if kept := fmt.Sprint(*record, *found); len(found.Violations) == 0 || len(found.LeftOut) != 1 || strings.Contains(kept, "hush") {
		t.Errorf("%d violations, %v left out, and kept %.200s", len(found.Violations), found.LeftOut, kept[max(strings.Index(kept, "hush")-100, 0):])
	}
}

func TestInspectionCatchesLyingNodes(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	cluster := loadtest.Start(t, 3)
	parts := loadInParts(t, cluster)
	judge := func(t *testing.T) *Report {
		inspection, err := Inspect(t.Context(), parts[0].Record, Cluster{Nodes: cluster.URLs, Opening: loadtest.Balance})
		if err != nil {
			t.Fatal(err)
		}
		return Judge(Evidence{Parts: []Part{{parts[0].Record, inspection}, parts[1]}})
	}
	honest := judge(t)
	if c := honest.Coverage; !honest.PromisesHeld || honest.Lost > 0 || honest.Steady.Payments < 600 ||
		c.Nodes != 3 || c.Payments != honest.Sent || min(c.Balances, c.Receipts, c.Blocks) < 30 {
		t.Fatalf("an honest cluster gave:\n%s", honest.Summary())
	}
	inBatches := func(change func(*api.Batch)) func(int, any) {
		return lie(-1, func(b *api.Batch) {
			if len(b.Payments) > 0 {
				change(b)
			}
		})
	}
	for _, c := range []struct {
		promise Promise
		detail  string
		lie     func(int, any)
	}{
		{Ledger, "the model has", lie(2, func(a *api.Account) { a.Final.Balance++ })},
		{Ledger, "the model has", lie(1, func(a *api.Account) { a.Committed.Nonce++ })},
		{Ledger, "has paid=", inBatches(func(b *api.Batch) { b.Payments[0].Paid = !b.Payments[0].Paid })},
		{Ledger, "not what its sender signed", inBatches(func(b *api.Batch) { b.Payments[0].Payment.Amount++ })},
		{Ledger, "does not follow", inBatches(func(b *api.Batch) { b.Parent[0]++ })},
		{AtMostOnce, "again", inBatches(func(b *api.Batch) { b.Payments = append(b.Payments, b.Payments[0]) })},
		{Receipts, "than the clients were told", inBatches(func(b *api.Batch) { b.Payments = nil })},
		{Receipts, "the chain has it", lie(1, func(r *chain.Receipt) { r.Status = chain.StatusCommitted })},
		{Receipts, "the chain has it", lie(2, func(r *chain.Receipt) { r.Index++ })},
		{Agreement, "two blocks at height", lie(1, func(b *api.Block) { b.Hash[0]++ })},
		{Agreement, "has another block", lie(1, func(b *api.Block) { b.Batches = nil })},
		{Finality, "others have it on fork", lie(1, func(b *api.Block) { b.Fork++ })},
	} {
		t.Run(c.detail, func(t *testing.T) {
			cluster.Lie(c.lie)
			wantViolation(t, judge(t).Violations, c.promise, c.detail)
		})
	}
}

func TestModelLetsEachOrderInOnce(t *testing.T) {
	wallet := keys.TestWallet("test", 1)
	row := func(id string) chain.Order {
		return chain.Order{Payer: wallet.Public(), Series: "payroll", ID: id, Placed: 100}
	}
	pay := func(id string, since uint64) chain.Payment { return row(id).Pay(wallet.Public(), 1, 0, since) }
	byNonce := chain.Payment{To: wallet.Public()}
	for want, payments := range map[string][]chain.Payment{
		"":                {byNonce, chain.Conversion(wallet.Public(), 1, 99), pay("a", 100), row("b").Void(100), row("").Stop(100), row("").Stop(200)},
		"already entered": {pay("a", 100), pay("a", 9000)},
		"passed the stop": {row("").Stop(100), pay("a", 9000)},
		"does not allow":  {byNonce, pay("a", 100)},
		"nonce 0 of":      {pay("a", 100), byNonce},
	} {
		var found violations
		m := newModel(&found, &load.Record{Plan: load.Plan{Family: "test", Wallets: 2}}, chain.LedgerRules{Fee: 3}, 100)
		for _, p := range payments {
			id := p.Sign(m.chainID, wallet)
			m.apply(&api.Entry{Payment: p, Result: api.Result{ID: id, Paid: true}})
		}
		if (len(found) > 0) != (want != "") || (want != "" && !strings.Contains(found[0].Detail, want)) {
			t.Errorf("want %q, got %v", want, found)
		}
	}
}

func TestModelFollowsPaymentsThatAreNotTheLoads(t *testing.T) {
	var found violations
	wallet, stranger, feeKey := keys.TestWallet("test", 1), keys.Generate(), keys.Generate()
	m := newModel(&found, &load.Record{Plan: load.Plan{Family: "test", Wallets: 2}}, chain.LedgerRules{Fee: 3, FeeAccount: feeKey.Public()}, 100)
	pay := func(from, to *keys.Private, amount, nonce uint64, paid bool) *api.Entry {
		entry := &api.Entry{Payment: chain.Payment{To: to.Public(), Amount: amount, Nonce: nonce}}
		entry.Result = api.Result{ID: entry.Payment.Sign(m.chainID, from), Paid: paid}
		return entry
	}
	for _, entry := range []*api.Entry{
		pay(wallet, stranger, 10, 0, true),
		pay(stranger, wallet, 8, 0, false),
		pay(stranger, stranger, 7, 1, true),
		pay(wallet, wallet, 1<<64-1, 1, false),
		pay(feeKey, stranger, 3, 0, true),
	} {
		m.apply(entry)
	}
	if got := *m.accounts[stranger.Public()]; len(found) > 0 || got != (chain.Account{Balance: 10, Nonce: 2}) {
		t.Fatalf("the stranger has %+v, with violations %v", got, found)
	}
	change := &load.Contents{Batch: api.Batch{Payments: make([]api.Entry, 1), Change: &chain.LedgerChange{
		Number: 1, Rules: chain.LedgerRules{Fee: 1, OpeningFee: 9, FeeAccount: wallet.Public()},
	}}}
	m.applyAll(change)
	m.apply(pay(stranger, keys.Generate(), 1, 2, false))
	if m.apply(pay(stranger, wallet, 9, 3, true)); len(found) > 0 {
		t.Fatalf("after a change of the fees: %v", found)
	}
	m.applyAll(change)
	wantViolation(t, found, Ledger, "after change 1")
	m.apply(pay(keys.Generate(), wallet, 1, 0, false))
	wantViolation(t, found, Ledger, "does not exist")
	m.apply(pay(wallet, wallet, 1, 5, true))
	wantViolation(t, found, Ledger, "its sender's next is 2")
	forged := pay(stranger, wallet, 1, 2, true)
	forged.Payment.Signature[0]++
	m.apply(forged)
	wantViolation(t, found, Ledger, "not what its sender signed")
}

func TestALoadsStopSparesALaterSeriesWithTheSameShortHash(t *testing.T) {
	const loadsReference = 0x4c1084b000173f0f
	series := rules.OrderID{Series: 1 << 20}
	for since, stopped := range map[uint64]bool{100: true, 288: false} {
		var found violations
		m := newModel(&found, new(load.Record), chain.LedgerRules{}, 0)
		m.enterOrder(&api.Entry{Payment: chain.Payment{Reference: loadsReference}}, rules.Order{OrderID: series, Kind: rules.Stop, Since: 100}, chain.Account{})
		m.enterOrder(new(api.Entry), rules.Order{OrderID: rules.OrderID{Series: series.Series, Number: 1}, Since: since}, chain.Account{})
		if (len(found) > 0) != stopped {
			t.Errorf("an order from %d: %v", since, found)
		}
	}
}

func TestAnAccountThatOpenedWithTheChainIsUncheckedAndNotBroken(t *testing.T) {
	own, wallet := keys.Generate(), keys.TestWallet("test", 1)
	for _, hasOthers := range []bool{false, true} {
		var found violations
		m := newModel(&found, &load.Record{Plan: load.Plan{Family: "test", Wallets: 2}}, chain.LedgerRules{Fee: 3, OpeningFee: 9}, 100)
		m.openedWithOthers = func() bool { return hasOthers }
		pay := func(from *keys.Private, to chain.Key, nonce uint64) {
			entry := &api.Entry{Payment: chain.Payment{To: to, Amount: 5, Nonce: nonce}}
			entry.Result = api.Result{ID: entry.Payment.Sign(m.chainID, from), Paid: true}
			m.apply(entry)
		}
		pay(own, wallet.Public(), 0)
		pay(own, wallet.Public(), 1)
		pay(wallet, keys.Generate().Public(), 0) // to another that opened with the chain, so with no opening fee
		if !hasOthers {
			wantViolation(t, found, Ledger, "does not exist")
			continue
		}
		if balance := m.accounts[wallet.Public()].Balance; len(found) > 0 || balance != 102 || len(m.trusted) != 2 {
			t.Errorf("the wallet has %d, with %d accounts taken on trust and the violations %v", balance, len(m.trusted), found)
		}
		pay(own, wallet.Public(), 1)
		wantViolation(t, found, AtMostOnce, "again")
	}
}

func TestBlocksThatAResetDiscardedAfterTheLoadBreakNoAgreement(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	cluster := loadtest.Start(t, 2)
	record := loadInParts(t, cluster)[0].Record
	client := load.NewClient()
	defer client.Close()
	await := func(height chain.Height) api.Block {
		for {
			if block, err := client.Block(t.Context(), cluster.URLs[0], height); err == nil {
				return block
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	cluster.Hold()
	first := must.Get(client.Status(t.Context(), cluster.URLs[0])).FinalHeight + 1
	for height := chain.Height(1); height <= first; height++ {
		block := await(height)
		record.Transcript.Blocks[height] = block
		if batch := must.Get(client.Batch(t.Context(), cluster.URLs[0], block.Batches[0])); len(batch.Payments) == 0 {
			record.Transcript.Batches[batch.ID] = &load.Outline{Parent: batch.Parent, Sum: sha256.Sum256(api.NewListing(batch.Parent, 0))}
		}
	}
	cluster.Reset()
	await(first + 1)
	cluster.Prune(int(first))
	inspection, err := Inspect(t.Context(), record, Cluster{Nodes: cluster.URLs, Opening: loadtest.Balance})
	if err == nil || !strings.Contains(err.Error(), "a reset replaced") {
		t.Errorf("got %+v, and the error %v", inspection, err)
	}
}
