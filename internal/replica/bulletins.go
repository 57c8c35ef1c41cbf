package replica

import (
	"cmp"
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/gather"
)

const (
	// gatherFrom is the number of peers from which the packets saved are worth an extra hop at each vote.
	gatherFrom = 256
	// gatherFor is how long into a round collectors are trusted. It leaves time to save the round without them.
	gatherFor = 1500 * time.Millisecond
)

func (r *Replica) openGatherer() {
	r.links.gatherer = gather.New(gather.Config{
		ChainID: r.chainID, Key: r.cfg.Key, Verifier: r.cfg.Verifier,
		Serves: func(key chain.Key) bool { return r.table.Serves(r.table.Get(key)) },
	})
}

func (r *Replica) inLargeSet() bool {
	return min(r.height.set.Len(), len(r.connected)) >= cmp.Or(r.cfg.GatherFrom, gatherFrom)
}

// gathering reports that votes and statuses go by way of collectors.
func (r *Replica) gathering() bool {
	return r.links.member && r.inLargeSet() && !r.reached(max(r.height.due, r.height.roundBegan).Add(gatherFor))
}

// postBulletin reports whether it has sent a message to all peers by way of collectors. Guests still get it straight.
func (r *Replica) postBulletin(m *wire.Message) bool {
	if !r.gathering() || !gather.Carries(m) {
		return false
	}
	h := r.height
	sends := r.links.gatherer.Post(r.now, m, h.set, r.anchor.Seed(r.fork, h.setCursor), h.number)
	if sends == nil {
		return false
	}
	r.links.gathered = true
	guests := gather.Send{Message: m}
	for _, p := range r.connected {
		if p.Guest() {
			guests.To = append(guests.To, p.Key)
		}
	}
	r.sendGathered(append(sends, guests))
	return true
}

func (r *Replica) sendGathered(sends []gather.Send) {
	for _, send := range sends {
		r.cfg.Env.SendAll(send.To, send.Message)
	}
}

func (r *Replica) runGatherer() {
	g := r.links.gatherer
	// Collectors may have lost what this node sent, so it goes again at once.
	if r.links.gathered && !r.gathering() {
		r.links.gathered = false
		r.broadcast(r.heartbeat())
	}
	if at, waiting := g.BundleAt(); waiting && r.reached(at) {
		r.sendGathered(g.Bundles())
	}
	if check := g.NextCheck(); check != nil {
		r.jobs.Beside(func() func() {
			check.Run()
			return func() { r.openBulletins(g.Checked(r.now, check)) }
		})
	}
}

func (r *Replica) openBulletins(opened []gather.Opened, forgers []chain.Key) {
	for _, link := range forgers {
		r.complain(r.peers[link], errors.New("a bulletin is not signed by its sender"))
	}
	for _, o := range opened {
		// A collector could hold a status back until a newer one had come straight.
		if p, s := r.peers[o.From], o.Message.Status; p != nil && s != nil && cmp.Or(cmp.Compare(s.Fork, p.Status.Fork), cmp.Compare(s.Height, p.Status.Height)) < 0 {
			o.Message.Status = nil
		}
		r.Receive(o.From, o.Message)
	}
}
