package check

import (
	"math"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/keys"
)

// A roundTrip is a deposit, a withdrawal in batch 2 and a claim, as the log and the batches have them.
type roundTrip struct {
	deposits, credited []chain.Movement
	claimed, final     uint64
	limit              string
}

func (trip roundTrip) judge() violations {
	owner, record := keys.TestWallet("escrow", 0), &load.Record{}
	opening, claim := chain.Movement{Kind: chain.MovementOpening, Amount: 5}, chain.Movement{Kind: chain.MovementClaim, To: owner.Public(), Amount: trip.claimed}
	log := func(entries ...anchor.Entry) { record.Anchor = append(record.Anchor, entries...) }
	log(anchor.RuleStep{Change: &chain.RuleChange{Number: 1, Set: chain.Settings{"max_outflow": trip.limit}}}.Entry(anchor.RulesProposed), anchor.RuleStep{}.Entry(anchor.RulesBegun))
	for _, m := range append([]chain.Movement{opening}, trip.deposits...) {
		log(anchor.EscrowStep{Movement: &m}.Entry())
	}
	log(anchor.Entry{Proof: &chain.Header{Tip: chain.BatchRef{Seq: trip.final}}}, anchor.EscrowStep{Movement: &claim}.Entry(), anchor.EscrowStep{Confirmed: uint64(len(trip.deposits)) + 2}.Entry())

	var found violations
	m := newModel(&found, record, chain.LedgerRules{MaxBatch: 10}, 0)
	apply := func(payments ...chain.Payment) {
		batch := new(load.Contents)
		for _, p := range payments {
			batch.Payments = append(batch.Payments, api.Entry{Payment: p, Result: api.Result{ID: p.ID(record.ChainID), Paid: true}})
		}
		m.applyAll(batch)
	}
	first := []chain.Payment{opening.Entry(0)}
	for _, deposit := range trip.credited {
		first = append(first, deposit.Entry(0))
	}
	apply(first...)
	withdrawal := chain.Payment{To: chain.ExitOf(owner.Public()), Amount: 60}
	withdrawal.Sign(record.ChainID, owner)
	apply(withdrawal)
	apply(claim.Entry(uint64(len(first))))
	return found
}

func TestBooksThatDoNotBalanceAreFound(t *testing.T) {
	deposit := chain.Movement{Kind: chain.MovementDeposit, ID: "a", To: keys.TestWallet("escrow", 0).Public(), Amount: 100}
	for want, spoil := range map[string]func(*roundTrip){
		"":                             func(*roundTrip) {},
		`the deposit "a" again`:        func(r *roundTrip) { r.deposits = append(r.deposits, deposit) },
		"leaves the escrow at":         func(r *roundTrip) { r.deposits[0].Amount = math.MaxUint64 },
		"not the confirmed movement 1": func(r *roundTrip) { r.credited[0].Amount++ },
		"not the confirmed movement 2": func(r *roundTrip) { r.credited = append(r.credited, deposit) },
		"paid out 1 more":              func(r *roundTrip) { r.claimed++ },
		"paid out 60 more":             func(r *roundTrip) { r.final = 1 },
		"passes the cap":               func(r *roundTrip) { r.limit = "59" },
	} {
		trip := roundTrip{[]chain.Movement{deposit}, []chain.Movement{deposit}, 60, 2, "100"}
		spoil(&trip)
		if found := trip.judge(); (want == "") != (len(found) == 0) || (want != "" && !strings.Contains(found[0].Detail, want)) {
			t.Errorf("want %q, got %v", want, found)
		}
	}
}
