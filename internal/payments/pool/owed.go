package pool

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// expiredKept lets a voter know an owed payment that a proposer with a slower clock has included.
const expiredKept = 10 * time.Second

// sendersKept bounds a line's memory, for each payment that is still owed.
const sendersKept = 4

// restEach is how long a line with nothing ready stands, for each of its payments. That is some eight times what lining one up takes.
const restEach = 40 * time.Microsecond

// restsFrom is how many payments it takes for that to be worth a delay.
const restsFrom = 1 << 15

// An Orphan is the checked payments of a batch that a reset has discarded, or those of them that are not settled.
type Orphan struct {
	ID chain.Hash
	// Fork is the abandoned one that certified it.
	Fork chain.Fork
	Seq  uint64
	ledger.Lot
	Failed Failures
}

// Failures are the payments that had failed in their orphan.
type Failures map[chain.Signature]bool

func (f Failures) among(payments []chain.Payment) Failures {
	if len(f) == 0 {
		return nil
	}
	kept := Failures{}
	for i := range payments {
		if f[payments[i].Signature] {
			kept[payments[i].Signature] = true
		}
	}
	return kept
}

// owed is the fallback's payments, in their old order.
type owed struct {
	orphans []owedOrphan
	count   int
	// line has those that could enter a batch, as of the last FollowHead. It is nil while there are no orphans.
	line *owedLine
	// leading is the last batch that was found to be the first owed payments, just as they stand.
	leading chain.BatchHeader
	shelved shelved
	// solvent has the payers that may spend more than they had, on an order that had failed or on an opening fee.
	solvent map[chain.Key]bool
	// freed are the nonce payments and conversions that had failed, and are no longer withheld for that.
	freed Failures
	// paidElsewhere had failed on one fork and paid on another. Only the copy that had paid is lined up.
	paidElsewhere Failures
	// readAt is when an orphan last came.
	readAt chain.Time
	// These are read without a lock.
	closed   atomic.Int64
	allRead  atomic.Bool
	mayYield atomic.Bool
	listed   atomic.Pointer[listedOrphans]
}

type owedOrphan struct {
	Orphan
	extension
}

// An extension is the payments that an orphan has added to a line.
type extension struct {
	ready int
	// reordered says that some of them came earlier, and had waited for it, and withholds that others could enter and must not.
	reordered, withholds bool
}

type listedOrphans struct {
	byID map[chain.Hash]ledger.Lot
	next []Orphan
}

func (o *owed) payments(yield func(*chain.Payment) bool) {
	for _, orphan := range o.orphans {
		for i := range orphan.Payments {
			if !yield(&orphan.Payments[i]) {
				return
			}
		}
	}
}

// Reinclude takes orphans in their old order, and returns how many of their payments are still owed.
// Owed payments are selected before all others and so win their nonce. They are never
// forwarded, since every node reads the same ones. They count against no limit: the caller reads more as Owed falls.
func (p *Pool) Reinclude(now chain.Time, orphans ...Orphan) (open int) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	before, anyBlocked := p.owed.count, p.OwedBlocked() > 0
	p.owed.solvent, p.owed.readAt = map[chain.Key]bool{}, now
	for _, orphan := range orphans {
		p.owe(now, orphan)
	}
	open = p.owed.count - before
	// One that comes late, from a hole or the shelf, may have the money that a blocked payment needs.
	if bySeq := func(a, b owedOrphan) int { return cmp.Compare(a.Seq, b.Seq) }; p.owed.notePaidElsewhere() || (anyBlocked && !slices.IsSortedFunc(p.owed.orphans, bySeq)) {
		slices.SortStableFunc(p.owed.orphans, bySeq)
		p.lineUpAgain(now)
	}
	p.listOwed(now)
	dropsNotes := false
	for _, orphan := range orphans {
		dropsNotes = p.owed.shelved.readAgain(orphan.ID) || dropsNotes
	}
	if dropsNotes { // or a voter would go on withholding what a proposer now selects
		p.lineUpAgain(now)
		p.listOwed(now)
	}
	return open
}

