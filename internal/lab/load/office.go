package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

const (
	// jobEvery is the time between two jobs, whatever the load's rate.
	jobEvery = 100 * time.Millisecond
	// mostOpenJobs is a minute's worth. A worker holds a connection until its transaction is final, which may be half an hour away.
	mostOpenJobs = 600
	// The office's firms share its jobs. Each gets this fraction of a test wallet's balance, and pays its staff.
	firms     = 4
	firmShare = 100
	staff     = 2*tx.MaxOperations + 1
	// A poor payer gets this fraction of a firm's money to spare, for its fees.
	poorShare = 100_000
	// briefLife is that of transactions which may never enter, so that a load sees them dropped. Others are signed again when it ends.
	briefLife = 5
)

// An office does the jobs, on accounts of its own: an order with no date would bar a test wallet's plain payments for good.
type office struct {
	*run
	// banker is a test wallet that pays by transactions.
	banker *keys.Private
	firms  [firms]*keys.Private
	staff  []chain.Key
	wealth uint64
	// starved has the payers whose funding has lapsed, as it can behind a small table of orders.
	starved sync.Map
	// open has a token for each job or race that is under way, and proving for each proof.
	open, proving  chan struct{}
	carriedHeaders atomic.Int64
}

// begin starts a job, or leaves it out if too many are open.
func (o *office) begin(job func()) {
	select {
	case o.open <- struct{}{}:
		o.errand(func() { defer func() { <-o.open }(); job() })
	default:
		o.with(func() { o.record.Traffic.JobsLeftOut++ })
	}
}

// A sheet is a job under way. Its index is in Record.Jobs.
type sheet struct {
	script
	index uint32
	payer *keys.Private
	// rows lack their references.
	rows []tx.Transfer
	// begun is a second before which nothing was signed for its ID, and so the since of all its dated transactions.
	begun uint64
	// taken says that one of its transactions is final.
	taken atomic.Bool
}

// runOffice funds the firms, and then begins one job after another until sending ends.
func (r *run) runOffice(ctx, sending context.Context) {
	o := &office{run: r, wealth: r.Plan.Balance / firmShare, open: make(chan struct{}, mostOpenJobs), proving: make(chan struct{}, provenAtOnce)}
	rng := rand.New(rand.NewPCG(r.Plan.Seed, math.MaxUint64))
	for sender := uint32(r.Plan.senders()); sender > 0 && o.banker == nil; sender-- {
		if r.purse.transacts(sender - 1) {
			o.banker = keys.TestWallet(r.Plan.Family, int(sender-1))
		}
	}
	if o.banker == nil || o.wealth < poorShare {
		r.say("there are no jobs, since no sender that pays by transactions is known to have %d", firmShare*poorShare)
		return
	}
	for range staff {
		o.staff = append(o.staff, newPayee(rng, r.record.reference(0, 0)))
	}
	var capital []tx.Transfer
	for i := range o.firms {
		o.firms[i] = o.record.officePayer(i)
		capital = append(capital, tx.Transfer{To: o.firms[i].Public(), Amount: o.wealth})
	}
	if !pause(sending, -r.now()) {
		return
	}
	// Jobs begin at once, so the first ones wait for their payer's account, and a reset can revoke it under them.
	r.errand(func() { o.fund(ctx, capital...) })
	if r.Plan.Grants {
		r.errand(func() { o.runRaces(ctx, sending) })
	}
	for n := 0; pause(sending, time.Duration(n)*jobEvery-r.now()); n++ {
		s, payer := newScript(rng, n), o.firms[rng.IntN(firms)]
		rows := make([]tx.Transfer, s.rows)
		for i, first := 0, rng.IntN(staff); i < len(rows); i++ {
			rows[i] = tx.Transfer{To: o.staff[(first+i)%staff], Amount: 1 + rng.Uint64N(100)}
		}
		if s.poor {
			o.begin(func() { o.workPoor(ctx, s, o.record.officePayer(firms+n), rows) })
		} else {
			o.begin(func() { o.work(ctx, s, payer, rows) })
		}
	}
}

