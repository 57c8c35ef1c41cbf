package sim

import "slices"

// A pair is two nodes by index, the lower first.
type pair [2]int

func pairOf(a, b *node) pair { return pair{min(a.index, b.index), max(a.index, b.index)} }

// sever rules out the link between two nodes, as if neither could be dialled.
func (w *world) sever(a, b *node) {
	if w.severed == nil {
		w.severed = map[pair]bool{}
	}
	w.severed[pairOf(a, b)] = true
	w.relinkPair(a, b)
}

// thinLinks severs a share of the links between honest nodes. Byzantine
// nodes keep all theirs, which makes them the handiest relays.
func (w *world) thinLinks(share float64) {
	honest := w.nodesWhere((*node).honest)
	for i, a := range honest {
		for _, b := range honest[:i] {
			if w.dice.chance(share) {
				w.sever(a, b)
			}
		}
	}
	w.note("links thinned", len(w.severed))
	w.connect(func(n *node) bool { return n.honest() && !n.unborn })
}

// connect mends just enough severed links for the promises to apply to the nodes that are up:
// in each set they form a connected graph, and each node outside it has a link to one of them.
// A follower gets all its links back, since only validators can be reached through others.
func (w *world) connect(up func(*node) bool) {
	if len(w.severed) == 0 {
		return
	}
	for _, follower := range w.nodesWhere(func(n *node) bool { return !w.members.latest().Has(n.id) }) {
		for _, n := range w.nodes {
			w.mend(follower, n)
		}
	}
	for _, set := range slices.Concat(w.members.distinct, w.members.resized(w.members.stakes)) {
		inside := shuffled(w.dice, w.nodesWhere(func(n *node) bool { return up(n) && set.Has(n.id) }))
		if len(inside) == 0 {
			continue
		}
		reached, left := inside[:1:1], inside[1:]
		for len(left) > 0 {
			next := max(slices.IndexFunc(left, func(n *node) bool { return w.touches(n, reached) }), 0)
			w.attach(left[next], reached)
			reached, left = append(reached, left[next]), slices.Delete(left, next, next+1)
		}
		for _, n := range w.nodesWhere(func(n *node) bool { return n.honest() && !slices.Contains(reached, n) }) {
			w.attach(n, reached)
		}
	}
}

func (w *world) touches(n *node, group []*node) bool {
	return slices.ContainsFunc(group, func(other *node) bool { return !w.severed[pairOf(n, other)] })
}

func (w *world) attach(n *node, group []*node) {
	if !w.touches(n, group) {
		w.mend(n, pick(w.dice, group...))
	}
}

func (w *world) mend(a, b *node) {
	if w.severed[pairOf(a, b)] {
		w.tracef("link %s and %s", a, b)
		delete(w.severed, pairOf(a, b))
		w.relinkPair(a, b)
	}
}
