package sim

import (
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	checkCurrent = "a follower is current or says so"
	checkTree    = "followers form a tree"
	// staleAfter is the promised bound, restated so that the node's own constant can't loosen the check.
	staleAfter = 5 * time.Second
)

// checkCurrent judges a follower that answers as if nothing were wrong.
func (p *process) checkCurrent() {
	w, state := p.w, p.replica.Ready.State()
	if !p.replica.Tree.Role().Follows() || !state.Ready || state.CutOff || p.replica.Anchor().Fork() > w.model.fork() {
		return
	}
	if c := p.replica.Anchor().Closing(); c != nil && p.watch.final.Height >= c.Block.Height {
		return
	}
	own, head, long := p.replica.Anchor().Fork(), p.watch.head, w.now.Add(-staleAfter)
	fork := w.model.forks[own]
	// A fork block has no payments, and needs no precommit of its own.
	next := max(head.Height, fork.base.Height+chain.Height(min(own, 1))) - fork.base.Height
	if int(next) < len(fork.blocks) {
		if b := fork.blocks[next]; b != nil && b.at < long && w.hasTrustedQuorum(w.members.sets[b.SetCursor]) {
			w.fail(checkCurrent, "%s is at height %d, and %s was committed %s ago", p, head.Height, describeBlock(b.Header), w.now.Sub(b.at))
		}
	}
	if own == w.model.fork() || w.model.forks[own+1].opened >= long {
		return
	}
	couldVouch := func(set *chain.Set) bool {
		return set.IsQuorum(set.StakeOf(func(key chain.Key) bool {
			return !slices.ContainsFunc(w.byKey[key], func(n *node) bool { return int(own) < len(n.leftFork) && n.leftFork[own] < long })
		}))
	}
	if first := min(head.Cursor, w.model.forks[own+1].base.Cursor); !slices.ContainsFunc(w.members.sets[first:max(head.Cursor, fork.cutoff)+1], couldVouch) {
		w.fail(checkCurrent, "%s is on fork %d, which its validators left over %s ago", p, own, staleAfter)
	}
}

func (w *world) hasTrustedQuorum(set *chain.Set) bool {
	return set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return !w.isByzantine(key) }))
}

// demandTree wants every honest follower of a healed cluster to be current, by upstreams that lead to members and never back to it.
func (w *world) demandTree() {
	w.await(checkTree, func() string {
		for _, n := range w.nodesWhere(func(n *node) bool { return n.honest() && n.running() && n.process.replica.Tree.Role().Follows() }) {
			if state := n.process.replica.Ready.State(); !state.Ready || state.CutOff {
				return fmt.Sprintf("%s is not current", n)
			}
		}
		if _, cycle := w.depths(); cycle != nil {
			return fmt.Sprintf("%s is its own upstream", cycle)
		}
		return ""
	})
}

// depths returns each running node's longest way to a member, or else a node on a cycle.
func (w *world) depths() (depths map[*node]int, cycle *node) {
	const visiting = -1
	depths = map[*node]int{}
	var visit func(*node) int
	visit = func(n *node) (depth int) {
		if depth, seen := depths[n]; seen {
			if depth == visiting {
				cycle = n
			}
			return depth
		}
		depths[n] = visiting
		for _, u := range n.upstreams() {
			if u.running() && u.process.replica.Tree.IsDownstream(n.id) {
				depth = max(depth, visit(u)+1)
			}
		}
		depths[n] = depth
		return depth
	}
	for _, n := range w.nodesWhere((*node).running) {
		visit(n)
	}
	return depths, cycle
}

func (n *node) upstreams() (list []*node) {
	for _, u := range n.process.replica.Tree.Status().Upstreams {
		list = append(list, n.w.byKey[u.Key]...)
	}
	return list
}
