package check_test

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/check"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// liar returns the URL of a node whose answers are changed, if their path ends so.
func liar[T any](t *testing.T, node, suffix string, change func(*T)) string {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode != http.StatusOK || !strings.HasSuffix(r.Request.URL.Path, suffix) {
			return nil
		}
		defer r.Body.Close()
		var answer T
		err := json.NewDecoder(r.Body).Decode(&answer)
		change(&answer)
		r.Body = io.NopCloser(bytes.NewReader(must.Get(json.Marshal(answer))))
		r.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

// tryOf finds a job's transaction.
func tryOf(t *testing.T, r *load.Record, wanted func(*load.Job, *load.Try) bool) (*load.Job, *load.Try) {
	for i := range r.Jobs {
		for k := range r.Jobs[i].Tries {
			if job := &r.Jobs[i]; wanted(job, &job.Tries[k]) {
				return job, &job.Tries[k]
			}
		}
	}
	t.Fatal("the load has no such transaction")
	return nil, nil
}

func lastOf(try *load.Try) *chain.Receipt {
	steps := try.Trails[len(try.Trails)-1].Steps
	return &steps[len(steps)-1].Receipt
}

// repeatTransfer puts a copy of a job's transfer at the end of the transcript's last batch, with a change to its reference.
func repeatTransfer(t *testing.T, r *load.Record, kind string, change func(*tx.Reference)) {
	var last *chain.Batch
	var found *tx.Signed
	for _, height := range slices.Sorted(maps.Keys(r.Transcript.Blocks)) {
		for _, id := range r.Transcript.Blocks[height].Batches {
			if whole := r.Transcript.Whole[id]; whole != nil {
				last = whole
				for encoded := range whole.Transactions() {
					if one := must.Get(tx.Parse(encoded)); len(one.Transfers()) > 0 {
						if debt, own := r.Debt(one.Transfers()[0].Reference); own && r.Jobs[debt.Job].Kind == kind {
							found = one
						}
					}
				}
			}
		}
	}
	if found == nil {
		t.Fatalf("no %s has paid", kind)
	}
	change(&found.Transfers()[0].Reference)
	body := found.AppendBody(nil, tx.Effect{Count: 1 << 20})
	last.Body = append(slices.Clip(last.Body), body[2*chain.EntrySize:]...)
}

func TestEachCheckOfTransactionsCatchesItsLie(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: 10 * time.Second, BlockInterval: 200 * time.Millisecond, Stakes: []chain.Stake{100}, Wallets: 100})
	record, err := load.Run(net.Context, load.Config{Nodes: net.URLs, Anchor: net.Manifest.AnchorURL(), Plan: load.Plan{
		Seed: 1, Family: keys.DevnetFamily, Wallets: 100, Balance: net.Manifest.Balance, Transactions: 0.5, Grants: true, Phases: []load.Phase{{Rate: 100, For: 4 * time.Second}},
	}})
	path := filepath.Join(t.TempDir(), "load.rec")
	must.Pass(t, err, record.Save(path))
	judge := func(t *testing.T, node string, doctor func(*load.Record)) *check.Report {
		r := must.Get(load.Open(path))
		must.Pass(t, r.OpenTranscript(path))
		if doctor != nil {
			doctor(r)
		}
		inspection, err := check.Inspect(t.Context(), r, check.Cluster{Nodes: []string{node}, Opening: net.Manifest.Balance})
		must.Pass(t, err)
		return check.Judge(check.Evidence{Parts: []check.Part{{Record: r, Inspection: inspection}}})
	}
	node := net.URLs[0]
	honest := judge(t, node, nil)
	if c := honest.Coverage; !honest.PromisesHeld || honest.Lost+honest.Jobs.Unended > 0 || c.Transactions < 150 || min(c.Statements, c.Records, honest.Jobs.Proved) == 0 {
		t.Fatalf("an honest node gave:\n%s", honest.Summary())
	}

	isFinal := func(_ *load.Job, try *load.Try) bool { return try.Last().Status == chain.StatusFinal && !try.Cancel }
	isDropped := func(_ *load.Job, try *load.Try) bool { return try.Last().Status == chain.StatusDropped }
	isProved := func(_ *load.Job, try *load.Try) bool { return try.Proof != nil }
	onTry := func(wanted func(*load.Job, *load.Try) bool, change func(*load.Job, *load.Try)) func(*load.Record) {
		return func(r *load.Record) { change(tryOf(t, r, wanted)) }
	}
	paidOnce := func(job *load.Job, try *load.Try) bool { return job.Kind == "made ID" && isFinal(job, try) }
	captured := func(job *load.Job, try *load.Try) bool { return job.Kind == "hold" && try.Act == load.Capture }
	recast := func(job *load.Job, from, to load.Act) {
		for i := range job.Tries {
			if job.Tries[i].Act == from {
				job.Tries[i].Act = to
			}
		}
	}
	for _, c := range []struct {
		detail, node string
		doctor       func(*load.Record)
	}{
		{"was paid twice", node, func(r *load.Record) { repeatTransfer(t, r, "split", func(*tx.Reference) {}) }},
		{"on two different terms", node, func(r *load.Record) { repeatTransfer(t, r, "split", func(x *tx.Reference) { x[14], x[19] = 1, 9 }) }},
		{"paid after its cancel", node, onTry(paidOnce, func(_ *load.Job, try *load.Try) { try.Cancel = true })},
		{"never had the money", node, onTry(paidOnce, func(job *load.Job, _ *load.Try) { job.Unfunded = true })},
		{"told that it was over", node, onTry(paidOnce, func(job *load.Job, _ *load.Try) { job.Rows++ })},
		{`"dropped"; the chain has it "committed"`, node, onTry(isFinal, func(_ *load.Job, try *load.Try) {
			*lastOf(try) = chain.Receipt{ID: try.ID, Status: chain.StatusDropped, Reason: chain.ReasonExpired}
		})},
		{"the chain has it in no block", node, onTry(isDropped, func(_ *load.Job, try *load.Try) { lastOf(try).Status, lastOf(try).Height = chain.StatusFinal, 1 })},
		{"the chain has it", node, onTry(isFinal, func(_ *load.Job, try *load.Try) { lastOf(try).Fee++ })},
		{"says that it failed", node, onTry(isDropped, func(_ *load.Job, try *load.Try) { lastOf(try).Status = chain.StatusFailed })},
		{"changed payment", node, onTry(isFinal, func(_ *load.Job, try *load.Try) {
			trail := &try.Trails[len(try.Trails)-1]
			trail.Steps = append(trail.Steps, load.Step{Receipt: chain.Receipt{ID: try.ID, Status: chain.StatusPending}})
		})},
		{"neither re-included nor reported dropped", node, onTry(isFinal, func(job *load.Job, _ *load.Try) {
			lost := chain.Receipt{ID: chain.Hash{1}, Status: chain.StatusCommitted, Fork: 7, Height: 1}
			job.Tries = append(job.Tries, load.Try{ID: lost.ID, Trails: []load.Trail{{Steps: []load.Step{{Receipt: lost}}}}})
		})},
		{"neither re-included nor reported dropped", node, onTry(isFinal, func(job *load.Job, paid *load.Try) {
			lost := chain.Receipt{ID: chain.Hash{1}, Status: chain.StatusCommitted, Fork: 7, Height: 1}
			job.Tries = append(job.Tries, load.Try{
				ID: lost.ID, Key: paid.Key, Trails: []load.Trail{{Steps: []load.Step{{Receipt: lost}}}},
				Forgotten: true, Refusal: &api.Error{Code: api.CodeOrderClosed, Refusal: tx.RefusedTaken}, // though the node has pruned nothing
			})
		})},
		{"does not show that it paid", node, onTry(isProved, func(_ *load.Job, try *load.Try) { try.Proof.Batches[0].ReceiptsRoot[0]++ })},
		{"the bytes of another", node, onTry(isProved, func(_ *load.Job, try *load.Try) { try.Proof.Bytes[40]++ })},
		{"past its limit", node, onTry(captured, func(job *load.Job, try *load.Try) { job.Right.Limit = try.Sum - 1 })},
		{"after its revoke", node, onTry(captured, func(job *load.Job, _ *load.Try) { recast(job, load.Give, load.Revoke) })},
		{"before its end", node, onTry(captured, func(job *load.Job, _ *load.Try) { recast(job, load.Capture, load.Grab) })},
		{"the hold was captured, and it was not", node, onTry(captured, func(job *load.Job, _ *load.Try) { recast(job, load.Capture, load.Spend) })},
		{"transfers and postings", liar(t, node, "/postings", func(p *api.Postings) { p.Postings = p.Postings[min(1, len(p.Postings)):] }), nil},
		{"transfers and postings", liar(t, node, "/payments", func(p *api.AccountHistory) { p.Payments = append(p.Payments, p.Payments...) }), nil},
		{"and lists it as open", liar(t, node, "/records", func(r *receiptproof.Records) { r.Orders[0].State = "open" }), nil},
		{"not of the chain's block", liar(t, node, "/records", func(r *receiptproof.Records) { r.Batch.Time++ }), nil},
		{"does not lead to the ledger root", liar(t, node, "/grants", func(r *receiptproof.Records) { r.Proof.Orders[0]++ }), nil},
	} {
		found := judge(t, c.node, c.doctor).Violations
		if !slices.ContainsFunc(found, func(v check.Violation) bool { return strings.Contains(v.Detail, c.detail) }) {
			t.Errorf("want a violation with %q, got %.600v", c.detail, found)
		}
	}
}
