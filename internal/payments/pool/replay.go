package pool

import (
	"cmp"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
)

// mostSpanned is the most payments that yielding may tie into one batch, which every link must carry within a round.
const mostSpanned = 20_000

// replayEffort bounds the payments that repeated passes look at, since a hostile old set can make each pass call for another.
const replayEffort = 1 << 16

func passesOver(payments int) int { return max(2, min(16, replayEffort/max(payments, 1))) }

// A replay works out which of a line's picks must fail again, though they are now covered, for all that had paid to pay.
type replay struct {
	line *owedLine
	// pays and costs go by the pick.
	pays  []bool
	costs []uint64
	// yields has the index of each pick that must not pay, with that of the first one which needs its money.
	// That is the number of picks if only a blocked payment does.
	yields map[int]int
	// givenUp are the senders that keep nothing for their blocked payments.
	givenUp map[chain.Key]bool
}

func (l *owedLine) replay() *replay {
	r := &replay{line: l, pays: make([]bool, len(l.picked)), costs: make([]uint64, len(l.picked))}
	for i, pick := range l.picked {
		r.pays[i] = !l.failed[pick]
	}
	r.pass(nil)
	r.revive()
	return r
}

// revive repeats its pass, since what a payment brings its payee may let one of the payee's pay too.
func (r *replay) revive() {
	for range passesOver(len(r.line.picked)) {
		if !r.pass(r.needs()) {
			break
		}
	}
}

// giveUpBlocked settles the picks that no other could excuse, so that they still spare the picks.
func (r *replay) giveUpBlocked() {
	r.givenUp = map[chain.Key]bool{}
	for i, until := range r.yields {
		if until == len(r.line.picked) {
			r.givenUp[r.line.picked[i].From] = true
		}
	}
	if len(r.givenUp) > 0 {
		r.revive()
	}
}

// needs returns what the sender of each pick that does not pay must have left after it. That must do
// both for the picks alone, and for the old sequence with the blocked payments in their places.
func (r *replay) needs() map[int]uint64 {
	l, awaited, needs := r.line, r.line.awaited(), map[int]uint64{}
	feeAccount, indexes := l.purses.rules.FeeAccount, make(map[*chain.Payment]int, len(l.picked))
	later := reserves{}
	for i, pick := range slices.Backward(l.picked) {
		indexes[pick] = i
		switch {
		case r.pays[i]:
			later.precede(pick, r.costs[i], feeAccount)
		case !r.givenUp[pick.From] && l.pool.owed.shelved.hasBefore(stuckOf, pick.From, math.MaxUint64, l.at):
			needs[i] = math.MaxUint64
		default:
			needs[i] = later[pick.From]
		}
	}
	clear(later)
	for _, payment := range slices.Backward(slices.Collect(l.pool.owed.payments)) {
		if i, picked := indexes[payment]; picked && r.pays[i] {
			later.precede(payment, r.costs[i], feeAccount)
		} else if picked && !r.givenUp[payment.From] {
			needs[i] = max(needs[i], later[payment.From])
		} else if awaited[payment] {
			later.precede(payment, l.purses.costOf(payment), feeAccount)
		}
	}
	return needs
}

// awaited returns the blocked payments that had paid. It leaves out those beyond
// a gap in the nonces of a pick's sender, which nobody can close until the pick has entered.
func (l *owedLine) awaited() map[*chain.Payment]bool {
	payments, passed, gapped := map[*chain.Payment]bool{}, map[chain.Key]uint64{}, map[chain.Key]bool{}
	for _, payment := range l.blocked {
		from := payment.From
		if gapped[from] || !l.awaits(payment) {
			continue
		}
		if lined := l.accounts.Get(from); lined != nil && !isMovable(payment) {
			gapped[from] = slotOf(payment).nonce > lined.Nonce+passed[from]
			passed[from]++
		}
		if !gapped[from] && !l.failed[payment] {
			payments[payment] = true
		}
	}
	return payments
}

// pass executes the picks, and lets each pay that leaves its sender's need. It reports whether any more do.
func (r *replay) pass(needs map[int]uint64) (more bool) {
	picks, purses, waiting := r.line.picked, newPurses(r.line.pool.head), map[chain.Key][]int{}
	r.yields = map[int]int{}
	for i, pick := range picks {
		r.costs[i] = purses.costOf(pick)
		if !purses.covers(pick) {
			r.pays[i] = false
			continue
		}
		left, queue := *purses.of(pick.From)-r.costs[i], waiting[pick.From]
		if need, known := needs[i]; !r.pays[i] && (!r.line.failed[pick] || (known && left >= need)) {
			r.pays[i], more = true, true
		}
		if !r.pays[i] {
			queue = queue[:min(len(queue), mostSpanned)] // no batch could hold more
			at, _ := slices.BinarySearchFunc(queue, i, func(a, b int) int { return cmp.Or(cmp.Compare(r.costs[a], r.costs[b]), a-b) })
			r.yields[i], waiting[pick.From] = len(picks), slices.Insert(queue, at, i)
			continue
		}
		for dearest := len(queue) - 1; dearest >= 0 && left < r.costs[queue[dearest]]; dearest-- {
			r.yields[queue[dearest]], waiting[pick.From] = i, queue[:dearest]
		}
		purses.pay(pick)
	}
	return more
}

func (r *replay) span() int { return min(mostSpanned, r.line.purses.rules.MaxBatch) }

// undecided returns the picks whose money only a blocked payment needs, if one batch might yet hold both.
func (r *replay) undecided() (picks []*chain.Payment) {
	for i, until := range r.yields {
		if until == len(r.line.picked) && until-i < r.span() {
			picks = append(picks, r.line.picked[i])
		}
	}
	return picks
}

// cut returns how many picks make a batch of about some size, and which of them yield. It parts none from the pick that needs its money.
func (r *replay) cut(size int) (count int, yields Failures) {
	r.giveUpBlocked()
	picks, reach := r.line.picked, 0
	most := min(len(picks), max(size, r.span()))
	for i := 0; i < most && count < size; i++ {
		if until := r.yields[i]; until < len(picks) && until-i < r.span() {
			reach = max(reach, until)
		}
		if reach <= i {
			count = i + 1
		}
	}
	if count == 0 {
		count = most
	}
	yields = Failures{}
	for i, until := range r.yields {
		if until < count && until-i < r.span() {
			yields[picks[i].Signature] = true
		}
	}
	return count, yields
}

// reserves are what each account must hold for some payments to pay in their sequence.
type reserves map[chain.Key]uint64

// precede puts a payment before all those so far.
func (r reserves) precede(payment *chain.Payment, cost uint64, feeAccount chain.Key) {
	r.bring(payment.To, payment.Amount)
	r.bring(feeAccount, cost-payment.Amount)
	r[payment.From] = cappedSum(r[payment.From], cost)
}

func (r reserves) bring(address chain.Key, amount uint64) {
	if need := r[address]; need > 0 {
		r[address] = need - min(need, amount)
	}
}
