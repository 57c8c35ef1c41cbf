package client

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

var modelSeeds = flag.Int("model-seeds", 48, "how many seeds TestModel runs")

// The model's orders have the amounts 1 to modelOrders. The first payrollRows of them are one payroll.
const (
	modelOrders = 16
	payrollRows = 6
	modelSteps  = 60
)

// A model plays callers and faults against wallets on a toy chain, whose lock covers it too.
// A seed fixes what is drawn, but not how the goroutines of calls at once interleave.
type model struct {
	*toyChain
	t       *testing.T
	draw    *rand.Rand
	payee   chain.Key
	devices []*device
	calm    bool
	// mayLose says that books may be lost or disagree in this run.
	mayLose bool
	signed  map[chain.Hash]*signing
	// mayPay has the orders that a call has asked to send.
	mayPay map[uint64]bool
	// said has the payments that a wallet has called final or dropped.
	said map[chain.Hash]chain.Status
}

// A device has one book, and two processes that share it.
type device struct {
	dir       string
	processes [2]*process
	calls     sync.WaitGroup
	running   map[*call]bool
	backup    []byte
	// closed has the closed states that it has given, since its book was last put back.
	closed map[uint64]State
	// lists has the pairs of each token that it has been shown, token is the last, and accepted the payments of the lists that it has given back.
	lists    map[string][]Pair
	token    string
	accepted map[string]bool
}

type call struct {
	began time.Time
	// signs has the orders for which it may sign.
	signs []uint64
}

type process struct {
	*Wallet
	ctx  context.Context
	kill context.CancelFunc
}

// A signing says who signed a payment, and what that device had been asked at the time.
type signing struct {
	device    *device
	number    int
	asked     []uint64
	since     time.Time
	signature chain.Signature
	// waiting has the payments that nodes had held since before the call.
	waiting map[chain.Hash]bool
	// lost says that the device's book was last put back to before the payment, and everLost that it was at any time.
	lost, everLost bool
}

type notingSigner struct {
	*model
	device *device
}

func (s notingSigner) Public() chain.Key { return s.payer.Public() }

func (s notingSigner) Sign(id chain.Hash) chain.Signature {
	note := &signing{device: s.device, since: time.Now(), signature: s.payer.Sign(id)}
	s.with(func() {
		for c := range s.device.running {
			note.asked = append(note.asked, c.signs...)
			if c.began.Before(note.since) {
				note.since = c.began
			}
		}
		note.waiting = map[chain.Hash]bool{}
		for _, p := range s.pool {
			note.waiting[p.ID(s.ID)] = s.pooled[p].Before(note.since)
		}
		note.number = len(s.signed)
		s.signed[id] = note
	})
	return note.signature
}

// A crashingFile may kill its process before, during or after any write, or find the disk full.
type crashingFile struct {
	bookFile
	*model
	process *process
}

var errCrashed = errors.New("crashed")

func (f crashingFile) Append(pages ...page) error {
	for _, p := range pages {
		if !f.mayLose && p.UnsureUntil != nil && *p.UnsureUntil == undated {
			f.t.Errorf("an intact book has met another, in %+v", p)
		}
	}
	return f.write(func() error { return f.bookFile.Append(pages...) })
}

func (f crashingFile) Replace(pages []page) error {
	return f.write(func() error { return f.bookFile.Replace(pages) })
}

func (f crashingFile) write(write func() error) error {
	const before, during, after, full = 0, 1, 2, 3
	when := -1
	f.with(func() {
		if !f.calm {
			when = f.random.IntN(40)
		}
	})
	if when == during && f.Len() > 0 {
		file := must.Get(os.OpenFile(f.process.path("book"), os.O_APPEND|os.O_WRONLY, 0))
		must.Get(file.WriteString(`1234abcd {"orders":[{"k`))
		must.Pass(f.t, file.Close())
	}
	if when == before || when == during || f.process.ctx.Err() != nil {
		f.process.kill()
		return errCrashed
	}
	if when == full {
		return errors.New("the disk is full")
	}
	err := write()
	if when == after {
		f.process.kill()
		return errCrashed
	}
	return err
}

