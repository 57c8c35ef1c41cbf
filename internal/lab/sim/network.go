package sim

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// linkTimeout is how long a silent link can look alive.
const linkTimeout = 3 * time.Second

// network is the state of the links. Even when it is well, messages overtake each other.
type network struct {
	loss, repeats float64
	jitter        time.Duration
	partitions    []*partition
	filters       []*filter
	// severed has the links that can't be made.
	severed  map[pair]bool
	measured measured
}

// A partition loses what one side sends to the other, and unless it is oneWay, the replies too.
type partition struct {
	side map[*node]bool
	// between reach both sides.
	between map[*node]bool
	oneWay  bool
	// noticed is set once the links across it have timed out.
	noticed bool
}

func (p *partition) parts(a, b *node) bool {
	return p.side[a] != p.side[b] && !p.between[a] && !p.between[b]
}

// A filter loses the messages that it matches.
type filter func(from, to *node, m *wire.Message) bool

// cut starts a partition, and returns the call that ends it.
func (w *world) cut(side []*node, oneWay, noticed bool) (heal func()) {
	p := &partition{side: map[*node]bool{}, oneWay: oneWay}
	for _, n := range side {
		p.side[n] = true
	}
	w.partitions = append(w.partitions, p)
	if noticed {
		w.after(w.dice.span(0, linkTimeout), func() {
			p.noticed = true
			w.relink(side...)
		})
	}
	return func() {
		w.partitions = slices.DeleteFunc(w.partitions, func(other *partition) bool { return other == p })
		w.relink(side...)
	}
}

// drop starts a filter, and returns the call that ends it.
func (w *world) drop(f filter) (heal func()) {
	w.filters = append(w.filters, &f)
	return func() { w.filters = slices.DeleteFunc(w.filters, func(other *filter) bool { return other == &f }) }
}

// relink opens and closes the links of some nodes to match the present state.
func (w *world) relink(nodes ...*node) {
	for _, a := range nodes {
		for _, b := range w.nodes {
			if a.id != b.id {
				w.relinkPair(a, b)
			}
		}
	}
}

func (w *world) relinkPair(a, b *node) {
	pa, pb := a.process, b.process
	mayStay := pa != nil && pb != nil && (pa.wanted[b.id] || pb.wanted[a.id]) && !w.severed[pairOf(a, b)]
	mayOpen := mayStay && !pa.signerDown && !pb.signerDown
	for _, p := range w.partitions {
		if p.parts(a, b) {
			mayOpen, mayStay = false, mayStay && !p.noticed
		}
	}
	if mayStay && pa.links[b.index] == pb {
		return
	}
	timedOut := pa != nil && pb != nil && (pa.wanted[b.id] || pb.wanted[a.id]) && pa.links[b.index] == pb
	pa.closeLink(b, timedOut)
	pb.closeLink(a, timedOut)
	if mayOpen {
		pa.openLink(pb)
		pb.openLink(pa)
	}
}

func (p *process) openLink(peer *process) {
	if key := peer.id; !p.linkedTo(key) { // a takeover changes that
		p.input(func() { p.replica.PeerUp(key) })
	}
	p.links[peer.index] = peer
}

func (p *process) closeLink(peer *node, timedOut bool) {
	if p == nil || p.links[peer.index] == nil {
		return
	}
	p.links[peer.index] = nil
	switch key := peer.id; {
	case p.linkedTo(key):
	case timedOut:
		p.input(func() { p.replica.PeerSilent(key) })
	default:
		p.input(func() { p.replica.PeerDown(key) })
	}
}

// linkedTo looks at every node with the key, because twins appear as one peer.
func (p *process) linkedTo(key chain.Key) bool {
	return slices.ContainsFunc(p.w.byKey[key], func(n *node) bool { return p.links[n.index] != nil })
}

func (w *world) sourceOf(key chain.Key) string {
	n := w.byKey[key][0]
	return cmp.Or(n.host, n.String())
}

func (w *world) delay() time.Duration { return w.dice.span(w.plan.latency/2, w.plan.latency+w.jitter) }

func (w *world) transmit(from *process, to *node, m *wire.Message) {
	receiver := from.links[to.index]
	if receiver == nil || w.loses(from.node, to, m) {
		return
	}
	m = from.lieTo(receiver, m)
	w.model.sawPart(m) // a liar's may differ from what its node has sent
	size := w.sizeOf(m)
	from.chargeMessage(size)
	if w.plan.encode {
		data := codec.Encode(m)
		m = new(wire.Message)
		if err := codec.Decode(data, m); err != nil {
			w.fail("undecodable message", "from %s: %v", from, err)
		}
	}
	deliver := func() {
		if receiver.alive() && receiver.links[from.index] == from {
			if w.trace != nil {
				w.tracef("%s>%s%s", from, to, describeMessage(m))
			}
			receiver.chargeMessage(size)
			receiver.receive(from.id, m)
		}
	}
	frame := func(bytes int) {
		w.after(w.plan.latency, func() {
			if receiver.alive() && receiver.links[from.index] == from {
				receiver.input(func() { receiver.replica.Peers.Arriving(from.id, bytes) })
			}
		})
	}
	from.upload(m.Priority(), size, frame, func() {
		w.after(w.delayBetween(from.node, to), deliver)
		if w.dice.chance(w.repeats) {
			w.after(w.dice.span(0, 5*time.Second), deliver)
		}
	})
}

func (p *process) receive(from chain.Key, m *wire.Message) {
	if s := p.w.adversary.stage; s != nil {
		s.delivered(from, p, m)
	}
	if p.byzantine {
		m = p.w.adversary.overhear(p, m)
	}
	p.input(func() { p.replica.Receive(from, m) })
}

func (w *world) loses(from, to *node, m *wire.Message) bool {
	for _, p := range w.partitions {
		if p.parts(from, to) && (p.side[from] || !p.oneWay) {
			return true
		}
	}
	for _, f := range w.filters {
		if (*f)(from, to, m) {
			return true
		}
	}
	return w.dice.chance(w.loss)
}
