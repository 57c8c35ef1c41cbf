package client

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"harbor.example/kestrel/client/internal/book"
)

// findDuplicates lists the rows that may be the same debt as another of the payroll. Of a row with a reference and
// one with none, that is the one with none, unless it has been sent. A row that needs a new order is doubted anew.
func (p *Preview) findDuplicates() {
	sent := func(e *book.Entry) bool { return e.HasPaid() || e.State.Live() }
	isNew := func(i int) bool { _, found := slices.BinarySearch(p.anew, i); return found }
	// These are by bare terms. A row that shares those with no other is no duplicate.
	sharing := make(map[book.Terms]int32, len(p.entries))
	for i := range p.payroll.Orders {
		sharing[p.payroll.Orders[i].terms().Bare()]++
	}
	if len(sharing) == len(p.entries) {
		return
	}
	referenced, newlyReferenced, sentBare := map[book.Terms]bool{}, map[book.Terms]bool{}, map[book.Terms]bool{}
	for i, e := range p.entries {
		if t := e.Terms(); t == t.Bare() {
			sentBare[t] = sentBare[t] || sent(e)
		} else {
			referenced[t.Bare()], newlyReferenced[t.Bare()] = true, newlyReferenced[t.Bare()] || isNew(i)
		}
	}
	seen := map[book.Terms]bool{}
	for i, e := range p.entries {
		t := e.Terms()
		repeats, anew := seen[t], isNew(i)
		switch {
		case repeats:
		case t == t.Bare():
			repeats, anew = referenced[t] && (!sent(e) || !newlyReferenced[t]), anew || newlyReferenced[t]
		case anew && sentBare[t.Bare()]:
			repeats, sentBare[t.Bare()] = true, false
		}
		if repeats && anew && !e.HasPaid() {
			p.Duplicates = append(p.Duplicates, i)
		}
		if repeats && !e.HasPaid() {
			p.UnpaidDuplicates = append(p.UnpaidDuplicates, i)
		}
		seen[t] = true
	}
}

// findRepeated lists the unpaid rows that are like other orders in the book. A row that a run has recorded is doubted only for later ones.
func (p *Preview) findRepeated(b *book.Book) {
	rows, others, unfinished := make(map[book.Terms]bool, len(p.entries)), map[book.Terms][]*book.Entry{}, map[string]bool{}
	for i := range p.payroll.Orders {
		rows[p.payroll.Orders[i].terms().Bare()] = true
	}
	for _, e := range b.Entries(func(e *book.Entry) bool {
		counts := !p.payroll.has(e) && !e.GivenUp() && !slices.Contains(p.payroll.Besides, e.Key)
		if counts && e.Owed() {
			unfinished[e.Payroll] = true
		}
		return counts && rows[e.Terms().Bare()]
	}) {
		others[e.Terms().Bare()] = append(others[e.Terms().Bare()], e)
	}
	if len(others) == 0 {
		return
	}
	type doubt struct {
		book.Terms
		after uint64
	}
	doubted, named, byHand := map[doubt]bool{}, map[*book.Entry]bool{}, map[*book.Entry]bool{}
	for i, e := range p.entries {
		d := doubt{e.Terms(), e.Number}
		if _, asked := doubted[d]; e.Owed() && !asked {
			doubted[d] = false
			rowFollows := false
			for _, other := range slices.Backward(others[d.Bare()]) {
				if other.Number > e.Number && d.Like(other.Reference) {
					doubted[d], named[other] = true, true
					rowFollows = rowFollows || other.Payroll != ""
					byHand[other] = byHand[other] || !rowFollows
				}
			}
		}
		if e.Owed() && doubted[d] {
			p.Repeated = append(p.Repeated, i)
		}
	}
	for _, e := range b.Entries(func(e *book.Entry) bool { return named[e] }) {
		if e.Payroll == "" || p.RepeatedIn[e.Payroll] == 0 {
			p.RepeatedUnder = append(p.RepeatedUnder, cmp.Or(e.Payroll, e.Key))
		}
		if byHand[e] {
			p.ByHand = append(p.ByHand, e.Key)
		}
		if p.RepeatedIn[e.Payroll]++; e.Payroll != "" && unfinished[e.Payroll] {
			p.unfinished = e.Payroll
		}
	}
}

// findHeld is the comparison of a payroll with its key's nonce payments. A skip takes the first that fits from HeldSince on, and exact ones first.
func (p *Preview) findHeld(b *book.Book) {
	var barred []int
	for i, e := range p.entries {
		if e.Stuck(p.seen) {
			p.stuck++
		} else if (e.Owed() || e.State == Cancelled) && !b.Dismissed && b.Barred(e, p.seen) {
			barred = append(barred, i)
		}
	}
	skips, taken := p.payroll.IfHeld == Skip && p.payroll.HeldSince != 0, map[uint64]bool{}
	p.Unseen = barred != nil && b.LacksSome(p.seen.Account) && (p.payroll.HeldSince == 0 || !b.ShowsBackTo(p.payroll.HeldSince, p.seen.Account))
	for _, exact := range []bool{true, false} {
		for _, i := range barred {
			for _, s := range b.Alike(p.entries[i].Terms()) {
				if s.Unrelated || s.Receipt.Time < p.payroll.HeldSince || (p.payroll.HeldUntil != 0 && s.Receipt.Time >= p.payroll.HeldUntil) {
					continue
				}
				if _, paired := p.adopted[i]; skips && !paired && !taken[s.Payment.Nonce] && (!exact || book.TermsOf(&s.Payment) == p.entries[i].Terms()) {
					p.adopted[i], taken[s.Payment.Nonce] = s, true
				}
				if exact && (len(p.Held) == 0 || p.Held[len(p.Held)-1] != i) {
					p.Held = append(p.Held, i)
				}
				p.HeldFrom, p.HeldUntil = min(cmp.Or(p.HeldFrom, s.Receipt.Time), s.Receipt.Time), max(p.HeldUntil, s.Receipt.Time)
			}
		}
	}
	p.Cancelled = slices.DeleteFunc(p.Cancelled, func(i int) bool { _, paid := p.adopted[i]; return paid })
}

// listSkipped shows what a skip would do. Nothing on the chain says which month a payment was for, so only the payer can tell.
func (p *Preview) listSkipped() {
	var pairs []string
	for _, row := range slices.Sorted(maps.Keys(p.adopted)) {
		s := p.adopted[row]
		p.Skipped, pairs = append(p.Skipped, SkippedRow{row, s.Payment, s.Receipt}), append(pairs, p.entries[row].Key+s.Receipt.ID.String())
	}
	if slices.Sort(pairs); pairs != nil {
		p.Token = fmt.Sprintf("%.6x", sha256.Sum256(fmt.Append(nil, pairs)))
	}
}
