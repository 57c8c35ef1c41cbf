package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A Cluster is the nodes to inspect. Any that is down or not ready is left out.
type Cluster struct {
	Nodes []string
	// Opening is the balance that each test wallet had at genesis.
	Opening uint64
}

// An Inspection is the outcome of replaying the chain on the model and questioning the nodes.
// It is small, so it can be made beside the cluster and judged elsewhere.
type Inspection struct {
	// Start and Part name the record.
	Start time.Time `json:"start"`
	Part  int       `json:"part"`
	// Nodes are those that were questioned, and LeftOut those that were down or not ready.
	Nodes   []string `json:"nodes"`
	LeftOut []string `json:"left_out,omitempty"`
	// Trusted counts the accounts that seem to have opened with the chain, and are no test wallets.
	Trusted int `json:"trusted,omitempty"`
	// Chain is the blocks that the nodes served, from height 1.
	Chain      []Link      `json:"chain"`
	Fates      []Fate      `json:"fates"`
	Coverage   Coverage    `json:"coverage"`
	Violations []Violation `json:"violations"`
	// Errors counts the unanswered questions by the nodes' codes.
	Errors map[api.Code]int `json:"errors,omitempty"`
}

// Coverage counts what was compared with the model.
type Coverage struct {
	Nodes    int `json:"nodes"`
	Payments int `json:"payments_replayed"`
	Blocks   int `json:"blocks"`
	Balances int `json:"balances"`
	Receipts int `json:"receipts"`
	// Transactions were replayed. Statements are the accounts whose lists were added up, and Records the proofs of lasting records.
	Transactions int `json:"transactions_replayed,omitempty"`
	Statements   int `json:"statements,omitempty"`
	Records      int `json:"records,omitempty"`
	// Unanswered counts the questions that got an error.
	Unanswered int `json:"unanswered"`
}

// Failures counts the questions that a sound node would have answered. One may lack a receipt, or have pruned a block.
func (s *Inspection) Failures() (count int) {
	for code, n := range s.Errors {
		if code != api.CodeNotFound && code != api.CodeGone {
			count += n
		}
	}
	return count
}

// A Fate is what became of a payment that the clients did not see settled.
type Fate struct {
	load.Unsettled
	// Included says that the chain holds it after all. Status is empty if no node knew it.
	Included bool         `json:"included"`
	Status   chain.Status `json:"status"`
}

// The name is as old records have it.
const inspectionFormat = "kestrel/load-survey/v1"

// Of reports whether the inspection was made for a record.
func (s *Inspection) Of(r *load.Record) bool { return s.Start.Equal(r.Start) && s.Part == r.Plan.Part }

// Save writes the inspection to a file.
func (s *Inspection) Save(path string) error { return load.WriteFile(path, inspectionFormat, s) }

// OpenInspection reads an inspection from a file.
func OpenInspection(path string) (*Inspection, error) {
	s := &Inspection{}
	return s, load.ReadFile(path, inspectionFormat, s)
}

// An inspector replays the chain, and holds the nodes' answers against it as it goes.
type inspector struct {
	*Inspection
	violations
	*answers
	record *load.Record
	model  *model
	blocks []api.Block
	// told is what the clients were told of each batch.
	told map[chain.Hash]*load.Batch
	// places has the payments that nodes were asked about, once the replay has met them.
	places map[chain.Hash]*chain.Receipt
	// The next batch to replay is this one of this block.
	block, batch int
	lastBatch    chain.Hash
	// lastKept says that a node gave the last block, and not the record. replaced is set if a reset has discarded one of the record's.
	lastKept bool
	replaced error
	// somePruned says that no node gave some block.
	somePruned bool
	// jobs are the record's, and cancels finds one by the ID of a cancel.
	jobs    []paidJob
	cancels map[chain.Hash]int
}

