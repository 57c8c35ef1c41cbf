package anchor

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

// A ledgerQueue holds the enactments that change the ledger's rules, in the sequence in which they begin. Dates never fall in it.
type ledgerQueue []*Enactment

// placeOf returns -1 for a change that is not in the queue.
func (q ledgerQueue) placeOf(number uint64) int {
	return slices.IndexFunc(q, func(e *Enactment) bool { return e.Number == number })
}

// lastOf returns the number of the one among some changes that begins last, or 0 if none is in the queue.
func (q ledgerQueue) lastOf(changes []Enactment) (number uint64) {
	for _, e := range changes {
		if q.placeOf(e.Number) > q.placeOf(number) {
			number = e.Number
		}
	}
	return number
}

func (b rulebook) changesLedger(g *chain.Genesis, i int) bool {
	return b.Enacted[i].Restates || b.Enacted[i].Rules.LedgerRules != b.rules(g, i).LedgerRules
}

func (b rulebook) ofLedger(g *chain.Genesis) (queue ledgerQueue) {
	for i := range b.Enacted {
		if b.changesLedger(g, i) {
			queue, _ = queue.with(&b.Enacted[i])
		}
	}
	return queue
}

func (q ledgerQueue) with(e *Enactment) (_ ledgerQueue, place int) {
	place = len(q) - int(min(e.Overtakes, uint64(len(q))))
	return slices.Insert(q, place, e), place
}

// ledgerRulesAfter gives each rule the value of the newest of some changes that sets it.
func (b rulebook) ledgerRulesAfter(g *chain.Genesis, changes ledgerQueue) chain.LedgerRules {
	all := chain.Settings{}
	for _, e := range slices.SortedFunc(slices.Values(changes), func(x, y *Enactment) int { return cmp.Compare(x.Number, y.Number) }) {
		maps.Copy(all, e.Set)
	}
	rules, _ := b.rules(g, 0).Overlay(all) // readers have refused rules that they don't know
	return rules.LedgerRules
}

// seat has the next enactment overtake the ledger's changes that have later dates, or else wait for the last of them.
func (b rulebook) seat(g *chain.Genesis, next *Enactment) {
	queue := b.ofLedger(g)
	place := slices.IndexFunc(queue, func(e *Enactment) bool { return e.Date > next.Date })
	differs := next.Rules.LedgerRules != b.rules(g, len(b.Enacted)).LedgerRules
	isOn := release.Protocol(b.inForceWith(g).Protocol) >= release.Overtaking
	next.Restates = isOn && !differs && slices.ContainsFunc(slices.Collect(maps.Keys(next.Set)), chain.IsLedgerRule)
	switch {
	case place < 0 || (!differs && !next.Restates):
	case isOn && b.mayOvertake(g, next, queue, place):
		next.Overtakes = uint64(len(queue) - place)
	default:
		next.Asked, next.Date = next.Date, queue[len(queue)-1].Date
	}
}

func (b rulebook) mayOvertake(g *chain.Genesis, next *Enactment, queue ledgerQueue, place int) bool {
	if queue[place].Begun > 0 {
		return false
	}
	queue = slices.Insert(slices.Clone(queue), place, next)
	for i := place; i < len(queue); i++ {
		if b.ledgerRulesAfter(g, queue[:i+1]).Check() != nil {
			return false
		}
	}
	return true
}

// A ledgerStep is a change that a batch could make, once its enactment has begun.
type ledgerStep struct {
	chain.LedgerChange
	of *Enactment
	// passedOver says that it was overtaken, or holds a value which was overruled before it began.
	passedOver bool
}

// ledgerSteps only ever grows with the log, since batches are checked against it. The ledger takes only rising numbers,
// so an enactment that is overtaken gets a second step, after that of the one which overtook it.
// So many of the first enactments count as repairs of nothing.
func (b Rulebook) ledgerSteps(ignored uint64) (steps []ledgerStep) {
	var queue ledgerQueue
	var number uint64
	newest := map[*Enactment]int{}
	for i := range b.book.Enacted {
		if !b.book.changesLedger(b.genesis, i) {
			continue
		}
		var place int
		e := &b.book.Enacted[i]
		for queue, place = queue.with(e); place < len(queue); place++ {
			rules := e.Rules.LedgerRules
			if place+1 < len(queue) {
				rules = b.book.ledgerRulesAfter(b.genesis, queue[:place+1])
			}
			number, newest[queue[place]] = max(number+1, e.Number), len(steps)
			steps = append(steps, ledgerStep{chain.LedgerChange{Number: number, Date: queue[place].Date, Rules: rules}, queue[place], true})
		}
	}
	mendedAt := -1
	for place, e := range queue {
		repair := e.MendedBy
		if e.Begun == 0 {
			repair = queue.lastOf(slices.DeleteFunc(b.RepairsOf(e, b.time), func(r Enactment) bool { return r.Number <= ignored }))
		}
		if repair > ignored {
			mendedAt = max(mendedAt, queue.placeOf(repair))
		}
		steps[newest[e]].passedOver = place < mendedAt
	}
	return steps
}

