package follow

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// postGap lets posts share a message, and a check of signatures.
	postGap = 10 * time.Millisecond
	// postsAtOnce go in one message, and are one downstream's part of a check. postsHeld of its may wait for that.
	postsAtOnce, postsHeld = 1 << 12, 1 << 15
)

// Posts go up from pool to pool, and a validator hands them on as it does its own clients'. Each
// pool keeps a payment until a batch decides it, so no fate is ever taken on an upstream's word.
type Posts struct {
	*Tree
	sending, checking bool
	// mark is the pool's, for the last post that was sent to the feed.
	mark   uint64
	sentTo *upstream
	sentAt chain.Time
	// toldAt is when voids last went down.
	toldAt chain.Time
	// swept is the beat at which the pool last looked for overdue payments.
	swept int
	// strays are from peers that may have had a place here, and have none. They share one downstream's room and turn.
	strays inbox
}

// OnNotice takes the payments that have ousted rivals at a peer, if that follows this node or may have.
func (ps *Posts) OnNotice(p *peers.Peer, payments []byte) error {
	if p.Indirect || ps.liars.Has(ps.now(), p.Key) || (!p.Status.InTree && !ps.IsDownstream(p.Key)) {
		return nil
	}
	return ps.onPosts(parcel{pool.Delivery{From: p.Key, Notice: true}, payments})
}

func (ps *Posts) onPosts(p parcel) error {
	if len(p.payments)%chain.PaymentSize != 0 {
		return fmt.Errorf("%d bytes are no whole number of payments", len(p.payments))
	}
	if d := ps.downstreamOf(p.From); d != nil {
		d.posts.add(p)
	} else {
		ps.strays.add(p)
	}
	return nil
}

// checkPosts runs one job at a time, with an equal share for each downstream.
func (ps *Posts) checkPosts() {
	if ps.checking {
		return
	}
	parcels := ps.strays.take()
	for _, d := range ps.downstreams {
		parcels = append(parcels, d.posts.take()...)
	}
	ps.checking = len(parcels) > 0
	if !ps.checking {
		return
	}
	now := ps.now()
	ps.cfg.Jobs.Beside(func() func() {
		lots := make([]ledger.Lot, len(parcels))
		for i, parcel := range parcels {
			lots[i] = ps.cfg.Pool.WantedFromBelow(now, ledger.ReadList(ps.cfg.ChainID, parcel.payments), parcel.Delivery)
		}
		forgers := ledger.DropForged(ps.cfg.Verifier, lots)
		for i, lot := range lots {
			ps.cfg.Pool.SubmitFromBelow(now, lot, parcels[i].Delivery)
		}
		return func() {
			ps.checking = false
			for _, i := range forgers {
				ps.bar(parcels[i].From, ledger.ErrForged)
			}
		}
	})
}

// passVoidsDown sends them as posts, so that a follower keeps and repeats each as it did the payment.
func (ps *Posts) passVoidsDown() {
	if !ps.cfg.Pool.OwesVoidsBelow() || !ps.cfg.Clock.Every(&ps.toldAt, beatEvery) {
		return
	}
	ps.cfg.Jobs.Beside(func() func() {
		voids := ps.cfg.Pool.VoidsBelow(postsAtOnce)
		return func() {
			for _, follower := range slices.SortedFunc(maps.Keys(voids), chain.Key.Compare) {
				ps.sendPosts(follower, voids[follower])
			}
		}
	})
}

func (ps *Posts) lag() time.Duration {
	if ps.role == Follower {
		return ps.lagAbove()
	}
	return ps.cfg.Pool.Lag(ps.now())
}

// lagAbove is the least that the upstreams tell of, so that one liar can't excuse itself for dropping posts.
func (ps *Posts) lagAbove() time.Duration {
	if ps.role != Follower || len(ps.upstreams.list) == 0 {
		return 0
	}
	return slices.MinFunc(ps.upstreams.list, func(a, b *upstream) int { return cmp.Compare(a.place.Lag, b.place.Lag) }).place.Lag
}

