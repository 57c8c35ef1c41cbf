package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// MaxPayroll is the most orders in one payroll. All of them are held in memory.
const MaxPayroll = 250_000

// finishedSource takes the place of a payroll's Source in the book once a run has left nothing to do.
const finishedSource = "(finished)"

// A Payroll is a list of orders, each to be paid once however often it is run.
type Payroll struct {
	// Name says which runs are of one payroll, such as "2027-01".
	Name string
	// Orders have no keys. They are known again by their payee, amount and reference, so a later run may add
	// some or reorder them. It may leave out or change only those that can't have paid.
	Orders []Order
	// PayDuplicates pays each of several equal orders, which are otherwise refused. To pay only one, leave out
	// those in Preview.UnpaidDuplicates.
	PayDuplicates bool
	// Source is for a Name that nobody chose, such as a file's, and says where the orders came from. This may be
	// the next payroll if Source changes, if there are new orders, if a run has finished, or if an order was paid
	// over a day ago. Its paid orders then count as repeated.
	Source string
	// IfRepeated, IfHeld and IfCancelled answer the doubts that a Preview lists. Repeats is IfRepeated: PayAnyway.
	// That is enough for new rows that repeat finished payrolls. Any other answer about a Candidate needs Accept.
	IfRepeated, IfHeld, IfCancelled Choice
	Repeats                         bool
	// These shape the pairs that Skip proposes. Orders from before the payroll or key RepeatedSince were for other debts, such as
	// last month's. So were unknown payments before HeldSince or from any HeldUntil on, and the payrolls and Candidates in OtherDebts.
	RepeatedSince        string
	HeldSince, HeldUntil chain.Time
	OtherDebts           []string
	// Unrelated says that the Preview's Others are for no payroll's rows, so that no later one is doubted for them.
	Unrelated bool
	// Accept is the Token of a Preview whose Pairs and other candidates are right. The book saves that ruling.
	Accept string
	// Sending, if set, is told of the outcomes so far before a run sends its first payments.
	// Any order that has not paid may pay from then on. An error from it ends the run.
	Sending func([]PayrollOutcome) error
	// Progress, if set, is told of each order's outcome as it becomes known, one call at a time.
	Progress func(order int, outcome PayrollOutcome)
}

// A PayrollOutcome is that of an order's latest payment. Payment is nil if none is signed,
// and Receipt.Status is empty unless the outcome is proven. Block is not kept between runs.
type PayrollOutcome struct{ Outcome }

// PayMany pays each order once, and waits until every outcome is proven that firm. It signs nothing
// unless the payroll's Preview has no error. The wallet must be from OpenWallet.
//
// Run it again after any error or crash. It signs a second payment for an order only when the first is
// proven dropped. Once it has begun it returns the orders' outcomes, even with an error; check each status.
func (w *Wallet) PayMany(ctx context.Context, payroll Payroll, want Firmness) ([]PayrollOutcome, error) {
	if err := errors.Join(want.check(), w.checkPayroll(&payroll)); err != nil {
		return nil, err
	}
	lock := w.payrollLock(payroll.Name)
	locking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := lock.TryLockContext(locking, 10*time.Millisecond); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return nil, fmt.Errorf("the payroll %q is being paid by another run", payroll.Name)
	} else if err != nil {
		return nil, err
	}
	defer lock.Close()
	tasks, err := w.begin(ctx, &payroll)
	if err != nil {
		return nil, err
	}
	outcomes := func() []PayrollOutcome {
		all := make([]PayrollOutcome, len(tasks))
		for i, t := range tasks {
			all[i] = t.rowOutcome(w.client.ChainID())
		}
		return all
	}
	e := &errand{Wallet: w, want: want, signs: true, compares: true, payroll: payroll.Name}
	e.resumes = slices.ContainsFunc(tasks, func(t *task) bool { return t.entry.Payroll == payroll.Name && t.entry.adrift() })
	if payroll.Sending != nil {
		e.sending = func([]*task) error {
			e.sending = nil
			return payroll.Sending(outcomes())
		}
	}
	if payroll.Progress != nil {
		e.finished = func(t *task) { payroll.Progress(t.row, t.rowOutcome(w.client.ChainID())) }
	}
	err = e.run(ctx, tasks)
	if errors.Is(err, ErrUnfinished) && e.resumes { // or two that were stopped together would refuse each other
		err = fmt.Errorf("%w; if you repeat that one, this one's sent rows go with it", err)
		err = errors.Join(err, w.lastUse(ctx, func(b *book) { b.write(page{Asked: map[string]bool{payroll.Name: true}}) }))
	}
	for _, t := range tasks {
		err = cmp.Or(err, t.err)
	}
	all := outcomes()
	if err == nil && payroll.Source != "" && !slices.ContainsFunc(all, PayrollOutcome.owed) {
		err = w.lastUse(ctx, func(b *book) { b.write(page{Sources: map[string]string{payroll.Name: finishedSource}}) })
	}
	return all, err
}

