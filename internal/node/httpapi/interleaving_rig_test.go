package httpapi

import (
	"context"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
)

// An interruption makes something happen at one of the gaps between a call's reads.
type interruption struct {
	mu       sync.Mutex
	event    func()
	gapsLeft int
	// ended is nil until the event begins.
	ended chan struct{}
}

// gap is outside history's lock, so the whole event fits into it.
func (i *interruption) gap() {
	if ended, _ := i.count(); ended != nil {
		<-ended
	}
}

// gapMaybeLocked lets an event that needs history's lock come as soon as the reader lets go of it.
// Its time limit decides only which gap is tried, and not whether a test passes.
func (i *interruption) gapMaybeLocked() {
	if ended, begun := i.count(); begun {
		select {
		case <-ended:
		case <-time.After(5 * time.Millisecond):
		}
	}
}

func (i *interruption) count() (ended chan struct{}, begun bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.event == nil || i.ended != nil {
		return i.ended, false
	} else if i.gapsLeft--; i.gapsLeft >= 0 {
		return nil, false
	}
	i.ended = make(chan struct{})
	go func() { i.event(); close(i.ended) }()
	return i.ended, true
}

// around puts a gap on both sides of a read.
func (i *interruption) around() func() { i.gap(); return i.gap }

// interrupt serves the node anew, with no goroutine of its own, and with gaps around every read.
func (n *testNode) interrupt(i *interruption, past *archive.Archive) {
	cfg, onLoop := n.server.Config, n.server.OnLoop
	cfg.History, cfg.OnLoop = nil, func(ctx context.Context, f func(Replica)) error { defer i.around()(); return onLoop(ctx, f) }
	s := newServer(n.t.Context(), cfg)
	s.History, s.past = n.History, archive.Joined{Recent: gappedHistory{n.History, i}, Past: past}
	s.summary = func() history.Chain { defer i.around()(); return archive.Joined{Recent: n.History, Past: past}.Chain() }
	n.server, n.mux = s, s.handler()
}

type gappedStore struct {
	history.Store
	*interruption
}

func (s gappedStore) Entries(id chain.Hash, first, count int) ([]byte, error) {
	defer s.gapMaybeLocked()
	return s.Store.Entries(id, first, count)
}

func (s gappedStore) Head(address chain.Key) (chain.Account, bool, chain.BatchRef) {
	defer s.gapMaybeLocked()
	return s.Store.Head(address)
}

func (s gappedStore) Final(address chain.Key) (chain.Account, bool, chain.BatchRef) {
	defer s.gapMaybeLocked()
	return s.Store.Final(address)
}

func (s gappedStore) FinalOrdersOf(payer chain.Key) (*chain.OrderView, error) {
	defer s.gapMaybeLocked()
	return s.Store.FinalOrdersOf(payer)
}

type gappedHistory struct {
	archive.Recent
	*interruption
}

func (h gappedHistory) Chain() history.Chain {
	defer h.around()()
	return h.Recent.Chain()
}

func (h gappedHistory) Block(height chain.Height) (api.Block, error) {
	defer h.gap()
	return h.Recent.Block(height)
}

func (h gappedHistory) HeightOf(hash chain.Hash) (chain.Height, error) {
	defer h.gap()
	return h.Recent.HeightOf(hash)
}

func (h gappedHistory) ByNonce(sender chain.Key, nonce uint64) (api.AccountPayment, error) {
	defer h.gap()
	return h.Recent.ByNonce(sender, nonce)
}

func (h gappedHistory) Payments(q history.Query) (api.AccountHistory, error) {
	defer h.gap()
	return h.Recent.Payments(q)
}

func (h gappedHistory) LastBefore(at chain.Time, finalOnly bool) (chain.BatchRef, bool) {
	defer h.gap()
	return h.Recent.LastBefore(at, finalOnly)
}

func (h gappedHistory) FinalAfter(cursor string, most uint64) (history.Stretch, error) {
	defer h.gap()
	return h.Recent.FinalAfter(cursor, most)
}

func (h gappedHistory) PaymentAt(batch chain.BatchRef, index uint32) (api.AccountPayment, error) {
	defer h.gap()
	return h.Recent.PaymentAt(batch, index)
}

func (h gappedHistory) FirstFor(q history.OrderQuery) (*api.AccountPayment, error) {
	defer h.gap()
	return h.Recent.FirstFor(q)
}

func (h gappedHistory) Covers(since uint64) bool {
	defer h.gap()
	return h.Recent.Covers(since)
}
