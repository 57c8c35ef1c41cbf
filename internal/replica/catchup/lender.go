package catchup

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// A view goes once nobody has read it for viewIdle, and after viewLife whoever reads it.
	viewIdle = 10 * time.Second
	viewLife = 5 * time.Minute
)

// A Lender serves the state at the end of a carry. That state moves on once any quorum
// forms, so it is frozen when a joiner is expected or asks. A reset with no joiner copies nothing.
type Lender struct {
	clock *alarm.Alarm
	views []lentView
	warm  peers.Census[uint64]
	// waiting are the requests for the state that is being frozen.
	freezing chain.BatchRef
	waiting  []lendRequest
}

type lentView struct {
	*store.View
	tip        chain.BatchRef
	made, read chain.Time
}

type lendRequest struct {
	from  chain.Key
	serve func(*store.View)
}

// NewLender returns one with no view.
func NewLender(clock *alarm.Alarm) *Lender { return &Lender{clock: clock} }

// Vouches lists the states that this node serves. held is the end of the carry if it keeps that, and otherwise zero.
func (l *Lender) Vouches(held chain.BatchRef) (tips []chain.BatchRef) {
	now := l.clock.Now()
	l.views = slices.DeleteFunc(l.views, func(v lentView) bool { return now.Sub(v.read) > viewIdle || now.Sub(v.made) > viewLife })
	for _, v := range l.views {
		tips = append(tips, v.tip)
	}
	if !held.ID.IsZero() && !slices.Contains(tips, held) {
		tips = append(tips, held)
	}
	return tips
}

// Expects reports whether the caller must freeze the state at held now, and then call Froze. That is so if those who
// hold the tip could lend it but are no quorum, since a joiner's first requests would otherwise each wait for the copy.
func (l *Lender) Expects(held chain.BatchRef, set *chain.Set, table *peers.Table, self chain.Key) bool {
	if held.ID.IsZero() || !l.freezing.ID.IsZero() || slices.ContainsFunc(l.views, func(v lentView) bool { return v.tip == held }) {
		return false
	}
	least := held.Seq - min(held.Seq, table.Slack())
	warm := set.StakeOfKey(self) + l.warm.Stake(table, set, least, func(p *peers.Peer) bool { return p.Status.Held >= least })
	if set.IsQuorum(warm) || !set.MeetsEveryQuorum(warm) {
		return false
	}
	l.freezing = held
	return true
}

// Read returns the view of a batch and keeps it for a while, or returns nil.
func (l *Lender) Read(batch chain.Hash) *store.View {
	i := slices.IndexFunc(l.views, func(v lentView) bool { return v.tip.ID == batch })
	if i < 0 {
		return nil
	}
	l.views[i].read = l.clock.Now()
	return l.views[i].View
}

// Request calls serve with the view of a batch, now or once it is frozen, or with nil if there will be none.
// It reports whether the caller must freeze the state at held, and then call Froze.
func (l *Lender) Request(from chain.Key, batch chain.Hash, held chain.BatchRef, serve func(*store.View)) (freeze bool) {
	if view := l.Read(batch); view != nil {
		serve(view)
		return false
	}
	if freeze = l.freezing.ID.IsZero() && !batch.IsZero() && batch == held.ID; freeze {
		l.freezing = held
	}
	queued := 0
	for _, request := range l.waiting {
		if request.from == from {
			queued++
		}
	}
	if !batch.IsZero() && batch == l.freezing.ID && queued < readsEach {
		l.waiting = append(l.waiting, lendRequest{from, serve})
	} else {
		serve(nil)
	}
	return freeze
}

// Froze takes the view that was called for, or nil if the state could not be reached.
func (l *Lender) Froze(view *store.View) {
	tip, waiting := l.freezing, l.waiting
	l.freezing, l.waiting = chain.BatchRef{}, nil
	if now := l.clock.Now(); view != nil {
		l.views = append(l.views, lentView{View: view, tip: tip, made: now, read: now})
		l.views = slices.Delete(l.views, 0, max(len(l.views)-(peers.VouchesHeard-1), 0))
	}
	for _, request := range waiting {
		request.serve(view)
	}
}