func (t *task) rowOutcome(chainID chain.Hash) PayrollOutcome {
	o := t.outcome(chainID)
	if t.entry.CalledOff {
		o.State = Cancelled
	}
	return PayrollOutcome{o}
}

func (o PayrollOutcome) owed() bool { return !o.Receipt.Status.Paid() && o.State != Cancelled }

// begin plans a payroll and records its new orders in one step, so that no other payroll can come between.
func (w *Wallet) begin(ctx context.Context, payroll *Payroll) (tasks []*task, err error) {
	v, err := w.surveyAll(ctx)
	if err != nil {
		return nil, err
	}
	var refusal error
	err = w.shelf.use(ctx, func(b *book) {
		plan := w.plan(b, payroll, &v)
		if refusal = plan.Err(); refusal != nil {
			return
		}
		if len(plan.withdrawn) > 0 {
			b.write(page{Withdrawn: plan.withdrawn})
		}
		if payroll.Source != "" && payroll.Source != b.sources[payroll.Name] {
			b.write(page{Sources: map[string]string{payroll.Name: payroll.Source}})
		}
		if b.asked[payroll.Name] {
			b.write(page{Asked: map[string]bool{payroll.Name: false}})
		}
		if payroll.Unrelated {
			b.setAside(plan.Others)
		}
		replaced, adopted := map[terms]int{}, uint64(0)
		for i, entry := range plan.entries {
			if was := plan.earlier[i]; was != nil && was != entry && was.givenUp() {
				replaced[payroll.Orders[i].terms()]++
			}
			t := &task{order: payroll.Orders[i], entry: entry, row: i}
			if entry == nil {
				t.entry = b.record(newKey(), &t.order, payroll.Name)
			} else if !entry.In(payroll.Name) {
				t.entry = b.share(entry, payroll.Name, &t.order)
			}
			if plan.Token != "" && !t.entry.State.Closed() {
				t.entry = b.rule(t.entry, &v)
			}
			if paid := plan.heldFor[i]; paid != nil {
				t.entry, adopted = b.adopt(t.entry, &suspect{stranger: *paid}), max(adopted, paid.Payment.Nonce)
			}
			tasks = append(tasks, t)
		}
		b.claimGaps(v.Committed.Nonce, adopted)
		b.replace(payroll.Name, replaced)
	})
	return tasks, cmp.Or(err, refusal)
}

func (w *Wallet) checkPayroll(p *Payroll) error {
	switch {
	case w.dir == "":
		return errors.New("a payroll needs a wallet from OpenWallet, or a crash would make it pay twice")
	case p.Name == "":
		return errors.New("a payroll needs a name, by which a later run is known")
	case !utf8.ValidString(p.Name) || !utf8.ValidString(p.Source): // the book would save another name, and find no rows under this one
		return fmt.Errorf("the payroll's name %.40q or its source %.40q is not UTF-8 text", p.Name, p.Source)
	case len(p.Orders) > MaxPayroll:
		return fmt.Errorf("a payroll may have %d orders, not %d", MaxPayroll, len(p.Orders))
	}
	var checks errgroup.Group // a payee's check costs as much as a signature
	for start := 0; start < len(p.Orders); start += api.MaxPayments {
		checks.Go(func() error { return checkRows(p.Orders[:min(start+api.MaxPayments, len(p.Orders))], start) })
	}
	if p.Repeats {
		p.IfRepeated = cmp.Or(p.IfRepeated, PayAnyway)
	}
	return errors.Join(checks.Wait(), p.IfRepeated.check(), p.IfHeld.check(), p.IfCancelled.check())
}

func checkRows(orders []Order, start int) error {
	for i := start; i < len(orders); i++ {
		if o := &orders[i]; o.Nonce != nil || o.Key != "" {
			return fmt.Errorf("order %d has a nonce or a key, but a payroll chooses its own", i)
		} else if err := o.check(); err != nil {
			return fmt.Errorf("order %d: %w", i, err)
		}
	}
	return nil
}

func payrollFile(name string) string {
	sum := sha256.Sum256([]byte(name))
	return fmt.Sprintf("payroll-%x", sum[:12])
}

// payrollLock is held for as long as a payroll runs, and ends with its process.
func (w *Wallet) payrollLock(name string) *flock.Flock {
	return flock.New(w.path(payrollFile(name) + ".lock"))
}

func (w *Wallet) running(payroll string) bool {
	lock := w.payrollLock(payroll)
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}
