package txmodel

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
)

// start is a little before the end of a limit's period.
const start = 1_800_000_000 + tx.MinPeriod - 9*tick

// broken is the panic for a promise that a story breaks.
type broken string

func check(holds bool, promise string) {
	if !holds {
		panic(broken(promise))
	}
}

type world struct {
	*line
	rand *rand.Rand
	// weak names a rule that the wallets leave out, if any.
	weak  string
	now   uint64
	final int
	// calm ends the faults.
	calm bool
	sent []*message
	book map[*item]bool

	// These are what devices have told their users. barred has how many credits there were when a key's end was final.
	paid, cancelled map[[2]string]row
	barred          map[signer]int
	excluded        []exclusion

	seen map[string]int
	log  []string
}

func newWorld(seed uint64, weak string, seen map[string]int) *world {
	return &world{
		line: newLine(4+seed%5*8, []int{2, 3, 6}[seed%3], start), rand: rand.New(rand.NewPCG(seed, 0)), weak: weak, now: start,
		book: map[*item]bool{}, paid: map[[2]string]row{}, cancelled: map[[2]string]row{}, barred: map[signer]int{}, seen: seen,
	}
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

// in returns the time so many ticks after the start.
func in(ticks int) uint64 { return start + uint64(ticks)*tick }

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

func (w *world) view(committed bool) *view {
	switch {
	case committed:
		return w.head()
	case w.calm || w.chance(0.8):
		return w.views[w.final]
	}
	return w.views[max(0, w.final-w.rand.IntN(4))]
}

func (m *message) expiry() uint64 {
	if m.signed != nil {
		return m.signed.Expiry()
	}
	return m.payment.Expiry()
}

func (w *world) send(m *message) {
	same := func(other *message) bool {
		if m.signed != nil {
			return other.signed != nil && other.signed.ID() == m.signed.ID()
		}
		return other.payment != nil && *other.payment == *m.payment
	}
	if at := slices.IndexFunc(w.sent, same); at >= 0 {
		w.sent[at].saw = max(w.sent[at].saw, m.saw)
	} else {
		w.sent = append(w.sent, m)
	}
}

func (w *world) enter(m *message) (refusal string) {
	batch, refusal := w.build(m, w.now)
	if refusal != "" {
		return refusal
	}
	before := w.head()
	w.extend(m, batch)
	if m.id != "" {
		w.log = append(w.log, fmt.Sprintf("%d: %q of %d enters, plain %t, paying %v, by %v", w.now-start, m.id, m.date%start, m.payment != nil, m.row, m.signer))
		w.inspectID(m, before)
	}
	if m.signed != nil {
		w.inspectStep(m, before)
	}
	w.inspect()
	return ""
}

func (w *world) pass(seconds uint64) {
	w.now += seconds
	w.sent = slices.DeleteFunc(w.sent, func(m *message) bool { return m.expiry() < w.now })
	w.enter(&message{})
}

func (w *world) letAllExpire() {
	for len(w.sent) > 0 {
		w.pass(tick)
	}
}

func (w *world) reset() {
	orphans := w.revert(w.final)
	w.now += tick * w.rand.Uint64N(3)
	w.log = append(w.log, fmt.Sprintf("%d: a reset revokes %d", w.now-start, len(orphans)))
	whole := w.chance(0.5)
	for _, m := range orphans {
		if !whole && w.chance(0.5) {
			continue
		}
		refusal := w.enter(m)
		excused := refusal == "" || m.expiry() < w.now || refusal == string(tx.RefusedTooOld) || refusal == ledger.TooOld.String()
		check(!whole || excused, "a whole replay lost a transaction: "+refusal)
		if whole = whole && refusal == ""; refusal == "" && m.signed != nil {
			w.seen["replayed"]++
		}
	}
}

// A job is one call of a wallet. Its device may crash, and others may act, whenever it calls wait.
type job func(wait func())

type crash struct{}

func (j job) steps(yield func(struct{}) bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != (crash{}) {
			panic(cause)
		}
	}()
	j(func() {
		if !yield(struct{}{}) {
			panic(crash{})
		}
	})
}

type device struct {
	next func() (struct{}, bool)
	stop func()
}

func (d *device) begin(j job) {
	d.stop()
	d.next, d.stop = iter.Pull(j.steps)
}

func (d *device) goesOn() bool {
	_, more := d.next()
	return more
}

func (w *world) run(jobs []job, steps int) {
	var devices [4]device
	for i := range devices {
		devices[i].next, devices[i].stop = iter.Pull(job(func(func()) {}).steps)
		defer func() { devices[i].stop() }()
	}
	for range steps {
		switch x, d := w.rand.Float64(), &devices[w.rand.IntN(len(devices))]; {
		case x < 0.5:
			if x < 0.03 || !d.goesOn() {
				d.begin(pick(w, jobs...))
			}
		case x < 0.76:
			if len(w.sent) > 0 {
				w.enter(pick(w, w.sent...))
			}
		case x < 0.828:
			w.pass(tick)
		case x < 0.83:
			w.pass(day - tick*w.rand.Uint64N(6))
		case x < 0.94:
			w.final = pick(w, len(w.views)-1, w.final+w.rand.IntN(len(w.views)-w.final))
		case x < 0.97:
			w.reset()
		case x < 0.98:
			w.enter(&message{gift: 6})
		default:
			clear(w.book)
		}
	}
}

// finish checks that a call ends, once the faults have ended and there is money.
func (w *world) finish(j job) {
	w.calm = true
	w.enter(&message{gift: 100})
	w.final = len(w.views) - 1
	rounds := 0
	j(func() {
		rounds++
		check(rounds < 100, "a call never ends")
		for _, m := range slices.Clone(w.sent) {
			w.enter(m)
		}
		w.pass(tick)
		w.final = len(w.views) - 1
	})
}

func (w *world) tell(ended string, o order, v *view) {
	w.log = append(w.log, fmt.Sprintf("a device says that %q of %d is: %s", o.id, o.date()%start, ended))
	w.seen[ended]++
	for _, r := range o.rows {
		hasPaid := slices.ContainsFunc(v.credits, func(c credit) bool { return c.id == o.id && c.debt == r.debt })
		if ended == "paid" {
			w.paid[[2]string{o.id, r.debt + r.to}] = r
		} else if ended == "cancelled" && !hasPaid {
			w.cancelled[[2]string{o.id, r.debt}] = r
		}
	}
	w.inspect()
}

func keyOf(id string, date uint64) chain.OrderKey {
	return chain.SingleOrderKey(payer, tx.HashID(id), date)
}
