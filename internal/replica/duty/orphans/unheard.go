package orphans

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/reports"
)

// askUnheardEvery spaces out the requests for reports, which nobody repeats once a carry has ended.
const askUnheardEvery = 2 * time.Second

// unheard returns the time of the last reset, while it may have revoked payments that this node has not read, and while
// an order from before it may be alive.
func (o *Orphans) unheard() chain.Time {
	if o.Fork() == 0 {
		return 0
	}
	reset, told := o.View.OpenedAt(o.Fork()), o.Reports.QuorumTold() > reports.Untold
	if (told && !o.Replay.LacksOrphans()) || o.Now().Sub(reset) >= chain.OrderLife {
		return 0
	}
	if !told && !o.Carrying() && o.Clock.Every(&o.askedUnheardAt, askUnheardEvery) {
		o.askUnheard()
	}
	return reset
}

// unread returns the time of the last reset whose orphans the ledger lacks, or 0.
func (o *Orphans) unread() chain.Time {
	for _, a := range slices.Backward(o.rested.Owed) {
		if a.Lacks() && a.Fork < o.Fork() && !o.Book.Expired(a.Fork) {
			return o.View.OpenedAt(a.Fork + 1)
		}
	}
	return 0
}

func (o *Orphans) askUnheard() {
	cursors := o.Book.OldCursors()
	for _, p := range o.Net.Connected() {
		wasIn := func(cursor uint64) bool { return o.Anchor.SetAt(cursor).Has(p.Key) }
		if p.Status.Fork == o.Fork() && !o.Reports.HasTold(p.Key) && slices.ContainsFunc(cursors, wasIn) {
			o.Net.Send(p.Key, wire.About(&wire.Want{Kind: wire.WantReport}))
		}
	}
}
