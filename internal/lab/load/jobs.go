package load

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/tx"
)

// A Job is one ID of one payer, which several workers pay or cancel without a word to each other.
type Job struct {
	Kind  string    `json:"kind"`
	Payer chain.Key `json:"payer"`
	// Rows counts its debts. Each transfer's reference says which it pays: see Record.Debt.
	Rows int `json:"rows"`
	// Unfunded says that its payer never has the money.
	Unfunded bool `json:"unfunded,omitempty"`
	// Starved says that money which was meant for its payer may never have come.
	Starved bool `json:"starved,omitempty"`
	// Right is set if the job is a race between an account's owner and another key. It then has no rows.
	Right *Right `json:"right,omitempty"`
	// Ended says that every worker has come to an end.
	Ended bool  `json:"ended"`
	Tries []Try `json:"tries"`
}

// Funding is the kind of the jobs in which a test wallet gives the other payers their money.
const Funding = "funding"

// A Try is one transaction of a job, and all that nodes said of it.
type Try struct {
	ID     chain.Hash `json:"id"`
	Cancel bool       `json:"cancel,omitempty"`
	// Key is its order's, and Lasting says that this has no date.
	Key     chain.OrderKey `json:"key"`
	Lasting bool           `json:"lasting,omitempty"`
	// These are set in a job with a Right. Sum is that of its transfers.
	Act       Act    `json:"act,omitempty"`
	Sum       uint64 `json:"sum,string,omitempty"`
	Sponsored bool   `json:"sponsored,omitempty"`
	// Trails has one for each stay with a node.
	Trails []Trail `json:"trails"`
	// Refusal is the last that a post got.
	Refusal *api.Error `json:"refusal,omitempty"`
	// Forgotten says that every node which was up had found its order closed, and had pruned the blocks that show by what.
	Forgotten bool `json:"forgotten,omitempty"`
	forgetful map[int]bool
	// Proof is that of its final receipt, if its worker asked and some node gave one.
	Proof *receiptproof.Transaction `json:"proof,omitempty"`
}

// Last returns the newest receipt, or the zero one.
func (t *Try) Last() (receipt chain.Receipt) {
	if len(t.Trails) > 0 {
		steps := t.Trails[len(t.Trails)-1].Steps
		receipt = steps[len(steps)-1].Receipt
	}
	return receipt
}

// WasInBlock reports whether any receipt named one.
func (t *Try) WasInBlock() bool {
	return slices.ContainsFunc(t.Trails, func(trail Trail) bool {
		return slices.ContainsFunc(trail.Steps, func(step Step) bool { return step.Receipt.Height != 0 })
	})
}

// IsOwedAReceipt reports that it was once in a block, and that some node may yet say what became of it.
func (t *Try) IsOwedAReceipt() bool { return t.WasInBlock() && !t.Forgotten }

// A Debt is one row of a job. Workers that disagree about the job's terms pay it in different versions.
type Debt struct{ Job, Row, Version uint32 }

func (r *Record) debtReference(d Debt) (reference tx.Reference) {
	buf := binary.BigEndian.AppendUint64(reference[:0], r.reference(0, 0))
	for _, n := range []uint32{d.Job, d.Row, d.Version} {
		buf = binary.BigEndian.AppendUint32(buf, n)
	}
	return reference
}

// Debt tells which of the record's debts a transfer with this reference pays, if any.
func (r *Record) Debt(reference tx.Reference) (d Debt, own bool) {
	d = Debt{binary.BigEndian.Uint32(reference[8:]), binary.BigEndian.Uint32(reference[12:]), binary.BigEndian.Uint32(reference[16:])}
	return d, int(d.Job) < len(r.Jobs) && reference == r.debtReference(d)
}

// A dating says how a worker dates a job's ID.
type dating int

const (
	made dating = iota
	dated
	misdated
	undated
)

// A worker pays a job, or cancels it, after a delay.
type worker struct {
	dating
	after   time.Duration
	version uint32
	cancels bool
	// crashes says that it sends only some of a payroll's steps.
	crashes bool
}

// A script is a job before it begins.
type script struct {
	kind string
	// It has so many rows, and so many in a step.
	rows, each int
	// A poor payer has the money for all rows but the last. One that is topped up gets the rest a little later.
	poor, toppedUp bool
	workers        []worker
}

// agreed reports that all the workers date the ID alike.
func (s *script) agreed() bool {
	return !slices.ContainsFunc(s.workers, func(w worker) bool { return w.dating != s.workers[0].dating })
}

// scriptKinds is how many there are before they repeat.
const scriptKinds = 12

// newScript draws the n-th job. Most workers start together, and the late ones when the first may be committed or final.
func newScript(rng *rand.Rand, n int) script {
	late := func() time.Duration { return time.Duration(rng.Int64N(int64(4 * time.Second))) }
	soon := func() time.Duration { return time.Duration(rng.Int64N(int64(300 * time.Millisecond))) }
	some := []dating{made, dated, undated}[rng.IntN(3)]
	repeats := func(d dating) []worker {
		return []worker{{dating: d}, {dating: d, after: soon()}, {dating: d, after: late()}}
	}
	legs, step := 2+rng.IntN(6), 1+rng.IntN(8)
	payroll := func(kind string, workers ...worker) script {
		return script{kind: kind, rows: step * (2 + rng.IntN(6)), each: step, workers: workers}
	}
	switch n % scriptKinds {
	case 0:
		return script{kind: "made ID", rows: 1, each: 1, workers: repeats(made)}
	case 1:
		return script{kind: "dated ID", rows: 1, each: 1, workers: repeats(dated)}
	case 2:
		return script{kind: "ID alone", rows: 1, each: 1, workers: repeats(undated)}
	case 3:
		return script{kind: "split", rows: legs, each: legs, workers: repeats(some)}
	case 4:
		return script{kind: "other terms", rows: legs, each: legs, workers: []worker{{dating: some}, {dating: some, version: 1}, {dating: some, version: 2, after: late()}}}
	case 5:
		return script{kind: "other dates", rows: 1, each: 1, workers: []worker{
			{dating: dated, after: soon()}, {dating: misdated, after: soon()}, {dating: undated, after: soon()}, {dating: undated, cancels: true, after: late()},
		}}
	case 6:
		return script{kind: "cancel", rows: legs, each: legs, workers: []worker{{dating: some, after: soon()}, {dating: some, cancels: true, after: soon()}, {dating: some, after: late()}}}
	case 7:
		if n%(8*scriptKinds) == 7 {
			return script{kind: "large payroll", rows: 2*tx.MaxOperations + 1, each: tx.MaxOperations, workers: repeats(undated)[:2]}
		}
		return payroll("payroll", worker{dating: undated, crashes: true}, worker{dating: undated, after: soon()}, worker{dating: undated, after: late()})
	case 8:
		return payroll("cancelled payroll", worker{dating: undated, crashes: true}, worker{dating: undated, cancels: true, after: late()}, worker{dating: undated, after: late()})
	case 9:
		return payroll("corrected payroll", worker{dating: undated}, worker{dating: undated, version: 1})
	case 10:
		return script{kind: "unfunded", rows: legs, each: legs, poor: true, workers: repeats(some)[:2]}
	}
	s := payroll("topped up", repeats(undated)[:2]...)
	s.poor, s.toppedUp = true, true
	return s
}
