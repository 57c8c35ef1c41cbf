package carry

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// A leg is the orphans up to tip, with a certificate for them or for more.
type leg struct {
	cert *chain.Certificate
	tip  chain.BatchRef
}

// A route leads from the head's tip through orphans.
type route struct {
	path []chain.BatchRef
	// target is the certificate that chose the way, and led is how much of the path it covers.
	target *chain.Certificate
	led    int
	// recent is how much of the path the last fork has certified.
	recent int
	// lacks is a header that must come before a better certificate than target can be placed.
	lacks chain.BatchRef
	// below leads on from path through the lower certificates, and gaps are lacks and the headers that others of
	// those lack. They are fetched meanwhile, or hidden blocks could use up every wait before an honest holder was asked.
	below []chain.BatchRef
	gaps  []Gap
	// spare are the orphans that are passed over because they are not here.
	spare []spare
}

// A Gap is the first unknown header below a certificate's tip.
type Gap struct{ Tip, Lacks chain.BatchRef }

type spare struct {
	cert    *chain.Certificate
	missing chain.BatchRef
}

// findRoute takes the highest certificate that extends the tip, then the highest among its
// descendants, and so on. Of one that it has given up, it still takes the batches that are here.
func (h holdings) findRoute(end chain.BatchRef, legs []leg, fork chain.Fork, givenUp func(chain.BatchRef) bool) (r route) {
	for i, l := range legs {
		path, missing := h.Between(end, l.tip)
		held := h.heldOf(path)
		if held < len(path) {
			missing = path[held]
		}
		switch {
		case missing.ID.IsZero():
		case givenUp(missing):
			r.spare, path = append(r.spare, spare{l.cert, missing}), path[:held]
		case len(path) == 0:
			r.lacks = missing
			r.below, r.gaps = h.lookBelow(end, legs[i:])
			return r
		}
		if len(path) == 0 {
			continue
		}
		if r.target == nil {
			r.target, r.led = l.cert, len(path)
		}
		r.path, end = append(r.path, path...), path[len(path)-1]
		if l.cert.Header.Fork+1 == fork {
			r.recent = len(r.path)
		}
	}
	return r
}

// lookBelow returns the path that some legs would give from a batch on, and the headers that they lack.
func (h holdings) lookBelow(from chain.BatchRef, legs []leg) (path []chain.BatchRef, gaps []Gap) {
	for _, l := range legs {
		if more, lacks := h.Between(from, l.tip); len(more) > 0 {
			path, from = append(path, more...), l.tip
		} else if !lacks.ID.IsZero() && !slices.ContainsFunc(gaps, func(g Gap) bool { return g.Lacks == lacks }) {
			gaps = append(gaps, Gap{l.tip, lacks})
		}
	}
	return path, gaps
}
