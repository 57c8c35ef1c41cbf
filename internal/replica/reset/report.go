package reset

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/carry"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/replay"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// reportTurn is long enough for peers to hear a claim and pull its certificate, in the largest set too.
const reportTurn = 5 * time.Second

// OwnReport is what this node tells its peers, and when.
type OwnReport struct {
	view   *view.View
	book   *orphan.Book
	carry  *carry.Machine
	replay *replay.Machine
	latest func() chain.Time
	sent   gist
	sentAt chain.Time
}

// A gist is the part of a report whose change is news, which goes out in half the time.
type gist struct {
	work
	partial bool
}

// work is what the node does for the replay.
type work struct {
	serves wire.Span
	read   []wire.Read
}

func (r *OwnReport) work() work { return work{r.replay.Offer.Serves(), r.replay.Offer.Reads()} }

func (w work) equal(other work) bool {
	return w.serves == other.serves && slices.Equal(w.read, other.read)
}

// Report lists the target, and each abandoned fork's best certificate, its best commit, the best that this node can
// serve, and any that it is replaying. Unless it is whole, they go as claims, without their signatures.
func (r *OwnReport) Report(partial, whole bool) *wire.Report {
	p, now := r.carry.Progress(), r.work()
	report := &wire.Report{
		Fork: r.view.Fork, Partial: partial, Done: p.Done, Insists: p.Held > 0, Latest: r.latest(),
		Serves: now.serves, Read: now.read,
	}
	list := func(cert chain.Certificate) {
		if !whole {
			cert = reports.Claim(cert)
		}
		report.Orphans = append(report.Orphans, cert)
	}
	if p.Target != nil {
		list(*p.Target)
	}
	var mattering []*orphan.Cert
	for _, o := range r.book.Certs() {
		fork := o.Header.Fork
		matters := o.Parted || o == r.book.Best(fork, nil) || o == r.book.BestOwn(fork) ||
			o == r.book.Best(fork, func(o *orphan.Cert) bool { return o.Step == chain.Precommit })
		if matters && o.Stage != orphan.Done && o.Certificate != p.Target {
			mattering = append(mattering, o)
		}
	}
	room := reports.MostOrphans - len(report.Orphans)
	// A carry needs the highest. After it those that don't fit take turns, since this node may be the only one to know any of them.
	if len(mattering) > room && !r.view.Carrying() {
		first := int(int64(r.view.Now) / reportTurn.Milliseconds() * int64(room) % int64(len(mattering)))
		mattering = slices.Concat(mattering[first:], mattering[:first])
	}
	for _, o := range mattering[:min(room, len(mattering))] {
		list(*o.Certificate)
	}
	return report
}

// repeat returns a report if one is due.
func (r *OwnReport) repeat(partial bool, period time.Duration) *wire.Report {
	now, wait := gist{r.work(), partial}, period
	if !r.view.Carrying() && now.equal(work{}) && r.sent.equal(work{}) {
		return nil
	}
	if !now.equal(r.sent.work) || partial != r.sent.partial {
		wait /= 2
	}
	if !r.view.Reached(r.sentAt.Add(wait)) {
		return nil
	}
	r.sent, r.sentAt = now, r.view.Now
	r.view.Reached(r.sentAt.Add(period))
	return r.Report(partial, false)
}
