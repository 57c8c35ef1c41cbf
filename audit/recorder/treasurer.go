package recorder

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	treasurerWallets = 2
	// A transaction lives for one of these many seconds. The short ones expire in a reset, and are signed again.
	briefWindow, fullWindow = 10, 20 * 60
	// provenEvery is how many answers about records there are for each whose proof is kept.
	provenEvery = 8
)

// A treasurer pays by transactions. It gives each ID to workers that share nothing, and follow the manual's rules for a wallet.
type treasurer struct {
	*Recorder
	random  *rand.Rand
	secret  spec.Secret
	made    int
	placed  []task
	workers chan struct{}
}

// A task is what one worker is told to do with an ID. It cancels if its one step has no rows.
type task struct {
	spec.Envelope
	steps [][]spec.Transfer
}

// lagging has the refusals of a node that has yet to see a conversion or a migration.
var lagging = []string{"unconverted", "must_migrate", "cutover"}

func (r *Recorder) treasurers() []spec.Secret {
	first := r.plainWallets() + timedWallets
	return r.wallets[first : first+treasurerWallets]
}

// startTreasurers has the second pay by a nonce first, so that it must migrate.
func (r *Recorder) startTreasurers(ctx, after context.Context, p *payer) {
	for i, wallet := range r.treasurers() {
		t := &treasurer{Recorder: r, random: r.Random(400 + uint64(i)), secret: wallet, workers: make(chan struct{}, mostWorkers)}
		var migrating sync.Once
		r.every(ctx, time.Second, func() {
			if i == 1 {
				migrating.Do(func() { t.migrate(after, p.next[wallet.Key()]) })
			}
			t.place(after)
		})
	}
}

func (t *treasurer) job(number int) spec.Envelope {
	return spec.Envelope{Chain: t.Chain, Payer: t.secret.Key(), OrderID: sha256.Sum256(fmt.Append(nil, "job-", number))}
}

// migrate imports the ID of the second job, which must then never pay.
func (t *treasurer) migrate(ctx context.Context, next uint64) {
	c := &clerk{Recorder: t.Recorder, random: t.random, secret: t.secret}
	c.convert(ctx, next)
	for end := ""; end != spec.Final && ctx.Err() == nil; {
		account, second := c.awaitAccount(ctx, spec.Account.Converted)
		e, old := t.job(0), t.job(2)
		view, err := t.askLasting(ctx, t.anyNode(t.random), e.Undated(), false)
		if err != nil {
			continue
		} else if view.Cutover != spec.Never {
			return
		}
		e.Since, e.Expiry, e.Cutover, e.MaxFee = second, second+fullWindow, spec.Never, math.MaxUint64
		end = t.seeThrough(ctx, t.random, spec.SignMigration(e, t.secret, spec.Migration{Old: old.Undated(), Count: account.Count(), Second: second}))
	}
}

func (t *treasurer) place(ctx context.Context) {
	if len(t.workers) > mostWorkers-3 {
		return
	}
	first := task{Envelope: t.job(t.made + 1)}
	// Every worker's since for a dated ID is from this proof, which is older than all that is signed for the ID.
	view, err := t.askLasting(ctx, t.anyNode(t.random), first.Undated(), false)
	if err != nil || view.Cutover == spec.Never {
		return
	}
	t.made++
	kind := t.made % 10
	switch first.steps = t.rows(1, 1+t.random.IntN(4)); {
	case t.made == 10:
		first.steps = t.rows(2, 1000)
	case kind < 3:
		first.steps = t.rows(2+t.random.IntN(5), 1+t.random.IntN(4))
	case t.made%3 == 0 || kind == 5:
		first.Date, first.Since = view.Since-t.random.Uint64N(30), view.Since
	case t.made%3 == 1:
		first.Date, first.Since, first.Made = view.Since, view.Since, true
	}
	rival := first
	switch kind {
	case 1, 3, 4:
		rival.steps = [][]spec.Transfer{nil}
	case 2, 6:
		rival.steps = slices.Clone(first.steps)
		rival.steps[0] = slices.Clone(rival.steps[0])
		rival.steps[0][0].Amount++
	case 5:
		rival.Date--
	case 7:
		first.steps[0][len(first.steps[0])-1].Amount = t.Net.Balance * maxWallets
	case 8:
		first = t.placed[t.random.IntN(len(t.placed))] // perhaps after the table has forgotten it
	}
	t.placed = append(t.placed, first)
	t.hire(ctx, 500, first)
	t.hire(ctx, []int{500, 8000}[t.random.IntN(2)], rival)
}

// rows gives each debt a reference of its own. Some fit in 64 bits, and some payees have no account yet.
func (t *treasurer) rows(steps, each int) [][]spec.Transfer {
	var rows []spec.Transfer
	for i := range steps * each {
		row := spec.Transfer{To: t.wallets[t.random.IntN(t.plainWallets())].Key(), Amount: 1 + t.random.Uint64N(100)}
		if row.Reference = spec.H("debt", []spec.Hash{t.secret.Key()}, uint64(t.made), uint64(i)); i%2 == 1 {
			clear(row.Reference[:24])
		}
		if each < 10 && t.random.IntN(4) == 0 {
			row.To = []spec.Hash{t.wallets[0].Key(), t.wallets[1].Key(), spec.Wallet("audit-staff", t.random.IntN(100)).Key()}[t.random.IntN(3)]
		}
		rows = append(rows, row)
	}
	return slices.Collect(slices.Chunk(rows, each))
}