func (m *model) process(d *device, i int, nodes ...string) *process {
	if p := d.processes[i]; p != nil && p.ctx.Err() == nil {
		return p
	}
	p := &process{Wallet: must.Get(m.client(nodes...).OpenWallet(notingSigner{m, d}, d.dir))}
	p.ctx, p.kill = context.WithCancel(m.t.Context())
	open := p.shelf.open
	p.shelf.open = func() bookFile { return crashingFile{open(), m, p} }
	d.processes[i] = p
	return p
}

func (d *device) stop() {
	for _, p := range d.processes {
		if p != nil {
			p.kill()
		}
	}
	d.calls.Wait()
}

func (m *model) order(amount uint64) Order {
	return Order{Key: fmt.Sprint("order ", amount), To: m.payee, Amount: amount}
}

func (m *model) payroll() (p Payroll, amounts []uint64) {
	p = Payroll{Name: "salaries", IfCancelled: Skip}
	for _, i := range m.draw.Perm(payrollRows) {
		p.Orders, amounts = append(p.Orders, Order{To: m.payee, Amount: uint64(i + 1)}), append(amounts, uint64(i+1))
	}
	return p, amounts
}

// start runs a call beside whatever else is running, and checks its answers.
func (m *model) start(d *device, p *process, limit time.Duration, signs []uint64, sends bool, f func(context.Context) []Outcome) {
	c := &call{time.Now(), signs}
	m.with(func() {
		d.running[c] = true
		for _, amount := range signs {
			m.mayPay[amount] = m.mayPay[amount] || sends
		}
	})
	d.calls.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, limit)
		defer cancel()
		var before map[uint64]State
		m.with(func() { before = maps.Clone(d.closed) })
		outcomes := f(ctx)
		m.with(func() {
			delete(d.running, c)
			if p.ctx.Err() == nil {
				m.hear(d, before, outcomes)
			}
		})
	})
}

func (m *model) hear(d *device, before map[uint64]State, outcomes []Outcome) {
	for _, o := range outcomes {
		var amount uint64
		if o.Payment != nil {
			amount = o.Payment.Amount
		} else if _, err := fmt.Sscanf(o.Key, "order %d", &amount); err != nil {
			continue
		}
		if was := before[amount]; was != "" && was != o.State {
			m.t.Errorf("order %d was %s, and is now %s", amount, was, o.State)
		}
		if o.State.Closed() {
			d.closed[amount] = o.State
		}
		if o.Receipt.Status.Settled() {
			m.said[o.Receipt.ID] = o.Receipt.Status
		}
		if (o.State == Paid) != (o.Receipt.Status == chain.StatusFinal) {
			m.t.Errorf("order %d is %s, but its payment is %q", amount, o.State, o.Receipt.Status)
		}
	}
}

func one(o Outcome, _ error) []Outcome    { return []Outcome{o} }
func all(os []Outcome, _ error) []Outcome { return os }
func rows(rows []PayrollOutcome, _ error) (os []Outcome) {
	for _, row := range rows {
		os = append(os, row.Outcome)
	}
	return os
}

