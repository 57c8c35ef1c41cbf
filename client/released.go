package client

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/sharedlog"
)

// Wallets that paid by nonce kept other files in the same folder. Those are read, and never changed.

// A releasedPage is a line of such a wallet's book.
type releasedPage struct {
	Orders    []*releasedEntry `json:"orders"`
	Withdrawn []string         `json:"withdrawn"`
	Strangers []struct {
		Payment   chain.Payment  `json:"payment"`
		Receipt   *chain.Receipt `json:"receipt"`
		Unrelated bool           `json:"unrelated"`
	} `json:"strangers"`
	Compared  uint64            `json:"compared"`
	Accounted []uint64          `json:"accounted"`
	Sources   map[string]string `json:"sources"`
}

type releasedEntry struct {
	Entry
	// AlsoIn names the later payrolls that skipped a row as the same debt, and ReplacedIn those in which another order took over its row.
	AlsoIn        []string          `json:"also_in"`
	ReplacedIn    []string          `json:"replaced_in"`
	RowReferences map[string]uint64 `json:"row_references"`
	CalledOff     bool              `json:"called_off"`
	// Foreign marks a payment that was signed elsewhere, and Recalled a cancel that was to end only the payment.
	Foreign  bool `json:"foreign"`
	Recalled bool `json:"recalled"`
}

// readReleased takes in a released wallet's files, if they have changed since the book last did. It may have paid on until the key converted.
func readReleased(b *book, stem string) error {
	name := "book"
	info, err := os.Stat(stem + name)
	if err != nil {
		name = "nonces"
		info, err = os.Stat(stem + name)
	}
	if err != nil {
		return nil //nolint:nilerr // there is none
	}
	state := fmt.Sprint(name, " ", info.Size())
	if state == b.Released {
		return nil
	}
	file := sharedlog.New[releasedPage](stem + name)
	var pages []releasedPage
	if name == "book" {
		pages, _, err = file.Read()
	} else {
		pages, err = readBeforeBooks(stem)
	}
	if err != nil {
		return fmt.Errorf("read the record of the wallet that paid by nonce; put a backup in its place, or move it away, and orders that it may have paid will be held: %w", err)
	}
	b.Released = state
	b.takeReleased(pages, name == "book" && !file.Former())
	return nil
}

// takeReleased believes which nonces a book knows only if it is sure. Earlier ones also counted those that they had only a node's word for.
func (b *book) takeReleased(pages []releasedPage, sure bool) {
	orders, change := map[string]*releasedEntry{}, page{Payrolls: map[string]payrollNote{}}
	for i := range pages {
		p := &pages[i]
		for _, e := range p.Orders {
			orders[e.Key] = e
		}
		for _, key := range p.Withdrawn {
			delete(orders, key)
		}
		for _, s := range p.Strangers {
			if s.Receipt != nil && s.Receipt.Status == chain.StatusFinal {
				change.Strangers = append(change.Strangers, stranger{Payment: s.Payment, Receipt: *s.Receipt, Unrelated: s.Unrelated})
				change.Accounted = append(change.Accounted, s.Payment.Nonce)
			}
		}
		for name, source := range p.Sources {
			if _, known := b.payrolls[name]; !known {
				change.Payrolls[name] = payrollNote{Source: &source}
			}
		}
		if sure {
			change.Compared, change.Accounted = max(change.Compared, p.Compared), append(change.Accounted, p.Accounted...)
		}
	}
	entries := slices.SortedFunc(maps.Values(orders), func(a, b *releasedEntry) int { return cmp.Compare(a.Number, b.Number) })
	entries = slices.DeleteFunc(entries, func(e *releasedEntry) bool { return e.Foreign })
	owned := map[uint64]bool{}
	for _, e := range entries {
		if r := e.Receipt; r != nil && r.Status.Settled() && !r.Batch.IsZero() {
			change.Accounted, owned[e.Payment.Nonce] = append(change.Accounted, e.Payment.Nonce), true
		}
	}
	for _, e := range entries {
		for _, name := range append([]string{e.Payroll}, e.AlsoIn...) {
			if _, known := b.payrolls[name]; name != "" && !known {
				change.Payrolls[name] = payrollNote{Source: change.Payrolls[name].Source} // so that the name takes no date
			}
		}
	}
	for i := range change.Strangers {
		change.Strangers[i].Taken = owned[change.Strangers[i].Payment.Nonce]
	}
	b.write(change)
	twins := map[string]int{}
	for _, e := range entries {
		for _, entry := range e.converted(twins) {
			b.put(b.merged(entry))
		}
	}
}

// merged returns what the book is to have for a released order, which both wallets may have signed for.
func (b *book) merged(released *Entry) *Entry {
	own := b.order(released.Key)
	stranded := released.Former != nil && b.nonces != nil && released.Former.Nonce >= *b.nonces
	switch {
	case own == nil:
		return released
	case own.State == Paid || own.State == Unverified:
		return own
	case released.State == Paid:
	case own.State.Closed() || stranded:
		return own
	case released.Former == nil && (own.Since != 0 || own.State == Cancelling):
		return own
	case own.State == Cancelling:
		released.State = Cancelling
	}
	released.Number, released.Placed, released.Round, released.Try = own.Number, own.Placed, own.Round, own.Try
	return released
}

// converted returns the entries that stand for a released order: itself, unless it is a row, and a row for each payroll that has it.
func (r *releasedEntry) converted(twins map[string]int) (entries []*Entry) {
	e := r.Entry
	switch e.Number = 0; {
	case e.State == "held":
		e.State = Recorded
	case e.State == Cancelling && r.Recalled:
		e.State = Sent
	case r.CalledOff:
		e.State = Cancelled
	}
	if e.State.live() {
		e.Former = e.Payment
	}
	if e.Payroll == "" {
		entries = append(entries, &e)
	}
	for _, name := range append([]string{e.Payroll}, r.AlsoIn...) {
		if name == "" || slices.Contains(r.ReplacedIn, name) {
			continue
		}
		t := e.terms()
		if reference, differs := r.RowReferences[name]; differs {
			t.reference = reference
		}
		first := newRow(name, 0, t, 0).Key
		row := newRow(name, 0, t, twins[first]).with(e.State, e.Payment, e.Receipt)
		if row.Former, row.Certified = e.Former, e.Certified; name != e.Payroll && e.State != Paid {
			row.State, row.Certified = Cancelled, nil // it was skipped for another's order, so it must not become a second one unasked
		}
		entries, twins[first] = append(entries, row), twins[first]+1
	}
	return entries
}
