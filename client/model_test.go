package client

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

var modelSeeds = flag.Uint64("model.seeds", 24, "how many seeds TestModel runs")

// A debt is an order or a row. Its amount is its own, so the chain shows how often it has paid.
type debt struct {
	order Order
	// saidPaid and saidCancelled are final answers that a wallet has given. cancelAsked is set once anyone has tried.
	asked, cancelAsked, saidPaid, saidCancelled bool
}

type modelPayroll struct {
	Payroll
	rows []*debt
}

// A model is one payer with several devices. A seed fixes its calls and faults, but not how goroutines interleave.
type model struct {
	story
	dice     *rand.Rand
	devices  []string
	calls    sync.WaitGroup
	singles  []*debt
	payrolls []*modelPayroll
	// These are under the chain's lock.
	debts []*debt
	met   map[string]int
}

// TestModel holds the wallet to its invariant: whatever is lost, replayed or lied about, nothing is paid twice, unasked, or not at all.
func TestModel(t *testing.T) {
	slow.NeedsFaultsTag(t)
	var mu sync.Mutex
	met, ran := map[string]int{}, uint64(0)
	t.Run("seed", func(t *testing.T) {
		for seed := range *modelSeeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				var m *model
				synctest.Test(t, func(t *testing.T) { m = runModel(t, seed) })
				mu.Lock()
				defer mu.Unlock()
				ran++
				for what, times := range m.met {
					met[what] += times
				}
			})
		}
	})
	t.Log(met)
	for _, what := range []string{"paid", "cancelled", "cut short", "needs an archive", "signed again", "converted", "stopped", "floor"} {
		if met[what] == 0 && ran == *modelSeeds {
			t.Errorf("no run has met %q", what)
		}
	}
}

func runModel(t *testing.T, seed uint64) *model {
	world := usualWorld()
	if seed%2 == 1 {
		world.orderTable = 16
	}
	m := &model{story: story{newToyChain(t, seed, world), t, t.TempDir()}, dice: rand.New(rand.NewPCG(seed, 2)), met: map[string]int{}}
	m.devices = []string{filepath.Join(m.dir, "desk"), filepath.Join(m.dir, "laptop"), ""}
	for range seed % 3 * 2 { // a released wallet had the key first
		d := m.newDebt(seed%4 == 0)
		d.asked, m.singles = true, append(m.singles, d)
		m.with(func() { m.paidByNonce(d.order.Key, payee, d.order.Amount) })
	}
	for range 50 {
		if m.dice.IntN(5) < 3 {
			m.call()
		} else {
			m.fault()
		}
		time.Sleep(time.Duration(m.dice.IntN(2500)) * time.Millisecond)
	}
	m.calls.Wait()
	m.finish()
	return m
}

func (m *model) newDebt(dated bool) (d *debt) {
	m.with(func() {
		d = &debt{order: invoice(uint64(len(m.debts) + 1))}
		if m.debts = append(m.debts, d); dated {
			d.order.Placed = m.now()
		}
	})
	return d
}

func pick[T any](m *model, among []T) T { return among[m.dice.IntN(len(among))] }

// call starts a process, which is killed at its deadline.
func (m *model) call() {
	nodes := pick(m, [][]string{{"a", "b", "c"}, {"b", "c", "a"}, {"c", "a", "archive"}, {"a"}})
	w, want := m.open(pick(m, m.devices), nodes...), pick(m, []Firmness{Committed, Final})
	ctx := m.within(pick(m, []time.Duration{30, 300, 1500, 6000, 20_000}) * time.Millisecond)
	start := func(call func() error) { m.calls.Go(func() { m.noteError(call()) }) }
	ask := func(debts ...*debt) {
		m.with(func() {
			for _, d := range debts {
				d.asked = true
			}
		})
	}
	switch roll := m.dice.IntN(20); {
	case roll < 10 || m.singles == nil:
		if roll < 4 || m.singles == nil {
			m.singles = append(m.singles, m.newDebt(roll%2 == 0))
		}
		d := pick(m, m.singles[max(0, len(m.singles)-1-m.dice.IntN(8)):])
		ask(d)
		start(func() error { outcome, err := w.Pay(ctx, d.order, want); m.note(d, outcome); return err })
	case roll < 12:
		d := pick(m, m.singles)
		m.with(func() { d.cancelAsked = true })
		start(func() error { outcome, err := w.CancelOrder(ctx, d.order); m.note(d, outcome); return err })
	case roll < 17 || m.payrolls == nil:
		if roll == 12 || m.payrolls == nil {
			m.newPayroll()
		}
		p := pick(m, m.payrolls)
		ask(p.rows...)
		start(func() error { return m.run(ctx, w, p, want) })
	case roll < 18:
		p := pick(m, m.payrolls)
		m.with(func() {
			for _, d := range p.rows {
				d.cancelAsked = true
			}
		})
		start(func() error { return m.stop(ctx, w, p) })
	case roll < 19:
		start(func() error { _, err := w.Resume(ctx, want); return err })
	default:
		start(func() error { return w.Refresh(ctx) })
	}
}

func (m *model) newPayroll() {
	p := &modelPayroll{Payroll: Payroll{Name: fmt.Sprint("payroll-", len(m.payrolls)), IfCancelled: Skip}}
	if m.dice.IntN(2) == 0 {
		p.Placed = m.clock()
	}
	for range 1 + m.dice.IntN(5) {
		d := m.newDebt(false)
		p.rows, p.Orders = append(p.rows, d), append(p.Orders, Order{To: payee, Amount: d.order.Amount})
	}
	m.payrolls = append(m.payrolls, p)
}