// LedgerChanges returns all that the enactments let a batch make, and counts those up to the last that has begun.
// A fresh batch may make only one that has begun. Older batches are checked against them all, since a restore may
// lose the entry that began a change, but then never the enactment.
func (b Rulebook) LedgerChanges() (enacted []chain.LedgerChange, begun int) {
	for i, step := range b.ledgerSteps(0) {
		enacted = append(enacted, step.LedgerChange)
		// A change that was mended in time begins together with its repair, so that no payment comes between them.
		if step.of.Begun > 0 && !step.passedOver {
			begun = i + 1
		}
	}
	return enacted, begun
}

// PassedOver returns those of the LedgerChanges that no fresh batch may make.
func (b Rulebook) PassedOver() (changes []chain.LedgerChange) {
	for _, step := range b.ledgerSteps(0) {
		if step.passedOver {
			changes = append(changes, step.LedgerChange)
		}
	}
	return changes
}

// ChangesForWallets returns those of the LedgerChanges that may apply. Wallets want two nodes to give the same list,
// so it heeds no repair that the release before may have read or summarized.
func (b Rulebook) ChangesForWallets() (changes []chain.LedgerChange) {
	for _, step := range b.ledgerSteps(b.book.enactedBeforeOvertaking()) {
		if !step.passedOver {
			changes = append(changes, step.LedgerChange)
		}
	}
	return changes
}

// enactedBeforeOvertaking counts the changes that were enacted before that protocol was on.
func (b rulebook) enactedBeforeOvertaking() (count uint64) {
	if release.Protocol(b.FirstProtocol) >= release.Overtaking {
		return 0
	}
	switchedAt := uint64(math.MaxUint64)
	for _, e := range b.Enacted {
		if e.Index > switchedAt {
			break
		}
		if count++; e.Begun > 0 && e.Set["protocol"] != "" && release.Protocol(e.Rules.Protocol) >= release.Overtaking {
			switchedAt = min(switchedAt, e.Begun)
		}
	}
	return count
}

// boundAsked completes a summary from before protocol 7, which keeps neither Asked nor the time of an enactment that
// was put off. It takes the earliest time possible, so that a repair which came in time is never missed.
func (b rulebook) boundAsked(g *chain.Genesis) {
	var enactedAt, lastOfLedger chain.Time
	for i := range b.enactedBeforeOvertaking() {
		e, ofLedger := &b.Enacted[i], b.changesLedger(g, int(i))
		if earliest := enactedAt.Add(e.Notice()); ofLedger && e.Date == lastOfLedger && e.Asked == 0 && earliest < e.Date {
			e.Asked = earliest
		}
		if enactedAt = cmp.Or(e.Asked, e.Date).Add(-e.Notice()); ofLedger {
			lastOfLedger = e.Date
		}
	}
}

// DatePutOff replaces what boundAsked may have guessed, in this log and in the summaries that it makes from now on.
// entryAt reads the whole log. A guess stays if its entry can't be read.
func (l *Log) DatePutOff(entryAt func(index uint64) (Entry, bool)) {
	// The two lists begin alike, and a frozen log may share either.
	now, summarized := slices.Clone(l.book.Enacted), slices.Clone(l.firstRoster.Enacted)
	for i := range min(l.book.enactedBeforeOvertaking(), uint64(len(summarized))) {
		e := &summarized[i]
		if e.Asked == 0 {
			continue
		}
		if entry, found := entryAt(e.Index); found {
			e.Asked = entry.Time.Add(e.Notice())
			if e.Asked == e.Date {
				e.Asked = 0
			}
			now[i].Asked = e.Asked
		}
	}
	l.book.Enacted, l.firstRoster.Enacted = now, summarized
}