func (m *model) call() {
	d := m.devices[m.draw.IntN(len(m.devices))]
	p, limit := m.process(d, m.draw.IntN(2)), time.Duration(1+m.draw.IntN(30_000))*time.Millisecond
	order, want := m.order(payrollRows+1+m.draw.Uint64N(modelOrders-payrollRows)), []Firmness{Committed, Final}[m.draw.IntN(2)]
	order.Expiry, order.IfHeld = []time.Duration{0, 0, 6 * time.Second}[m.draw.IntN(3)], []Choice{"", Skip}[m.draw.IntN(2)]
	payroll, amounts := m.payroll()
	pick := m.draw.Int()
	switch kind := m.draw.IntN(12); kind {
	case 0, 1:
		m.start(d, p, limit, []uint64{order.Amount}, kind == 0, func(ctx context.Context) []Outcome {
			if payment, err := p.Sign(ctx, order); err == nil && kind == 0 {
				outcome, _ := p.Settle(ctx, payment, want)
				return slices.DeleteFunc([]Outcome{outcome}, func(o Outcome) bool { return o.Key != order.Key })
			}
			return nil
		})
	case 2, 3:
		m.start(d, p, limit, nil, false, func(ctx context.Context) []Outcome {
			pending, _ := p.Pending(ctx)
			pending = slices.DeleteFunc(pending, func(e Entry) bool { return e.keyless() })
			if len(pending) > 0 {
				order.Key = pending[pick%len(pending)].Key
			}
			return all(p.Cancel(ctx, order.Key))
		})
	case 4:
		m.start(d, p, limit, nil, false, func(ctx context.Context) []Outcome {
			return slices.DeleteFunc(all(p.Resume(ctx, want)), func(o Outcome) bool { return o.Payment.Amount > payrollRows && o.Key != m.order(o.Payment.Amount).Key })
		})
	case 5:
		payroll.IfHeld = order.IfHeld
		m.start(d, p, limit, amounts, true, func(ctx context.Context) []Outcome {
			return m.runPayroll(ctx, d, p, payroll, want, pick%4)
		})
	default:
		m.start(d, p, limit, []uint64{order.Amount}, true, func(ctx context.Context) []Outcome { return one(p.Pay(ctx, order, want)) })
	}
}

// runPayroll gives no token, the last that it saw, or one that it has just read. A row may take only a payment from an accepted list.
func (m *model) runPayroll(ctx context.Context, d *device, p *process, payroll Payroll, want Firmness, care int) []Outcome {
	if care > 1 {
		m.readList(ctx, d, p, payroll)
	}
	m.with(func() {
		if care > 0 {
			payroll.Accept = d.token
		}
		for _, pair := range d.lists[payroll.Accept] {
			d.accepted[pair.Name] = true
		}
	})
	outcomes := rows(p.PayMany(ctx, payroll, want))
	m.with(func() {
		for _, o := range outcomes {
			if s := m.signed[o.Receipt.ID]; s != nil && (s.device != d || s.lost) && !d.accepted[o.Receipt.ID.String()] {
				m.t.Errorf("row %d took a payment that no accepted list had", o.Payment.Amount)
			}
		}
	})
	return outcomes
}

// readList keeps a preview's token only if all that it lists is true. Each amount is one debt, so no like payment is another's.
func (m *model) readList(ctx context.Context, d *device, p *process, payroll Payroll) {
	preview, err := p.Preview(ctx, payroll)
	if err != nil {
		return
	}
	m.with(func() {
		if !m.mayLose && (preview.Pairs != nil || preview.Others != nil) {
			m.t.Errorf("an intact book lists %+v and %+v", preview.Pairs, preview.Others)
		}
		paired := map[uint64]bool{}
		for _, pair := range preview.Pairs {
			if paired[pair.Amount] = true; pair.Amount != payroll.Orders[pair.Row].Amount {
				m.t.Errorf("row %d is paired with %+v", payroll.Orders[pair.Row].Amount, pair)
			}
		}
		if !slices.ContainsFunc(preview.Others, func(c Candidate) bool { return !paired[c.Amount] }) {
			d.token, d.lists[preview.Token] = preview.Token, preview.Pairs
		}
	})
}