// passPostsUp sends the feed what is new. The pool then treats the upstreams as it does a
// sender's owners: at the pace of blocks it hands on what is overdue, and repeats what cancels.
func (ps *Posts) passPostsUp() {
	stats := ps.cfg.Pool.Stats()
	if ps.sending || len(ps.upstreams.list) == 0 {
		return
	}
	if !slices.Contains(ps.upstreams.list, ps.sentTo) {
		ps.mark = 0
	}
	sweeps := ps.swept != ps.beat && stats.Waiting+stats.Offered > 0
	if (!sweeps && ps.mark >= stats.NewestOffer) || !ps.cfg.Clock.Reached(ps.sentAt.Add(postGap)) {
		return
	}
	now, mark, up := ps.now(), ps.mark, &uplinks{maxBatch: ps.cfg.MaxBatch(), posts: map[chain.Key][]byte{}}
	for _, u := range slices.Backward(ps.upstreams.list) {
		up.keys = append(up.keys, u.Key)
	}
	ps.sending, ps.sentTo, ps.sentAt, ps.swept = true, ps.upstreams.list[0], now, ps.beat
	ps.cfg.Jobs.Beside(func() func() {
		if sweeps {
			ps.cfg.Pool.HandOver(now, pool.ToFeed, math.MaxInt, up)
			ps.cfg.Pool.Tell(now, postsAtOnce, math.MaxInt, up)
		}
		newest := up.offer(ps.cfg.Pool, mark)
		censored := slices.ContainsFunc(up.failed, func(p chain.Payment) bool { return ps.cfg.Pool.Why(now, &p, p.ID(ps.cfg.ChainID)) == "" })
		return func() {
			ps.sending, ps.mark = false, newest
			for _, key := range up.keys {
				ps.sendWinners(key, up.winners)
				ps.sendPosts(key, up.posts[key])
			}
			if up.handed > 0 && ps.cfg.Pool.Stats().MovedOn > stats.MovedOn { // those that only waited for the pace are no fault of the feed's
				ps.FeedFailed()
			}
			if censored && ps.lagAbove() == 0 {
				ps.blame()
			}
		}
	})
}

// sendWinners must come before the same payments' posts, or a late loser could get between them and pass for the newer.
func (ps *Posts) sendWinners(to chain.Key, payments []byte) {
	for some := range chain.ListPieces(payments, postsAtOnce) {
		ps.cfg.Node.Send(to, wire.About(wire.Handed{Payments: some, Notice: true}))
	}
}

func (ps *Posts) sendPosts(to chain.Key, payments []byte) {
	for some := range chain.ListPieces(payments, postsAtOnce) {
		ps.cfg.Node.Send(to, wire.About(wire.Posts(some)))
	}
}

// uplinks collects posts for the upstreams, off the loop. The feed comes last, since it has had an overdue payment already.
type uplinks struct {
	keys  []chain.Key
	posts map[chain.Key][]byte
	// winners are the posts that go to every upstream as notices too.
	winners  []byte
	maxBatch int
	handed   int
	// failed are those that every upstream has had. The pool offers them anew, and then waits twice as long.
	failed []chain.Payment
}

// offer gives the feed all after a mark, and the other upstream only the cancels and newer rivals among those.
func (up *uplinks) offer(from *pool.Pool, after uint64) (mark uint64) {
	failed := map[chain.Signature]bool{}
	for i := range up.failed {
		failed[up.failed[i].Signature] = true
	}
	all, mark := from.Feed(after, up.maxBatch)
	urgent, _ := from.Offers(after, pool.ToReserve, math.MaxInt)
	for i := range urgent {
		if !failed[urgent[i].Signature] && from.HasWon(&urgent[i]) {
			up.winners = urgent[i].Append(up.winners)
		}
	}
	for i, key := range up.keys {
		payments := all
		if i < len(up.keys)-1 {
			payments = urgent
		}
		for at := range payments {
			if !failed[payments[at].Signature] {
				up.posts[key] = payments[at].Append(up.posts[key])
			}
		}
	}
	return mark
}

func (up *uplinks) Hand(payment *chain.Payment, _ chain.Key, rank int) (pool.Owner, bool) {
	if rank >= len(up.keys) {
		up.failed = append(up.failed, *payment)
		return pool.Owner{}, false
	}
	key := up.keys[rank]
	up.posts[key], up.handed = payment.Append(up.posts[key]), up.handed+1
	return pool.Owner{Key: key, Rank: rank}, true
}

func (up *uplinks) Share(key chain.Key) (payments int, health pool.Health) {
	if slices.Contains(up.keys, key) {
		return 0, pool.Able
	}
	return 0, pool.Unable
}

func (up *uplinks) Batch() int { return up.maxBatch }

func (up *uplinks) Tell(payment *chain.Payment, _ []chain.Key, _ pool.Audience) (sent int) {
	if pool.HasNoRank(payment) {
		up.winners = payment.Append(up.winners)
	}
	for _, key := range up.keys {
		up.posts[key] = payment.Append(up.posts[key])
	}
	return len(up.keys)
}