func (p *Pool) lineUpAgain(now chain.Time) {
	before := p.owed.count
	p.oweAfresh(now, p.owed.orphans)
	p.owed.closed.Add(int64(before - p.owed.count))
}

// notePaidElsewhere reports any change.
func (o *owed) notePaidElsewhere() bool {
	before, failed := o.paidElsewhere, Failures{}
	o.paidElsewhere = Failures{}
	if slices.ContainsFunc(o.orphans, func(orphan owedOrphan) bool { return orphan.Fork != o.orphans[0].Fork }) {
		for _, orphan := range o.orphans {
			maps.Copy(failed, orphan.Failed)
		}
	}
	for _, orphan := range o.orphans {
		for signature := range failed.among(orphan.Payments) {
			if !orphan.Failed[signature] {
				o.paidElsewhere[signature] = true
			}
		}
	}
	return !maps.Equal(before, o.paidElsewhere)
}

// NoteAllRead says whether the fallback has fed all the orphans that it can get.
func (p *Pool) NoteAllRead(all bool) { p.owed.allRead.Store(all) }

// OwedClosed counts the fallback's payments that FollowHead has found included, replaced or expired.
func (p *Pool) OwedClosed() int { return int(p.owed.closed.Load()) }

// Owed returns how many of the fallback's payments could enter a batch, as of the last Reinclude or FollowHead.
func (p *Pool) Owed() int { return int(p.owedReady.Load()) }

// OwedBlocked returns how many others there are, which wait for an earlier nonce or for their sender's account.
func (p *Pool) OwedBlocked() int { return int(p.owedBlocked.Load()) }

// OwedOf returns the payments of an orphan that are not settled, if it has been read and has any.
func (p *Pool) OwedOf(orphan chain.Hash) (ledger.Lot, bool) {
	listed := p.owed.listed.Load()
	if listed == nil {
		return ledger.Lot{}, false
	}
	lot, found := listed.byID[orphan]
	return lot, found
}

// NextOrphans returns those that give the first owed payments when they are executed just as they stand.
func (p *Pool) NextOrphans() []Orphan {
	if listed := p.owed.listed.Load(); listed != nil {
		return listed.next
	}
	return nil
}

func (p *Pool) isOwed(payment *chain.Payment) bool {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	for owed := range p.owed.payments {
		if sameID(*owed, payment) {
			return true
		}
	}
	return false
}

// sameID leaves the signatures out, as a payment's ID does.
func sameID(a chain.Payment, b *chain.Payment) bool {
	a.Signature = b.Signature
	return a == *b
}

func (p *Pool) pruneOwed(now chain.Time) {
	p.owedMu.Lock()
	defer p.owedMu.Unlock()
	p.owed.shelved.forget(now, p.owed.count > 0)
	if len(p.early) == 0 && (p.owed.count == 0 || p.owed.rests(now) || p.restsOn(now)) {
		return
	}
	p.settleEarly(now)
	before := p.owed.count
	if !p.owed.passLeading(p.headRef()) {
		p.oweAfresh(now, p.owed.orphans)
	}
	if p.owed.line != nil && p.owed.allRead.Load() && p.owed.line.addSolvent(p.owed.solvent) {
		p.oweAfresh(now, p.owed.orphans)
	}
	if p.freeFailures(now) {
		p.oweAfresh(now, p.owed.orphans)
	}
	p.owed.closed.Add(int64(before - p.owed.count))
	p.listOwed(now)
}

// rests reports that many payments were all found blocked a short while ago. They can last an hour, and must not slow every block.
func (o *owed) rests(now chain.Time) bool {
	return o.count >= restsFrom && len(o.line.picked) == 0 && now.Sub(o.line.began) < time.Duration(o.count)*restEach
}