// Inspect questions every node about a sample of blocks, balances and receipts,
// then replays the whole chain on the model and compares. The load may still be running.
func Inspect(ctx context.Context, record *load.Record, cluster Cluster) (*Inspection, error) {
	if cluster.Opening == 0 {
		return nil, errors.New("the model needs the wallets' opening balance")
	}
	client := load.NewClient()
	defer client.Close()
	nodes, statuses, err := client.Ready(ctx, cluster.Nodes)
	if err != nil {
		return nil, err
	}
	if statuses[0].ChainID != record.ChainID {
		return nil, fmt.Errorf("%s is on another chain than the record", load.WithoutKey(nodes[0]))
	}
	s := &inspector{Inspection: &Inspection{Start: record.Start, Part: record.Plan.Part, Nodes: load.WithoutKeys(nodes)}, record: record,
		told: map[chain.Hash]*load.Batch{}, places: map[chain.Hash]*chain.Receipt{}}
	s.LeftOut = load.WithoutKeys(slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node string) bool { return slices.Contains(nodes, node) }))
	first, err := client.FirstLedger(ctx, nodes)
	if err != nil {
		return nil, err
	}
	s.model = newModel(&s.violations, record, first.LedgerRules, cluster.Opening)
	s.model.openedWithOthers = sync.OnceValue(func() bool {
		wallets := ledger.TestWallets{Family: record.Plan.Family, Count: record.Plan.Wallets, Balance: cluster.Opening}
		root, err := ledger.Root(wallets.Derive, first.FeeAccount)
		return err == nil && root != first.Root
	})
	for i := range record.Batches {
		s.told[record.Batches[i].ID] = &record.Batches[i]
	}
	s.answers = question(ctx, client, record, nodes, statuses)
	for _, answer := range s.receipts {
		s.places[answer.receipt.ID] = nil
	}
	for _, payment := range record.Unsettled {
		s.places[payment.ID] = nil
	}
	for _, renewal := range record.Renewals {
		s.places[renewal.Lapsed] = nil
	}
	for _, id := range s.sampled {
		s.places[id] = nil
	}
	s.awaitJobs()
	if err := s.walker.Walk(ctx, s.height, s.onBlock, s.onBatch); err != nil || s.replaced != nil {
		return nil, cmp.Or(s.replaced, err)
	}
	s.finishBlocks()
	s.compareBlocks()
	s.compareReceipts()
	s.compareJobs()
	s.Coverage.Transactions = s.model.entered
	s.Coverage.Nodes, s.Errors, s.Violations = len(nodes), s.unanswered, s.violations
	for _, count := range s.Errors {
		s.Coverage.Unanswered += count
	}
	s.Trusted = len(s.model.trusted)
	return s.Inspection, ctx.Err()
}

func (s *inspector) onBlock(b *api.Block, kept bool) {
	switch n := len(s.blocks); {
	case b.Height == chain.Height(n+1) && (n == 0 || b.Parent == s.blocks[n-1].Hash):
	case n > int(s.record.FinalHeight()) && !s.lastKept && s.blocks[n-1].Fork < b.Fork:
		s.replaced = fmt.Errorf("a reset replaced block %d after the load had ended, and the nodes have pruned its replacement", n)
	default:
		s.add(Agreement, "the nodes' block %d does not build on their block %d", b.Height, n)
	}
	s.lastKept, s.somePruned = kept, s.somePruned || !kept
	s.blocks = append(s.blocks, *b)
	s.Chain = append(s.Chain, Link{b.Fork, b.Height, b.Hash})
}

// finishBlocks passes the blocks whose batches are all replayed, comparing the balances that nodes gave as of each.
func (s *inspector) finishBlocks() {
	for ; s.block < len(s.blocks) && s.batch == len(s.blocks[s.block].Batches); s.block, s.batch = s.block+1, 0 {
		s.compareRecords(s.records[chain.Height(s.block+1)])
		s.compareStatements(s.statements[chain.Height(s.block+1)])
		for _, answer := range s.balances[chain.Height(s.block+1)] {
			s.Coverage.Balances++
			if want, _ := s.model.account(answer.address, true); want != answer.account {
				s.add(Ledger, "%s has %s at %+v as of block %d; the model has %+v", load.WithoutKey(answer.node), answer.address, answer.account, s.block+1, want)
			}
		}
	}
}