func (m *model) run(ctx context.Context, w *Wallet, p *modelPayroll, want Firmness) error {
	outcomes, err := w.PayMany(ctx, p.Payroll, want)
	for i := range outcomes {
		m.note(p.rows[i], outcomes[i].Outcome)
	}
	return err
}

func (m *model) stop(ctx context.Context, w *Wallet, p *modelPayroll) error {
	outcomes, err := w.CancelPayroll(ctx, p.Name, p.Placed)
	for _, d := range p.rows {
		key := book.NewRow(p.Name, 0, d.order.terms(), 0).Key
		if i := slices.IndexFunc(outcomes, func(o Outcome) bool { return o.Key == key }); i >= 0 {
			m.note(d, outcomes[i])
		} else if err == nil { // a row that has not paid by now never may
			m.with(func() {
				d.saidCancelled = d.saidCancelled || !slices.Contains(m.paidTo(payee, m.final), d.order.Amount)
			})
		}
	}
	return err
}

func (m *model) note(d *debt, o Outcome) {
	m.with(func() {
		switch final := o.Receipt.Status == chain.StatusFinal; {
		case final != (o.State == Paid) || o.State == Dropped:
			m.Errorf("%d is %s, with the receipt %+v", d.order.Amount, o.State, o.Receipt)
		case final:
			if at, entered := m.entered[o.Receipt.ID]; !entered || at.height > m.final || m.blocks[at.height].payments[at.index].Amount != d.order.Amount {
				m.Errorf("%d is called final by payment %s, which is not", d.order.Amount, o.Receipt.ID)
			}
			d.saidPaid = true
			m.met["paid"]++
		case o.State == Cancelled:
			d.saidCancelled = true
			m.met["cancelled"]++
		}
	})
}

// noteError allows only the answers that the faults explain.
func (m *model) noteError(err error) {
	m.with(func() {
		switch {
		case errors.Is(err, context.DeadlineExceeded):
			m.met["cut short"]++
		case errors.Is(err, ErrNeedsArchive) || errors.Is(err, ErrHeld):
			m.met["needs an archive"]++
		case errors.Is(err, ErrKeyReused) || errors.Is(err, ErrPayrollChanged) || errors.Is(err, ErrPayrollRepeated):
			m.Errorf("a call that was as before gave %v", err)
		}
	})
}

func (m *model) fault() {
	roll, device, node, flip := m.dice.IntN(14), pick(m, m.devices[:2]), pick(m, []string{"", "", "a", "b"}), m.dice.IntN(3) == 0
	switch roll {
	case 0, 1: // The book is lost, or put back from a copy, between two commands.
		m.calls.Wait()
		must.Pass(m, os.RemoveAll(device))
		if _, err := os.Stat(device + ".old"); err == nil && roll == 0 {
			must.Pass(m, os.CopyFS(device, os.DirFS(device+".old")))
		}
	case 2:
		m.calls.Wait()
		must.Pass(m, errors.Join(os.RemoveAll(device+".old"), os.MkdirAll(device, 0o700), os.CopyFS(device+".old", os.DirFS(device))))
	case 3:
		m.passes(pick(m, []time.Duration{time.Minute, 25 * time.Minute, 25 * time.Minute, week}))
	}
	m.with(func() {
		switch roll {
		case 4:
			m.first = m.final + 1
		case 5:
			m.reset(flip)
		case 6, 7:
			m.replay()
		case 8:
			m.unanchored = flip
		case 9:
			m.deaf = !m.deaf
		case 10:
			m.liar = node
		case 11:
			m.away, m.lossy = node, map[bool]float64{true: 0.1}[flip]
		case 12, 13:
			m.crowd(20)
		}
	})
}

// finish ends the faults, and asks for every debt once more, with an archive.
func (m *model) finish() {
	m.with(func() { m.toyFaults = toyFaults{ahead: m.ahead}; m.replay() })
	time.Sleep(3 * time.Second)
	wallet := func() *Wallet { return m.open(pick(m, m.devices), "a", "b", "archive") }
	for _, d := range m.singles {
		if d.asked {
			outcome, err := wallet().Pay(m.within(time.Minute), d.order, Final)
			if m.note(d, outcome); err != nil && !errors.Is(err, ErrCancelled) {
				m.Errorf("%d gave %v", d.order.Amount, err)
			}
		}
	}
	for _, p := range m.payrolls {
		if w := wallet(); p.rows[0].asked {
			err := m.run(m.within(time.Minute), w, p, Final)
			if errors.Is(err, ErrStopping) {
				err = errors.Join(m.stop(m.within(time.Minute), w, p), m.run(m.within(time.Minute), w, p, Final))
			}
			if err != nil {
				m.Errorf("%s gave %v", p.Name, err)
			}
		}
	}
	m.with(m.replay)
	time.Sleep(3 * time.Second)
	m.with(m.judge)
}

func (m *model) judge() {
	times := map[uint64]int{}
	for _, amount := range m.paidTo(payee, len(m.blocks)-1) {
		times[amount]++
	}
	for _, d := range m.debts {
		paid := times[d.order.Amount]
		if paid > 1 || (paid == 1) != d.saidPaid || (paid == 1 && (!d.asked || d.saidCancelled)) || (paid == 0 && d.asked && (!d.cancelAsked || !d.saidCancelled)) {
			m.Errorf("paid %d times: %+v", paid, *d)
		}
	}
	signings := map[chain.OrderKey]bool{}
	for _, p := range m.posted {
		_, converts := p.Converts()
		switch {
		case converts:
			m.met["converted"]++
		case p.Kind() == chain.KindStop:
			m.met["stopped"]++
		case p.Kind() == chain.KindOrder && signings[p.OrderKey()]:
			m.met["signed again"]++
		}
		signings[p.OrderKey()] = true
	}
	if m.finalState.Orders().Floor() > 0 {
		m.met["floor"]++
	}
}
