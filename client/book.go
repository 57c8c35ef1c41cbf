package client

import (
	"cmp"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// keylessKept is for how many more orders one with a made-up key is remembered, if it paid nothing.
// One that paid is kept for good, since a payroll may list the same debt.
const keylessKept = 10_000

// A book is a wallet's open orders, and a cache of anchored facts. It knows no clock and no network.
type book struct {
	payer   chain.Key
	chainID chain.Hash

	// orders lacks the rows that are in the annex, so use order or entries for any that may be closed.
	orders map[string]*Entry
	// open has the keys of the orders that are not closed, by what the ledger calls them, and byFormer by the nonce of their Former.
	open     map[chain.OrderKey]string
	byFormer map[uint64]map[string]bool
	payrolls map[string]payrollNote
	register
	former
	notes
	annex
	// damage says why the annex could not be read. Nothing that was worked out without it counts.
	damage error

	// unsaved is what has changed since the last save, or nil. It is saved as one line, and so wholly or not at all.
	unsaved *page
	// outdated counts the entries that saves have replaced.
	outdated int
	// loose counts the rows that belong in the annex, and were saved outside it.
	loose int
}

// notes are a book's small facts. The last that were written hold.
type notes struct {
	// Count is the newest Number of an order.
	Count uint64 `json:"count,omitempty"`
	// Fork is the one that the anchor last required.
	Fork chain.Fork `json:"fork,omitempty"`
	// Dismissed says that the payer has called the key's nonce payments other debts, but for those that an order's salt shows.
	Dismissed bool `json:"dismissed,omitempty"`
	// Released says which state of a released wallet's files the book has read.
	Released string `json:"released,omitempty"`
}

type payrollNote struct {
	Placed uint64 `json:"placed,omitempty"`
	// Source is the Payroll's, or nil if no run has recorded all of its rows.
	Source *string `json:"source,omitempty"`
	// Stop is that of a cancel which is under way.
	Stop *stopNote `json:"stop,omitempty"`
}

type stopNote struct {
	Round int    `json:"round"`
	Since uint64 `json:"since"`
	// Followup says that the cancel already has a stop of its own in an earlier round.
	Followup bool `json:"followup,omitempty"`
}

// A page is a change to a book.
type page struct {
	Orders    []*Entry               `json:"orders,omitempty"`
	Withdrawn []string               `json:"withdrawn,omitempty"`
	Payrolls  map[string]payrollNote `json:"payrolls,omitempty"`
	Records   []record               `json:"records,omitempty"`
	horizon
	Nonces    *uint64    `json:"nonces,omitempty"`
	Compared  uint64     `json:"compared,omitempty"`
	Accounted []uint64   `json:"accounted,omitempty"`
	Strangers []stranger `json:"strangers,omitempty"`
	notes
	annex
}

func newBook(payer chain.Key, chainID chain.Hash) *book {
	b := &book{
		payer: payer, chainID: chainID, orders: map[string]*Entry{}, open: map[chain.OrderKey]string{},
		byFormer: map[uint64]map[string]bool{}, payrolls: map[string]payrollNote{},
		former: former{accounted: map[uint64]bool{}, strangers: map[terms][]stranger{}},
	}
	b.register = newRegister(b.unpack)
	return b
}

// blank returns a book that has only what no page holds.
func (b *book) blank() *book {
	blank := newBook(b.payer, b.chainID)
	blank.paidOn = b.paidOn
	return blank
}

// write makes a change, which is saved when the book is put back.
func (b *book) write(p page) {
	p.notes = b.notes
	b.apply(&p)
	if b.unsaved == nil {
		b.unsaved = &page{Payrolls: map[string]payrollNote{}}
	}
	b.unsaved.join(&p)
}

// put saves an entry, unless it is the book's own. One with no Number gets the next.
func (b *book) put(e *Entry) *Entry {
	if b.orders[e.Key] == e {
		return e
	}
	if e.Number == 0 {
		b.Count++
		e = e.in(e.State)
		e.Number = b.Count
	}
	b.write(page{Orders: []*Entry{e}})
	return e
}

func (b *book) apply(p *page) {
	if len(p.sheets) > 0 { // only a summary has any, and it comes first
		b.annex = p.annex
	}
	for _, t := range p.Tallies {
		b.beyond[t.moment] += t.Count
	}
	for _, key := range p.Withdrawn {
		b.remove(key)
	}
	for _, e := range p.Orders {
		if known := b.orders[e.Key]; known != nil && known.isFiledAs(e) {
			b.orders[e.Key] = e
			b.outdated++
			continue
		}
		b.remove(e.Key)
		b.orders[e.Key] = e
		if !e.State.Closed() {
			b.open[e.order(b.payer).Key()] = e.Key
		} else if e.annexed() {
			b.loose++
		}
		if e.Former != nil {
			if b.byFormer[e.Former.Nonce] == nil {
				b.byFormer[e.Former.Nonce] = map[string]bool{}
			}
			b.byFormer[e.Former.Nonce][e.Key] = true
		}
	}
	maps.Copy(b.payrolls, p.Payrolls)
	for _, r := range p.Records {
		b.add(r)
	}
	b.moveTo(p.horizon)
	b.nonces = cmp.Or(b.nonces, p.Nonces)
	b.account(p.Compared, p.Accounted)
	for _, s := range p.Strangers {
		b.meet(s)
	}
	b.notes = p.notes
}

// isFiledAs reports whether two entries with one key are the same open order, so that one can replace the other with no hashing.
func (e *Entry) isFiledAs(other *Entry) bool {
	return !e.State.Closed() && !other.State.Closed() && e.Former == other.Former &&
		e.Payroll == other.Payroll && e.Placed == other.Placed && e.attempt == other.attempt && e.terms() == other.terms()
}

func (b *book) remove(key string) {
	e := b.orders[key]
	if e == nil {
		return
	}
	delete(b.orders, key)
	b.outdated++
	if !e.State.Closed() {
		delete(b.open, e.order(b.payer).Key())
	}
	if e.Former != nil {
		if delete(b.byFormer[e.Former.Nonce], key); len(b.byFormer[e.Former.Nonce]) == 0 {
			delete(b.byFormer, e.Former.Nonce)
		}
	}
}

// summary returns one page with all that is still worth keeping.
func (b *book) summary() page {
	p := page{Payrolls: b.payrolls, horizon: b.horizon, Nonces: b.nonces, Compared: b.compared, notes: b.notes, annex: b.annex}
	p.Orders = b.entriesAtHand(func(e *Entry) bool {
		return !e.givenUp() || e.Number+keylessKept > b.Count || madeDate(e.Key) == 0
	})
	p.Records = b.atHand()
	p.Accounted = slices.Collect(maps.Keys(b.accounted))
	for _, equals := range b.strangers {
		p.Strangers = append(p.Strangers, equals...)
	}
	return p
}

// entries returns the orders that pass a test, oldest first.
func (b *book) entries(test func(*Entry) bool) []*Entry {
	b.unpack()
	return b.entriesAtHand(test)
}

func (b *book) entriesAtHand(test func(*Entry) bool) (found []*Entry) {
	for _, e := range b.orders {
		if test(e) {
			found = append(found, e)
		}
	}
	slices.SortFunc(found, byNumber)
	return found
}

// openEntries is entries for the orders that are not closed, which are few.
func (b *book) openEntries(test func(*Entry) bool) (found []*Entry) {
	for _, key := range b.open {
		if e := b.orders[key]; test(e) {
			found = append(found, e)
		}
	}
	slices.SortFunc(found, byNumber)
	return found
}

func byNumber(a, b *Entry) int { return cmp.Compare(a.Number, b.Number) }

// order returns the entry with a key, or nil.
func (b *book) order(key string) *Entry {
	if isRow(key) {
		b.unpack()
	}
	return b.orders[key]
}

// latest returns the book's copy of an entry, or else the entry itself.
func (b *book) latest(e *Entry) *Entry { return cmp.Or(b.order(e.Key), e) }

// join adds a later change to a page.
func (p *page) join(later *page) {
	p.Orders, p.Withdrawn = append(p.Orders, later.Orders...), append(p.Withdrawn, later.Withdrawn...)
	p.Records, p.Strangers = append(p.Records, later.Records...), append(p.Strangers, later.Strangers...)
	p.Accounted, p.Compared = append(p.Accounted, later.Accounted...), max(p.Compared, later.Compared)
	p.horizon, p.Nonces, p.notes = cmp.Or(later.horizon, p.horizon), cmp.Or(p.Nonces, later.Nonces), later.notes
	maps.Copy(p.Payrolls, later.Payrolls)
}
