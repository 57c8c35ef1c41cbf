// Package book is a wallet's memory: its orders, the anchored facts about its key, and the rules by which those facts close an order.
// It calls nobody. A Shelf keeps it in a file that processes can share.
package book

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// keylessKept is for how many more orders one with a made-up key is remembered, if it paid nothing.
// One that paid is kept for good, since a payroll may list the same debt.
const keylessKept = 10_000

// A Book is a wallet's open orders, and a cache of anchored facts. It knows no clock and no network.
type Book struct {
	Payer   chain.Key
	chainID chain.Hash

	// orders lacks the rows that are in the annex, so use order or entries for any that may be closed.
	orders map[string]*Entry
	// open has the keys of the orders that are not closed, by what the ledger calls them, and byFormer by the nonce of their Former.
	open     map[chain.OrderKey]string
	byFormer map[uint64]map[string]bool
	// formerKeys has the keys that are not plain, by their plain spelling.
	formerKeys map[string][]string
	Payrolls   map[string]PayrollNote
	register
	former
	notes
	annex
	// damage says why the annex could not be read. Nothing that was worked out without it counts.
	damage error

	// unsaved is what has changed since the last save, or nil. It is saved as one line, and so wholly or not at all.
	unsaved *Page
	// outdated counts the entries that saves have replaced.
	outdated int
	// loose counts the rows that belong in the annex, and were saved outside it.
	loose int
}

func newBook(payer chain.Key, chainID chain.Hash) *Book {
	b := &Book{
		Payer: payer, chainID: chainID, orders: map[string]*Entry{}, open: map[chain.OrderKey]string{},
		byFormer: map[uint64]map[string]bool{}, formerKeys: map[string][]string{}, Payrolls: map[string]PayrollNote{},
		former: former{accounted: map[uint64]bool{}, strangers: map[Terms][]Stranger{}},
	}
	b.register = newRegister(b.unpack)
	return b
}

// blank returns a book that has only what no page holds.
func (b *Book) blank() *Book {
	blank := newBook(b.Payer, b.chainID)
	blank.paidOn, blank.references = b.paidOn, b.references
	return blank
}

// Write makes a change, which is saved when the book is put back.
func (b *Book) Write(p Page) {
	p.notes = b.notes
	b.apply(&p)
	if b.unsaved == nil {
		b.unsaved = &Page{Payrolls: map[string]PayrollNote{}}
	}
	b.unsaved.join(&p)
}

// Put saves an entry, unless it is the book's own. One with no Number gets the next.
func (b *Book) Put(e *Entry) *Entry {
	if b.orders[e.Key] == e {
		return e
	}
	if e.Number == 0 {
		b.Count++
		e = e.InState(e.State)
		e.Number = b.Count
	}
	b.Write(Page{Orders: []*Entry{e}})
	return e
}

func (b *Book) apply(p *Page) {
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
		b.noteSpelling(e.Key)
		b.orders[e.Key] = e
		if !e.State.Closed() {
			b.open[e.Order(b.Payer).Key()] = e.Key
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
	maps.Copy(b.Payrolls, p.Payrolls)
	for _, r := range p.Records {
		b.add(r)
	}
	for _, r := range p.References {
		b.references[r.OrderRecord] = r.Reference
	}
	b.moveTo(p.Horizon)
	b.nonces = cmp.Or(b.nonces, p.Nonces)
	b.account(p.Compared, p.Accounted)
	for _, s := range p.Strangers {
		b.meet(s)
	}
	b.notes = p.notes
	b.Dismissed = b.dismisses()
}

func (b *Book) noteSpelling(key string) {
	if plain := Plain(key); plain != key && !slices.Contains(b.formerKeys[plain], key) {
		b.formerKeys[plain] = append(b.formerKeys[plain], key)
	}
}

func (b *Book) remove(key string) {
	e := b.orders[key]
	if e == nil {
		return
	}
	delete(b.orders, key)
	b.outdated++
	if !e.State.Closed() {
		delete(b.open, e.Order(b.Payer).Key())
	}
	if e.Former != nil {
		if delete(b.byFormer[e.Former.Nonce], key); len(b.byFormer[e.Former.Nonce]) == 0 {
			delete(b.byFormer, e.Former.Nonce)
		}
	}
}

// summary returns one page with all that is still worth keeping.
func (b *Book) summary() Page {
	p := Page{Payrolls: b.Payrolls, Horizon: b.Horizon, Nonces: b.nonces, Compared: b.compared, notes: b.notes, annex: b.annex}
	p.Orders = b.entriesAtHand(func(e *Entry) bool {
		return !e.GivenUp() || e.Number+keylessKept > b.Count || MadeDate(e.Key) == 0
	})
	p.Records = b.atHand()
	for r, reference := range b.references {
		p.References = append(p.References, Reference{r, reference})
	}
	p.Accounted = slices.Collect(maps.Keys(b.accounted))
	for _, equals := range b.strangers {
		p.Strangers = append(p.Strangers, equals...)
	}
	return p
}

// Entries returns the orders that pass a test, oldest first.
func (b *Book) Entries(test func(*Entry) bool) []*Entry {
	b.unpack()
	return b.entriesAtHand(test)
}

func (b *Book) entriesAtHand(test func(*Entry) bool) (found []*Entry) {
	for _, e := range b.orders {
		if test(e) {
			found = append(found, e)
		}
	}
	slices.SortFunc(found, byNumber)
	return found
}

// OpenEntries is entries for the orders that are not closed, which are few.
func (b *Book) OpenEntries(test func(*Entry) bool) (found []*Entry) {
	for _, key := range b.open {
		if e := b.orders[key]; test(e) {
			found = append(found, e)
		}
	}
	slices.SortFunc(found, byNumber)
	return found
}

func byNumber(a, b *Entry) int { return cmp.Compare(a.Number, b.Number) }

// Order returns the entry with a key, or nil.
func (b *Book) Order(key string) *Entry {
	if isRow(key) {
		b.unpack()
	}
	return b.orders[key]
}

// OpenOrder returns the entry that is not closed and that the ledger knows by a key, or nil.
func (b *Book) OpenOrder(key chain.OrderKey) *Entry { return b.orders[b.open[key]] }

// Latest returns the book's copy of an entry, or else the entry itself.
func (b *Book) Latest(e *Entry) *Entry { return cmp.Or(b.Order(e.Key), e) }

// unpack moves the annex into the book. What the book already has is newer.
func (b *Book) unpack() {
	if len(b.sheets) == 0 {
		return
	}
	texts := bytes.Split(b.sheets, []byte{'\t'})
	sheets := make([]Page, len(texts)-1)
	if err := onAllCores(len(sheets), func(i int) error { return json.Unmarshal(texts[i], &sheets[i]) }); err != nil {
		b.damage, sheets = fmt.Errorf("read the payrolls in the wallet's book: %w", err), nil
	}
	b.annex = annex{}
	for i := range sheets {
		for _, e := range sheets[i].Orders {
			if b.orders[e.Key] == nil {
				b.orders[e.Key] = e
			}
		}
		for _, r := range sheets[i].Records {
			b.insert(r) // the tallies have counted it
		}
	}
}

// dismisses reports whether a waiver ends the holds. One from before the key converted names no nonce payment, so it ends none.
func (b *Book) dismisses() bool { return b.Dismissed && (b.nonces != nil || b.Waived != 0) }