func (s *inspector) onBatch(batch *load.Contents) {
	s.finishBlocks()
	block := &s.blocks[s.block]
	if batch.ID != block.Batches[s.batch] || (!s.lastBatch.IsZero() && batch.Parent != s.lastBatch) {
		s.add(Ledger, "batch %s of block %d does not follow the batch before", batch.ID, block.Height)
	}
	s.batch, s.lastBatch = s.batch+1, batch.ID
	s.model.applyAll(batch)
	s.checkReplay(batch.ID, block.Fork)
	s.checkYields(batch.ID, block.Fork)
	var own load.Batch
	for i := range batch.Payments {
		entry := &batch.Payments[i]
		s.noteDebt(entry)
		if number, ok := s.record.Number(entry.Payment.Reference); ok && entry.Paid {
			own.Paid = append(own.Paid, number)
		} else if ok {
			own.Failed = append(own.Failed, number)
		}
		if _, asked := s.places[entry.ID]; asked {
			place := &chain.Receipt{ID: entry.ID, Status: chain.StatusFailed, Fork: block.Fork, Height: block.Height, Batch: batch.ID, Index: uint32(i)}
			if entry.Paid {
				place.Status, place.Fee = chain.StatusCommitted, s.model.charged[i]
			}
			s.places[entry.ID] = place
		}
	}
	s.Coverage.Payments += len(batch.Payments)
	slices.Sort(own.Paid)
	slices.Sort(own.Failed)
	if told := s.told[batch.ID]; told != nil && (!slices.Equal(told.Paid, own.Paid) || !slices.Equal(told.Failed, own.Failed)) {
		s.add(Receipts, "batch %s holds other payments or results than the clients were told", batch.ID)
	}
}

func (s *inspector) compareBlocks() {
	for _, answer := range s.served {
		got := answer.block
		if got.Height == 0 || got.Height > chain.Height(len(s.blocks)) {
			continue
		}
		s.Coverage.Blocks++
		want := s.blocks[got.Height-1]
		if got.Fork != want.Fork {
			s.add(Finality, "%s has the final block %d on fork %d; others have it on fork %d", load.WithoutKey(answer.node), got.Height, got.Fork, want.Fork)
		} else if got.Hash != want.Hash || !slices.Equal(got.Batches, want.Batches) {
			s.add(Agreement, "%s has another block %d on fork %d than others", load.WithoutKey(answer.node), got.Height, got.Fork)
		}
	}
}

func (s *inspector) compareReceipts() {
	statuses := map[chain.Hash]chain.Status{}
	for _, answer := range s.receipts {
		got := answer.receipt
		if statuses[got.ID] != chain.StatusDropped {
			statuses[got.ID] = got.Status
		}
		s.Coverage.Receipts++
		if want := s.places[got.ID]; !answer.fits(want) {
			s.add(Receipts, "%s calls payment %s %s; the chain has it %s", load.WithoutKey(answer.node), got.ID, describe(got), describePlace(want))
		}
	}
	for _, id := range s.sampled {
		if place := s.places[id]; statuses[id] == "" && (place == nil || !s.pruned[place.Height]) {
			s.add(Receipts, "no node has a receipt for payment %s, which is on the chain", id)
		}
	}
	for _, renewal := range s.record.Renewals {
		if s.places[renewal.Lapsed] != nil {
			s.add(AtMostOnce, "payment %s is on the chain, though a proof showed that it had not entered and never could", renewal.Lapsed)
		}
	}
	for _, payment := range s.record.Unsettled {
		s.Fates = append(s.Fates, Fate{payment, s.places[payment.ID] != nil, statuses[payment.ID]})
	}
}

// fits reports whether the answer is true of a payment with this place on the chain, or with none.
func (a *receiptAnswer) fits(place *chain.Receipt) bool {
	got := a.receipt
	if place == nil {
		return got.Status == chain.StatusPending || got.Status == chain.StatusReverted ||
			(got.Status == chain.StatusDropped && got.Reason != chain.ReasonInsufficientFunds)
	}
	got.Time = 0                         // it follows from the batch, whose ID is compared
	got.Fee = cmp.Or(got.Fee, place.Fee) // earlier releases, which are timed beside this one, name none
	want, settled := *place, *place
	if settled.Status = chain.StatusFinal; place.Status == chain.StatusFailed {
		settled.Status, settled.Reason, want.Reason = chain.StatusDropped, chain.ReasonInsufficientFunds, got.Reason
	}
	switch {
	case got == settled:
		return true
	case place.Height <= a.before.FinalHeight:
		return false
	default:
		behind := a.before.Fork < place.Fork || a.before.Height < place.Height
		return got == want || (behind && got.Status != chain.StatusFinal && got.Status != chain.StatusDropped)
	}
}
