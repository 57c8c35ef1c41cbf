package book

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/sharedlog"
)

// readReleased takes in a released wallet's files, if they have changed since the book last did. It may have paid on until the key converted.
func readReleased(b *Book, stem string) error {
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
func (b *Book) takeReleased(pages []releasedPage, sure bool) {
	orders, change := map[string]*releasedEntry{}, Page{Payrolls: map[string]PayrollNote{}}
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
				change.Strangers = append(change.Strangers, Stranger{Payment: s.Payment, Receipt: *s.Receipt, Unrelated: s.Unrelated})
				change.Accounted = append(change.Accounted, s.Payment.Nonce)
			}
		}
		for name, source := range p.Sources {
			if _, known := b.Payrolls[name]; !known {
				change.Payrolls[name] = PayrollNote{Source: &source}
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
			if _, known := b.Payrolls[name]; name != "" && !known {
				change.Payrolls[name] = PayrollNote{Source: change.Payrolls[name].Source} // so that the name takes no date
			}
		}
	}
	for i := range change.Strangers {
		change.Strangers[i].Taken = owned[change.Strangers[i].Payment.Nonce]
	}
	b.Write(change)
	twins := map[string]int{}
	for _, e := range entries {
		for _, entry := range e.converted(twins) {
			b.Put(b.merged(entry))
		}
	}
}

// merged returns what the book is to have for a released order, which both wallets may have signed for.
func (b *Book) merged(released *Entry) *Entry {
	own := b.Order(released.Key)
	stranded := released.Former != nil && b.nonces != nil && released.Former.Nonce >= *b.nonces
	switch {
	case own == nil:
		return released
	case own.State == Paid || own.State == Unverified:
		return own
	case released.State == Paid:
	case released.State == Cancelled && own.State == Dropped && own.Payroll != "": // the next run would try the row again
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