// hire starts a worker within so many milliseconds.
func (t *treasurer) hire(ctx context.Context, within int, job task) {
	delay, random := time.Duration(t.random.IntN(within))*time.Millisecond, rand.New(rand.NewPCG(t.random.Uint64(), 0))
	job.MaxFee = math.MaxUint64 - random.Uint64N(1<<32) // so that no two workers' transactions have one ID
	t.workers <- struct{}{}
	t.busyWorkers.Add(1)
	t.tasks.Go(func() {
		defer func() { <-t.workers; t.busyWorkers.Add(-1) }()
		for Sleep(ctx, delay) && t.round(ctx, random, job) {
			delay = 200 * time.Millisecond
		}
	})
}

// round signs what the order lacks, and sees each transaction to its end. It says whether another round may do more.
func (t *treasurer) round(ctx context.Context, random *rand.Rand, job task) (again bool) {
	job.Expiry = job.Since + fullWindow
	var entered []uint64
	if job.Date == 0 {
		view, err := t.askLasting(ctx, t.anyNode(random), job.Undated(), random.IntN(provenEvery) == 0)
		if err != nil || view.Cutover == spec.Never {
			return true
		}
		order := view.Orders[0]
		job.Cutover = view.Cutover
		// One worker in four tries even so, as would one with an older proof.
		if terms := spec.SignSteps(job.Envelope, t.secret, job.steps...)[0].Terms(); random.IntN(4) > 0 && order.State != "unknown" &&
			(order.State != "open" || job.steps[0] != nil && !bytes.Equal(terms, order.Terms)) {
			return false
		}
		if job.Since, job.Expiry = view.Since, view.Since+[]uint64{briefWindow, fullWindow}[random.IntN(2)]; job.steps[0] != nil {
			entered = order.Steps
		}
	} else if !job.Made { // one that loses its ID to another date waits until it expires
		job.Expiry = min(job.Expiry, uint64(time.Now().Unix())+briefWindow)
	}
	var sending sync.WaitGroup
	ends := make([]string, len(job.steps))
	for i, signed := range spec.SignSteps(job.Envelope, t.secret, job.steps...) {
		if random := rand.New(rand.NewPCG(random.Uint64(), 0)); !slices.Contains(entered, signed.Step) {
			sending.Go(func() { ends[i] = t.seeThrough(ctx, random, signed) })
		}
	}
	sending.Wait()
	if job.Date == 0 {
		return slices.Contains(ends, spec.Expired) || slices.Contains(ends, "too_old")
	}
	return ends[0] == spec.Expired && job.Expiry < job.Since+fullWindow
}

// seeThrough posts a transaction until some node takes it, and waits there. It returns the status or the reason that it ends with.
// Once it has been in a block it is not posted again, so that only the cluster can bring it back after a reset.
func (t *treasurer) seeThrough(ctx context.Context, random *rand.Rand, signed *spec.Transaction) (end string) {
	id := signed.ID()
	addOnce(t.Recorder, id, &t.record.Transactions, signed)
	for node, placed := t.anyNode(random), false; Sleep(ctx, 200*time.Millisecond); {
		if !placed {
			if refused := t.postTransaction(ctx, node, signed); refused != nil && slices.Contains(lagging, refused.Refusal) {
				node = t.anyNode(random)
				continue
			} else if refused != nil && !refused.temporary() {
				return cmp.Or(refused.Refusal, refused.Code)
			}
		}
		answer, err := t.askReceipt(ctx, node, id, "?timeout=3s&wait="+map[bool]string{false: spec.Committed, true: spec.Final}[placed])
		switch placed = placed || answer.Height != 0; {
		case answer.Status == spec.Final && random.IntN(provenEvery) == 0:
			t.askTransactionProof(ctx, node, id)
			return spec.Final
		case spec.Settled(answer.Status):
			return cmp.Or(answer.Reason, answer.Status)
		case err != nil || !placed:
			node = t.anyNode(random)
		}
	}
	return ""
}

func (r *Recorder) postTransaction(ctx context.Context, node int, t *spec.Transaction) *refusal {
	var receipt spec.Receipt
	call, err := r.ask(ctx, node, "/v1/transactions", object{"transaction": spec.Hex(t.Bytes())}, &receipt)
	refused, _ := errors.AsType[*refusal](err)
	switch {
	case err == nil && receipt.ID != t.ID():
		r.Surprise("node %d answered transaction %v with the receipt of %v", node, t.ID(), receipt.ID)
	case err == nil:
		add(r, &r.record.Receipts, record.Receipt{Call: call, Receipt: receipt})
	case answered(err):
		add(r, &r.record.Rebuffs, record.Rebuff{Call: call, ID: t.ID(), Code: refused.Code, Refusal: refused.Refusal})
	}
	return refused
}

func (r *Recorder) askTransactionProof(ctx context.Context, node int, id spec.Hash) {
	var proof spec.Proof
	if call, err := r.ask(ctx, node, fmt.Sprintf("/v1/transactions/%v/proof", id), nil, &proof); err == nil {
		if len(proof.Transaction) == 0 {
			r.Surprise("node %d gave the proof of transaction %v without its bytes", node, id)
		}
		add(r, &r.record.Proofs, record.Proof{Call: call, ID: id, Proof: proof})
	}
}

func (r *Recorder) askLasting(ctx context.Context, node int, order spec.OrderKey, keepProof bool) (answer record.Lasting, err error) {
	answer.Order = order
	if answer.Call, err = r.ask(ctx, node, fmt.Sprintf("/v1/accounts/%v/records?orders=%d-%d", order.Payer, order.Series, order.Number), nil, &answer); err != nil {
		return answer, err
	}
	if len(answer.Orders) != 1 || answer.Proof == nil {
		r.Surprise("node %d listed %d records for one order, or gave no proof", node, len(answer.Orders))
		return answer, errors.New("the answer is not whole")
	}
	if !keepProof {
		answer.Proof = nil
	}
	add(r, &r.record.Lastings, answer)
	return answer, nil
}
