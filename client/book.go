package client

import (
	"cmp"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// keylessKept is for how many more orders a closed one with no key of its caller's is remembered: see summary.
const keylessKept = 10_000

// A book is all that a wallet remembers. It knows no clock and no network.
type book struct {
	orders map[string]*Entry
	// live has the keys of the orders whose payments hold a nonce.
	live map[uint64][]string
	// gaps are the nonces that the book's own payments have left unused or are to leave.
	// A void pays nothing to the wallet itself, and so only uses up its nonce.
	gaps map[uint64]gapNote
	// strangers are the key's payments that no order owns, and that have paid or may yet, by rising nonce.
	strangers map[terms][]stranger
	// unproven has, by nonce, those that have no receipt.
	unproven map[uint64][]chain.Payment
	// references has, by bare terms, the references that strangers have had.
	references map[terms]map[uint64]bool
	// adopters has, by bare terms, the keys of the orders that are an adopter.
	adopters map[terms]map[string]bool
	// unsureUntil is 0 unless every node must be heard before a keyed order is signed: see passUnheard.
	unsureUntil chain.Time
	// accounted has the nonces from compared on whose anchored payment is known.
	accounted map[uint64]bool
	// sources has the Source of each payroll.
	sources map[string]string
	// asked is true for a payroll whose last run was stopped only by another. Its rows may go with that one's repeat, and with nothing else.
	asked map[string]bool
	marks
	// Fork is the one that the anchor last required. A restore can lower it.
	Fork chain.Fork

	// unsaved is what has changed since the last save, and outdated counts the entries that saves have replaced.
	unsaved  page
	changed  bool
	outdated int
}

// marks only ever rise.
type marks struct {
	// Floor says that anchored payments have used every nonce below it.
	Floor uint64 `json:"floor,omitempty"`
	// Compared says that the book knows the payment of every nonce below it, or was told to do without.
	Compared uint64 `json:"compared,omitempty"`
	// Count is the newest Number of an order or a stranger.
	Count uint64 `json:"count,omitempty"`
	// Anchored is a time that the anchored ledger has reached.
	Anchored chain.Time `json:"anchored,omitempty"`
}

type stranger struct {
	Payment chain.Payment `json:"payment"`
	// Time is the Receipt's, or else when the book met it or it expired, whichever came first.
	// Receipt is nil until it is proven final.
	Time    chain.Time     `json:"time"`
	Receipt *chain.Receipt `json:"receipt,omitempty"`
	// Number and Unrelated are as an Entry's.
	Number    uint64 `json:"number,omitempty"`
	Unrelated bool   `json:"unrelated,omitempty"`
}

type gapNote struct {
	Nonce uint64         `json:"nonce"`
	Void  *chain.Payment `json:"void,omitempty"`
	// Certified is the block that has the void, if one is proven.
	Certified *Certified `json:"certified,omitempty"`
	// Expired is the latest expiry that is proven to have passed with the nonce unused.
	Expired uint64 `json:"expired,omitempty"`
}

func (g gapNote) with(void *chain.Payment, block *Certified) gapNote {
	g.Void, g.Certified = void, block
	return g
}

// A page is a change to a book. It is saved as one line, and so wholly or not at all.
type page struct {
	Orders    []*Entry   `json:"orders,omitempty"`
	Withdrawn []string   `json:"withdrawn,omitempty"`
	Gaps      []gapNote  `json:"gaps,omitempty"`
	Strangers []stranger `json:"strangers,omitempty"`
	// Dismissed are strangers that can never pay.
	Dismissed []chain.Payment   `json:"dismissed,omitempty"`
	Accounted []uint64          `json:"accounted,omitempty"`
	Sources   map[string]string `json:"sources,omitempty"`
	Asked     map[string]bool   `json:"asked,omitempty"`
	// Fork and UnsureUntil are nil for no change.
	Fork        *chain.Fork `json:"fork,omitempty"`
	UnsureUntil *chain.Time `json:"unsure_until,omitempty"`
	marks
}

func newBook() *book {
	return &book{
		orders: map[string]*Entry{}, live: map[uint64][]string{}, gaps: map[uint64]gapNote{}, unproven: map[uint64][]chain.Payment{},
		strangers: map[terms][]stranger{}, references: map[terms]map[uint64]bool{}, accounted: map[uint64]bool{}, sources: map[string]string{},
		asked: map[string]bool{}, adopters: map[terms]map[string]bool{}, unsureUntil: undated,
	}
}

// write makes a change, which is saved when the book is put back.
func (b *book) write(p page) {
	b.apply(&p)
	u := &b.unsaved
	u.Orders, u.Withdrawn = append(u.Orders, p.Orders...), append(u.Withdrawn, p.Withdrawn...)
	u.Gaps, u.Strangers = append(u.Gaps, p.Gaps...), append(u.Strangers, p.Strangers...)
	u.Dismissed, u.Accounted, u.marks = append(u.Dismissed, p.Dismissed...), append(u.Accounted, p.Accounted...), b.marks
	if p.Sources != nil {
		u.Sources = b.sources
	}
	if p.Asked != nil {
		u.Asked = b.asked
	}
	u.Fork, u.UnsureUntil = cmp.Or(p.Fork, u.Fork), cmp.Or(p.UnsureUntil, u.UnsureUntil)
	b.changed = true
}

func (b *book) apply(p *page) {
	for _, s := range p.Strangers {
		b.addStranger(s)
	}
	for i := range p.Dismissed {
		b.dropStranger(&p.Dismissed[i])
	}
	for _, e := range p.Orders {
		b.remove(e.Key)
		b.orders[e.Key] = e
		if e.State.live() {
			b.live[e.Payment.Nonce] = append(b.live[e.Payment.Nonce], e.Key)
		}
		if e.State.live() && !e.Foreign {
			b.dropStranger(e.Payment)
		}
		if bare := e.terms().bare(); e.adopter() {
			if b.adopters[bare] == nil {
				b.adopters[bare] = map[string]bool{}
			}
			b.adopters[bare][e.Key] = true
		}
	}
	for _, key := range p.Withdrawn {
		b.remove(key)
	}
	for _, g := range p.Gaps {
		b.gaps[g.Nonce] = g
	}
	for _, nonce := range p.Accounted {
		if nonce >= b.Compared {
			b.accounted[nonce] = true
		}
		delete(b.gaps, nonce)
	}
	maps.Copy(b.sources, p.Sources)
	maps.Copy(b.asked, p.Asked)
	b.unsureUntil = *cmp.Or(p.UnsureUntil, &b.unsureUntil)
	b.marks = marks{max(b.Floor, p.Floor), max(b.Compared, p.Compared), max(b.Count, p.Count), max(b.Anchored, p.Anchored)}
	b.Fork = *cmp.Or(p.Fork, &b.Fork)
	for ; b.accounted[b.Compared]; b.Compared++ {
		delete(b.accounted, b.Compared)
	}
}

func (b *book) remove(key string) {
	e := b.orders[key]
	if e == nil {
		return
	}
	delete(b.orders, key)
	b.outdated++
	if e.State.live() {
		deleteFrom(b.live, e.Payment.Nonce, func(other string) bool { return other == key })
	}
	delete(b.adopters[e.terms().bare()], key)
}

func (b *book) addStranger(s stranger) {
	b.dropStranger(&s.Payment)
	equals := b.strangers[termsOf(&s.Payment)]
	at, _ := slices.BinarySearchFunc(equals, s.Payment.Nonce, func(s stranger, nonce uint64) int { return cmp.Compare(s.Payment.Nonce, nonce) })
	b.strangers[termsOf(&s.Payment)] = slices.Insert(equals, at, s)
	if s.Receipt == nil {
		b.unproven[s.Payment.Nonce] = append(b.unproven[s.Payment.Nonce], s.Payment)
	}
	bare := termsOf(&s.Payment).bare()
	if b.references[bare] == nil {
		b.references[bare] = map[uint64]bool{}
	}
	b.references[bare][s.Payment.Reference] = true
}

func (b *book) dropStranger(p *chain.Payment) {
	deleteFrom(b.strangers, termsOf(p), func(s stranger) bool { return s.Payment.Nonce == p.Nonce && s.Payment.Expires == p.Expires })
	deleteFrom(b.unproven, p.Nonce, func(other chain.Payment) bool { return same(&other, p) })
}

func (b *book) findStranger(p *chain.Payment) *stranger {
	equals := b.strangers[termsOf(p)]
	if i := slices.IndexFunc(equals, func(s stranger) bool { return s.Payment.Nonce == p.Nonce && s.Payment.Expires == p.Expires }); i >= 0 {
		return new(equals[i])
	}
	return nil
}

func (b *book) gapAt(nonce uint64) gapNote {
	gap := b.gaps[nonce]
	gap.Nonce = nonce
	return gap
}

// open returns the nonces of the book's payments whose fate it does not know, each with the latest block that is proven to have one, or nil.
func (b *book) open() map[uint64]*Certified {
	open := map[uint64]*Certified{}
	for nonce, gap := range b.gaps {
		if gap.Void != nil && !b.knows(nonce) {
			open[nonce] = gap.Certified
		}
	}
	for nonce, keys := range b.live {
		block := open[nonce]
		for _, key := range keys {
			if own := b.orders[key].Certified; block == nil || (own != nil && own.Fork > block.Fork) {
				block = own
			}
		}
		open[nonce] = block
	}
	return open
}

func deleteFrom[K comparable, V any](lists map[K][]V, key K, match func(V) bool) {
	lists[key] = slices.DeleteFunc(lists[key], match)
	if len(lists[key]) == 0 {
		delete(lists, key)
	}
}

// summary returns one page with all that is still worth keeping. A book that serves payrolls keeps every paid order, which a row may repeat.
func (b *book) summary(payrolls bool) page {
	p := page{Sources: b.sources, Asked: b.asked, Fork: new(b.Fork), UnsureUntil: new(b.unsureUntil), marks: b.marks}
	p.Orders = b.entries(func(e *Entry) bool {
		return !e.keyless() || !e.State.Closed() || e.Number+keylessKept > b.Count || (payrolls && e.State == Paid)
	})
	for nonce, gap := range b.gaps {
		if nonce >= b.Floor || (gap.Void != nil && !b.knows(nonce)) {
			p.Gaps = append(p.Gaps, gap)
		}
	}
	for _, equals := range b.strangers {
		p.Strangers = append(p.Strangers, equals...)
	}
	p.Accounted = slices.DeleteFunc(slices.Collect(maps.Keys(b.accounted)), func(nonce uint64) bool { return nonce < b.Compared })
	return p
}

// entries returns the orders that pass a test, oldest first.
func (b *book) entries(test func(*Entry) bool) (found []*Entry) {
	for _, e := range b.orders {
		if test(e) {
			found = append(found, e)
		}
	}
	slices.SortFunc(found, func(a, b *Entry) int { return cmp.Compare(a.Number, b.Number) })
	return found
}

// holders returns the live orders with a nonce.
func (b *book) holders(nonce uint64) (found []*Entry) {
	for _, key := range b.live[nonce] {
		found = append(found, b.orders[key])
	}
	return found
}

// liveEntries returns the live orders by rising nonce.
func (b *book) liveEntries() (found []*Entry) {
	for _, nonce := range slices.Sorted(maps.Keys(b.live)) {
		found = append(found, b.holders(nonce)...)
	}
	return found
}