func (m *model) fault() {
	d, often := m.devices[m.draw.IntN(len(m.devices))], m.draw.IntN(3) == 0
	switch m.draw.IntN(18) {
	case 0:
		m.with(func() { m.down = often })
	case 1:
		m.with(func() { m.stalled = often })
	case 2:
		m.with(func() { m.unanchored = !often })
	case 3:
		m.with(func() { m.deaf = often })
	case 4:
		m.with(func() { m.full = often })
	case 5:
		m.with(func() { m.lossy = 0.2 * float64(m.draw.IntN(2)) })
	case 6:
		m.with(func() { m.reset(!often) })
	case 7:
		m.with(func() { clear(m.pool) })
	case 8:
		if often {
			m.with(func() { m.first = m.final + 1 })
		}
	case 9:
		if often {
			time.Sleep(time.Duration(8+m.draw.IntN(14)) * time.Minute)
		}
	case 10:
		m.process(d, m.draw.IntN(2)).kill()
	case 11:
		d.backup, _ = os.ReadFile(m.process(d, 0).path("book"))
	case 12:
		m.with(func() {
			if m.stranded = nil; !often {
				m.strand("a")
			}
		})
	case 13:
		m.with(func() { m.dateAhead = map[bool]time.Duration{true: 45 * time.Second}[often] })
	case 14:
		m.with(func() { m.anchorDelay = map[bool]time.Duration{true: 600 * time.Millisecond}[often] })
	case 15:
		m.with(func() { m.away = map[bool]string{true: "c"}[often] })
	default:
		if m.mayLose && often {
			m.putBack(d)
		}
	}
}

// putBack replaces a device's book with its backup, or cuts it short.
func (m *model) putBack(d *device) {
	path := m.process(d, 0).path("book")
	d.stop()
	text, err := os.ReadFile(path)
	if err != nil {
		return
	}
	heading := strings.IndexByte(string(text), '\n') + 1
	text = text[:heading+m.draw.IntN(len(text)-heading+1)]
	text = text[:strings.LastIndexByte(string(text), '\n')+1]
	if d.backup != nil && m.draw.IntN(2) == 0 {
		text = d.backup
	}
	must.Pass(m.t, os.WriteFile(path, text, 0o600))
	m.with(func() {
		clear(d.closed)
		for _, s := range m.signed {
			if s.device == d {
				s.lost = !strings.Contains(string(text), fmt.Sprintf("%x", s.signature[:]))
				s.everLost = s.everLost || s.lost
			}
		}
	})
}

// heal ends the faults, and demands that every order is settled soon, and that those still owed can be paid.
func (m *model) heal() {
	m.with(func() { m.calm, m.toyFaults = true, toyFaults{ahead: m.ahead} })
	// A payment behind a nonce that its own book never had waits until it expires.
	soon := time.Minute
	if m.mayLose {
		soon += 2 * DefaultExpiry
	}
	for _, d := range m.devices {
		d.stop()
	}
	for _, d := range m.devices {
		p := m.process(d, 0, "a", "b", "archive")
		ctx, cancel := m.afterGap(p, soon)
		_, err := p.Resume(ctx, Final)
		cancel()
		must.Pass(m.t, err)
		for _, e := range must.Get(p.Pending(m.t.Context())) {
			if e.State == Sent || e.State == Cancelling {
				m.t.Errorf("%+v is still open", e)
			}
		}
	}
	time.Sleep(5 * time.Second)
	m.with(m.check)
	d := m.devices[0]
	p := d.processes[0]
	payroll, amounts := m.payroll()
	payroll.IfHeld, payroll.HeldSince = Skip, 1 // the chain has seen no other payroll
	m.start(d, p, 2*soon, amounts, true, func(ctx context.Context) []Outcome {
		m.readList(ctx, d, p, payroll)
		m.with(func() { payroll.Accept = d.token })
		outcomes, err := p.PayMany(ctx, payroll, Final)
		if err != nil || slices.ContainsFunc(outcomes, func(o PayrollOutcome) bool { return !o.State.Closed() }) {
			m.t.Errorf("the payroll ends with %v: %+v", err, outcomes)
		}
		return rows(outcomes, err)
	})
	for amount := uint64(payrollRows + 1); amount <= modelOrders; amount++ {
		order := m.order(amount)
		order.IfHeld = Skip
		m.start(d, p, 2*soon, []uint64{amount}, true, func(ctx context.Context) []Outcome {
			outcome, err := p.Pay(ctx, order, Final)
			if !outcome.State.Closed() {
				m.t.Errorf("order %d ends %s, with %v", amount, outcome.State, err)
			}
			return one(outcome, err)
		})
	}
	d.calls.Wait()
	m.with(m.check)
}

