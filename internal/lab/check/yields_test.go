package check

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/keys"
)

func TestOnlyARevokedPaymentThatHadFailedMayYield(t *testing.T) {
	const loadsReference = 0x4c << 56 // of a load that began at second 0
	fact := func(kind anchor.Kind, body any) anchor.Entry {
		return anchor.Entry{Fact: &anchor.Fact{Kind: kind, Body: must.Get(json.Marshal(body))}}
	}
	var (
		orphan, yielding = chain.Hash{1}, chain.Hash{2}
		proof            = anchor.Entry{Proof: &chain.Header{Tip: chain.BatchRef{Seq: 1}}}
		old              = fact(anchor.FoundingKind, 6)
		proposed         = fact(anchor.RulesProposed, anchor.RuleStep{Change: &chain.RuleChange{Set: chain.Settings{"protocol": "7"}}})
		begun            = fact(anchor.RulesBegun, anchor.RuleStep{})
	)
	for name, c := range map[string]struct {
		want   string
		doctor func(*load.Record, *api.Block)
	}{
		"as the fallback has it": {"", func(*load.Record, *api.Block) {}},
		"after a switch":         {"", func(r *load.Record, _ *api.Block) { r.Anchor = []anchor.Entry{old, proposed, begun, proof} }},
		"before the switch":      {"before protocol 7", func(r *load.Record, _ *api.Block) { r.Anchor = []anchor.Entry{old, proposed, proof, begun} }},
		"on the first fork":      {"before any reset", func(_ *load.Record, b *api.Block) { b.Fork = 0 }},
		"carried from it":        {"before any reset", func(r *load.Record, _ *api.Block) { r.Blocks[0].Batches = []int{0, 1} }},
		"one that had paid":      {"had paid", func(r *load.Record, _ *api.Block) { r.Batches[0] = load.Batch{ID: orphan, Paid: load.Numbers{0, 1}} }},
	} {
		t.Run(name, func(t *testing.T) {
			record := &load.Record{
				Plan: load.Plan{Family: "test", Wallets: 2}, Start: time.Unix(0, 0), Sent: 2, Anchor: []anchor.Entry{fact(anchor.FoundingKind, 7), proof},
				Blocks:  []load.Block{{Batches: []int{0}}, {Fork: 1, Batches: []int{1}}},
				Batches: []load.Batch{{ID: orphan, Failed: load.Numbers{0}, Paid: load.Numbers{1}}, {ID: yielding, Failed: load.Numbers{0}, Paid: load.Numbers{1}}},
			}
			s := &inspector{Inspection: &Inspection{}, record: record, blocks: []api.Block{{Fork: 1, Batches: []chain.Hash{yielding}}}}
			c.doctor(record, &s.blocks[0])
			s.model = newModel(&s.violations, record, chain.LedgerRules{MaxBatch: 2}, 100)
			batch := &load.Contents{Batch: api.Batch{ID: yielding}}
			for nonce := range uint32(2) {
				p := chain.Payment{To: keys.TestWallet("test", 0).Public(), Amount: 60, Nonce: uint64(nonce), Reference: loadsReference + uint64(nonce)}
				id := p.Sign(record.ChainID, keys.TestWallet("test", 1))
				batch.Payments = append(batch.Payments, api.Entry{Payment: p, Result: api.Result{ID: id, Paid: nonce == 1}})
			}
			s.onBatch(batch)
			if found := s.violations; len(found) != min(len(c.want), 1) || (c.want != "" && !strings.Contains(found[0].Detail, c.want)) {
				t.Errorf("want %q, got %v", c.want, found)
			}
		})
	}
}