// restsOn begins another rest, if many payments wait only for nonces, and none of those has come. That is far cheaper to find out.
func (p *Pool) restsOn(now chain.Time) bool {
	o, line := &p.owed, p.owed.line
	if o.count < restsFrom || len(line.picked)+len(line.withheld) > 0 || o.shelved.any() {
		return false
	}
	for _, orphan := range o.orphans {
		for i, its := range p.prospects(orphan.Lot) {
			payment := &orphan.Payments[i]
			isNext := slotOf(payment).nonce <= its.Nonce || (isMovable(payment) && its.TakesOrders())
			if its.settles(p.BatchTime(now), payment) || (isNext && its.Nonce != ledger.NoAccount) {
				return false
			}
		}
	}
	line.began = now
	return true
}

func (p *Pool) headRef() chain.BatchRef {
	_, _, at := p.head.Head(chain.Key{})
	return at
}

func (p *Pool) oweAfresh(now chain.Time, orphans []owedOrphan) {
	p.owed.orphans, p.owed.count, p.owed.line, p.owed.leading = nil, 0, nil, chain.BatchHeader{}
	for _, orphan := range orphans {
		p.owe(now, orphan.Orphan)
	}
}

// passLeading drops the first orphans if the head's batch was just those, since the line then holds for the rest.
func (o *owed) passLeading(head chain.BatchRef) bool {
	line, taken := o.line, int(o.leading.Count)
	if taken == 0 || o.leading.Ref() != head || o.leading.ParentRef() != line.head {
		return false
	}
	if line.purses.noted+len(line.withheld)+len(o.freed) > 0 || line.accounts.Len() > sendersKept*(o.count-taken) {
		return false // an opening may have failed, or the line is mostly of senders that have left it
	}
	rest, left := o.orphans, taken
	for ; left > 0 && rest[0].ready == rest[0].Len(); rest = rest[1:] {
		left -= rest[0].Len()
	}
	if left != 0 {
		return false
	}
	o.orphans, o.count, o.leading = slices.Clone(rest), o.count-taken, chain.BatchHeader{}
	line.picked, line.head = slices.Delete(line.picked, 0, taken), head
	return true
}

// owe adds what is not settled of an orphan.
func (p *Pool) owe(now chain.Time, orphan Orphan) {
	o, prospects := &p.owed, p.prospects(orphan.Lot)
	for i := range prospects {
		prospects[i].closed = prospects[i].settles(now.Add(-expiredKept), &orphan.Payments[i])
	}
	if closed := func(its prospect) bool { return its.closed }; slices.ContainsFunc(prospects, closed) {
		orphan.Lot = orphan.Only(func(i int) bool { return !prospects[i].closed })
		prospects, orphan.Failed = slices.DeleteFunc(prospects, closed), orphan.Failed.among(orphan.Payments)
	}
	if orphan.Len() == 0 {
		return
	}
	if o.line == nil {
		o.line = p.newOwedLine(now, math.MaxInt)
		o.line.head, o.line.began = p.headRef(), now
	}
	o.line.at = now
	added := o.line.extend(&orphan, prospects)
	o.orphans, o.count = append(o.orphans, owedOrphan{orphan, added}), o.count+orphan.Len()
}

// listOwed publishes what is read without a lock.
func (p *Pool) listOwed(now chain.Time) {
	listed, ready, reordered := &listedOrphans{byID: make(map[chain.Hash]ledger.Lot, len(p.owed.orphans))}, 0, p.owed.replays()
	for _, orphan := range p.owed.orphans {
		listed.byID[orphan.ID], ready, reordered = orphan.Lot, ready+orphan.ready, reordered || orphan.reordered || (orphan.withholds && orphan.ready > 0)
		if orphan.ready > 0 && !reordered {
			listed.next = append(listed.next, orphan.Orphan)
		}
	}
	p.owed.listed.Store(listed)
	p.owedReady.Store(int64(ready))
	p.owedBlocked.Store(int64(p.owed.count - ready))
	p.reserve(now)
}