// afterGap starts a timeout once no cancelled payment that the chain has revoked would pay if a lower nonce were used.
func (m *model) afterGap(p *process, limit time.Duration) (context.Context, context.CancelFunc) {
	pending := must.Get(p.Pending(m.t.Context()))
	mustStay := func() (stays bool) {
		m.with(func() {
			for _, e := range pending {
				if e.State == Cancelling && e.Payment.Nonce > m.head().account.Nonce && !m.entered[e.Payment.ID(m.ID)].IsZero() {
					stays = stays || m.now().Before(time.Unix(int64(e.Payment.Expiry()), 0))
				}
			}
		})
		return stays
	}
	ctx, cancel := context.WithCancel(m.t.Context())
	go func() {
		defer cancel()
		for ctx.Err() == nil && mustStay() {
			time.Sleep(time.Second)
		}
		select {
		case <-ctx.Done():
		case <-time.After(limit):
		}
	}()
	return ctx, cancel
}

func (m *model) check() {
	for id, p := range m.posted {
		if s := m.signed[id]; p.To != m.payer.Public() && !slices.Contains(s.asked, p.Amount) {
			m.t.Errorf("order %d was signed while only %v were asked for", p.Amount, s.asked)
		}
		if status, _, _ := m.fate(p); m.said[id] != "" && m.said[id] != status {
			m.t.Errorf("a payment of order %d was called %s, and is %s", p.Amount, m.said[id], status)
		}
	}
	for amount := uint64(1); amount <= modelOrders; amount++ {
		paid := m.paidTo(terms{to: m.payee, amount: amount})
		if len(paid) > 0 && !m.mayPay[amount] {
			m.t.Errorf("order %d was paid unasked", amount)
		}
		for i := range paid {
			id := paid[i].ID(m.ID)
			if s := m.signed[id]; s.device.closed[amount] == Cancelled && !m.mayLose {
				m.t.Errorf("order %d was cancelled, and paid", amount)
			}
			for _, other := range paid[:i] {
				if !m.couldNotSee(id, other.ID(m.ID)) {
					m.t.Errorf("order %d was paid twice, with nonces %d and %d", amount, other.Nonce, paid[i].Nonce)
				}
			}
		}
	}
}

// couldNotSee is the risk that remains: the book that signed the second of two payments lacked the first, which no node had.
func (m *model) couldNotSee(id, other chain.Hash) bool {
	if m.signed[id].number < m.signed[other].number {
		id, other = other, id
	}
	s, o := m.signed[id], m.signed[other]
	return (s.device != o.device || o.everLost) && !m.entered[other].Before(s.since) && !s.waiting[other]
}

func TestModel(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for seed := range uint64(*modelSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := &model{
					toyChain: newToyChain(t, seed, 1<<40), t: t, draw: rand.New(rand.NewPCG(seed, 2)), payee: keys.TestWallet("toy", 1).Public(),
					mayLose: seed%2 == 1, signed: map[chain.Hash]*signing{}, mayPay: map[uint64]bool{}, said: map[chain.Hash]chain.Status{},
				}
				m.with(func() { m.ahead = []time.Duration{0, 25 * time.Minute, -70 * time.Minute}[seed%3] })
				for range 1 + seed%4/3 {
					m.devices = append(m.devices, &device{
						dir: t.TempDir(), running: map[*call]bool{}, closed: map[uint64]State{}, lists: map[string][]Pair{}, accepted: map[string]bool{},
					})
				}
				for range modelSteps {
					m.call()
					m.fault()
					time.Sleep(time.Duration(m.draw.IntN(3)*m.draw.IntN(2000)) * time.Millisecond)
				}
				m.heal()
			})
		})
	}
}
