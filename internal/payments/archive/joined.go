package archive

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
)

// Recent is the part of history.History that is joined to an archive. Its chain may move between any two calls.
type Recent interface {
	Chain() history.Chain
	Block(chain.Height) (api.Block, error)
	HeightOf(chain.Hash) (chain.Height, error)
	Watch(id chain.Hash) *history.Watch
	ByNonce(sender chain.Key, nonce uint64) (api.AccountPayment, error)
	Payments(history.Query) (api.AccountHistory, error)
	LastBefore(at chain.Time, finalOnly bool) (last chain.BatchRef, found bool)
	FinalAfter(cursor string, most uint64) (history.Stretch, error)
	PaymentAt(batch chain.BatchRef, index uint32) (api.AccountPayment, error)
	FirstFor(history.OrderQuery) (*api.AccountPayment, error)
	Covers(since uint64) bool
	KeptOut(p *chain.Payment, id chain.Hash, decide func(history.OrderQuery) (*api.AccountPayment, error)) (history.Record, error)
	Refused(handle *chain.Payment, id chain.Hash) (history.Record, error)
	Remembered(id chain.Hash) (chain.Payment, bool)
	RememberDropped(id chain.Hash, p *chain.Payment)
}

// Joined answers from a node's recent history, and from its archive where that has nothing.
type Joined struct {
	Recent Recent
	// Past is nil on a node that keeps no archive.
	Past *Archive
}

// OrArchived returns an answer from recent history, unless that lacks what an archive has.
func OrArchived[T any](past *Archive, recent T, failure error, ask func() (T, error)) (T, error) {
	if past == nil || (!errors.Is(failure, history.ErrUnknown) && !errors.Is(failure, history.ErrGone) && !errors.Is(failure, store.ErrNotFound)) {
		return recent, failure
	}
	if old, err := ask(); !errors.Is(err, history.ErrUnknown) {
		return old, err
	}
	return recent, failure
}

// A Watch gives a payment's present receipt each time that it is asked.
type Watch struct {
	Joined
	id     chain.Hash
	recent *history.Watch
	// The archive is searched again only once it has more blocks that recent history lacks.
	searched chain.Height
	absent   bool
}

// Watch starts to watch a payment. It needs no closing.
func (j Joined) Watch(id chain.Hash) *Watch {
	return &Watch{Joined: j, id: id, recent: j.Recent.Watch(id)}
}

// Record returns the present receipt, and what stands behind it.
func (w *Watch) Record() (history.Record, error) { return w.record(w.archived) }

// Glance is Record, but returns history.ErrBusy in place of a search of the archive.
func (w *Watch) Glance() (history.Record, error) {
	return w.record(func(chain.Hash) (history.Record, error) { return history.Record{}, history.ErrBusy })
}

func (w *Watch) record(search func(chain.Hash) (history.Record, error)) (history.Record, error) {
	record, err := w.recent.Record()
	return OrArchived(w.Past, record, err, func() (history.Record, error) {
		older := w.Past.blocksBelow(w.Recent.Chain().FirstHeight)
		if w.absent && older == w.searched && errors.Is(err, history.ErrUnknown) {
			return record, err
		}
		found, failure := search(w.id)
		w.absent, w.searched = errors.Is(failure, history.ErrUnknown), older
		return found, failure
	})
}

// ByNonce returns the payment that used a sender's nonce.
func (j Joined) ByNonce(sender chain.Key, nonce uint64) (api.AccountPayment, error) {
	user, err := j.Recent.ByNonce(sender, nonce)
	if errors.Is(err, history.ErrUnknown) {
		return user, err // the nonce is unused
	}
	return OrArchived(j.Past, user, err, func() (api.AccountPayment, error) { return j.Past.ByNonce(sender, nonce) })
}

// Block returns the block at a height.
func (j Joined) Block(height chain.Height) (api.Block, error) {
	block, err := j.Recent.Block(height)
	return OrArchived(j.Past, block, err, func() (api.Block, error) { return j.Past.Block(height) })
}

// HeightOf returns the height of the block with a hash.
func (j Joined) HeightOf(hash chain.Hash) (chain.Height, error) {
	height, err := j.Recent.HeightOf(hash)
	return OrArchived(j.Past, height, err, func() (chain.Height, error) { return j.Past.HeightOf(hash) })
}

// leadingTo returns the span that leads without a gap into a history which starts at first.
func (j Joined) leadingTo(first chain.Height) (Span, bool) {
	if j.Past == nil || first <= 1 {
		return Span{}, false
	}
	span, ok := j.Past.spanAt(first - 1)
	return span, ok && span.After.Height+1 < first
}

// Chain is recent history's summary, with the first height from which the two have every block.
func (j Joined) Chain() history.Chain {
	now := j.Recent.Chain()
	if span, ok := j.leadingTo(now.FirstHeight); ok {
		now.FirstHeight = span.After.Height + 1
	}
	return now
}

// Payments returns a page of an account's payments, which may lie partly in each.
func (j Joined) Payments(q history.Query) (api.AccountHistory, error) {
	page, err := j.Recent.Payments(q)
	// Recent history is read first. The archive then has all that it has lost meanwhile.
	span, ok := j.leadingTo(j.Recent.Chain().FirstHeight)
	switch gone := errors.Is(err, history.ErrGone); {
	case !ok || (err != nil && !gone):
		return page, err
	case q.NewestFirst && gone:
		if q.Cursor == "" {
			return page, history.ErrBusy
		}
		page, err = j.Past.Payments(span, q)
	case q.NewestFirst && !page.More:
		page, err = goOn(page, q, func(rest history.Query) (api.AccountHistory, error) { return j.Past.Payments(span, rest) })
	case !q.NewestFirst && (gone || q.Cursor == ""):
		if page, err = j.Past.Payments(span, q); err == nil && !page.More {
			page, err = goOn(page, q, j.Recent.Payments)
		}
	}
	page.FromHeight = span.After.Height + 1
	return page, err
}

// goOn fills the rest of a page from the other part of history.
func goOn(page api.AccountHistory, q history.Query, ask func(history.Query) (api.AccountHistory, error)) (api.AccountHistory, error) {
	room := q.Limit - len(page.Payments)
	q.Cursor, q.Limit = page.Next, max(room, 1)
	rest, err := ask(q)
	switch {
	case errors.Is(err, history.ErrGone):
		return page, history.ErrBusy // the boundary has just moved
	case err != nil:
		return page, err
	case room == 0 && (len(rest.Payments) > 0 || rest.More):
		page.More = true
		return page, nil
	}
	page.Payments, page.Next, page.More = append(page.Payments, rest.Payments...), rest.Next, rest.More
	if !q.NewestFirst {
		page.Reverted, page.RevertedMore = rest.Reverted, rest.RevertedMore
	}
	return page, nil
}