func (r *Record) officePayer(n int) *keys.Private {
	return keys.TestWallet(fmt.Sprintf("%s/office/%x", r.Plan.Family, r.reference(0, 0)), n)
}

func (o *office) fund(ctx context.Context, rows ...tx.Transfer) {
	if !o.work(ctx, script{kind: Funding, rows: len(rows), each: len(rows), workers: []worker{{dating: made}}}, o.banker, rows) {
		for _, row := range rows {
			o.starved.Store(row.To, true)
		}
	}
}

// outOfReach raises the last row, and returns a sum that covers the other rows. Twice that covers all.
func (o *office) outOfReach(rows []tx.Transfer) uint64 {
	sum := o.wealth / poorShare
	for _, row := range rows {
		sum += row.Amount
	}
	rows[len(rows)-1].Amount = sum
	return sum
}

func (o *office) workPoor(ctx context.Context, s script, payer *keys.Private, rows []tx.Transfer) {
	enough := tx.Transfer{To: payer.Public(), Amount: o.outOfReach(rows)}
	o.errand(func() { o.fund(ctx, enough) })
	if s.toppedUp {
		o.errand(func() {
			if pause(ctx, 2*time.Second) {
				o.fund(ctx, enough)
			}
		})
	}
	o.work(ctx, s, payer, rows)
}

func (o *office) second() uint64 { return uint64(time.Now().Add(o.record.AnchorAhead).Unix()) }

// work returns when all of a job's workers have ended, and reports whether one of its transactions is final.
func (o *office) work(ctx context.Context, s script, payer *keys.Private, rows []tx.Transfer) (taken bool) {
	job := &sheet{script: s, payer: payer, rows: rows, begun: o.second()}
	o.with(func() {
		job.index = uint32(len(o.record.Jobs))
		o.record.Jobs = append(o.record.Jobs, Job{Kind: s.kind, Payer: payer.Public(), Rows: len(rows), Unfunded: s.poor && !s.toppedUp})
	})
	var working sync.WaitGroup
	for number, w := range s.workers {
		steps := o.steps(job, w)
		sent := rand.Perm(len(steps))
		if w.crashes {
			sent = sent[:len(sent)/2]
		}
		for _, step := range sent {
			working.Go(func() {
				for again := pause(ctx, w.after); again; {
					again = o.press(ctx, job, o.sign(job, number, steps, step))
				}
			})
		}
	}
	working.Wait()
	_, starved := o.starved.Load(payer.Public())
	o.with(func() { o.record.Jobs[job.index].Ended, o.record.Jobs[job.index].Starved = ctx.Err() == nil, starved })
	return job.taken.Load()
}

func (o *office) steps(job *sheet, w worker) (steps []tx.Step) {
	if w.cancels {
		return []tx.Step{{Cancel: true}}
	}
	rows := slices.Clone(job.rows)
	for i := range rows {
		rows[i].Reference = o.record.debtReference(Debt{job.index, uint32(i), w.version})
	}
	for some := range slices.Chunk(rows, job.each) {
		steps = append(steps, tx.Step{Transfers: some})
	}
	return steps
}

// sign gives each worker's transactions other IDs, as separate devices' would have.
func (o *office) sign(job *sheet, number int, steps []tx.Step, step int) *tx.Signed {
	e := tx.Envelope{
		Chain: o.record.ChainID, Payer: tx.Authority{Account: job.payer.Public()}, ID: tx.HashID(fmt.Sprintf("%x/%d", o.record.reference(0, 0), job.index)),
		Since: job.begun, MaxFee: math.MaxUint64 - uint64(number),
	}
	switch own := job.workers[number].dating; own {
	case made, dated:
		e.Date, e.Made = job.begun, own == made
	case misdated:
		e.Date = job.begun - 1
	case undated:
		if job.agreed() { // then only the lasting record keeps a repeat out
			e.Since = o.second()
		}
	}
	if e.Expiry = e.Since + tx.MaxLife; job.poor || !job.agreed() || job.index%4 == 0 {
		e.Expiry = min(e.Expiry, o.second()+briefLife)
	}
	d := must.Get(tx.NewDraft(e, steps...))
	must.Do(d.Sign(job.payer))
	return must.Get(d.Step(step))
}
