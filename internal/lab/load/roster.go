package load

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/internal/base/patience"
)

const (
	// shunFor is the time between health checks of a node that did not answer, was not ready or was cut off.
	shunFor = patience.Silence
	// In a crowd, nine payments in ten go to the first five nodes.
	crowdNodes = 5
	crowdShare = 0.9
	// noNode is no node's index.
	noNode = -1
)

// A roster picks nodes at random, avoiding those that are down.
type roster struct {
	urls  []string
	crowd bool
	nodes []nodeState

	mu sync.Mutex
	// answers are to posts.
	answers patience.Answers[int]
}

type nodeState struct{ shunned, lost atomic.Bool }

func newRoster(urls []string, crowd bool) *roster {
	return &roster{urls: urls, crowd: crowd, nodes: make([]nodeState, len(urls))}
}

// pick returns a node that is up and not to be avoided; failing that one that is up; failing that any.
func (r *roster) pick(avoid ...int) int {
	among := len(r.urls)
	if r.crowd && rand.Float64() < crowdShare {
		among = min(among, crowdNodes)
	}
	return r.pickFrom(rand.IntN(among), avoid)
}

// pickEvenly is pick for a call that no crowd would make.
func (r *roster) pickEvenly(avoid ...int) int { return r.pickFrom(rand.IntN(len(r.urls)), avoid) }

func (r *roster) pickFrom(best int, avoid []int) int {
	for tries, node := 0, best; tries < 8*len(r.urls); tries, node = tries+1, rand.IntN(len(r.urls)) {
		if r.shunned(node) {
			continue
		}
		if best = node; !slices.Contains(avoid, node) {
			break
		}
	}
	return best
}

// deal picks the nodes that share some payments, which are dealt to them in turn. A few payments each go to a node of
// their own, as from separate wallets. Many go in parcels, as from gateways, or the requests would cost more than the payments.
func (r *roster) deal(payments int) []int {
	const fewestNodes, largestParcel, spread = 2, 256, 256
	nodes := make([]int, min(payments, max(fewestNodes, payments/largestParcel, spread/max(payments, 1))))
	for i := range nodes {
		nodes[i] = r.pick()
	}
	return nodes
}

func (r *roster) shunned(node int) bool { return r.nodes[node].shunned.Load() }

func (r *roster) countUp() (up int) {
	for node := range r.nodes {
		if !r.shunned(node) {
			up++
		}
	}
	return up
}

func (r *roster) noteAnswer(node int, asked, at time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answers.Note(node, asked, at)
}

func (r *roster) isOutrun(node int, since time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.answers.Outrun(node, since)
}

// pickLiveliest returns the node that has answered a post last, of those that are up and not to be avoided, or else any.
func (r *roster) pickLiveliest(avoid ...int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	best := r.pickEvenly(avoid...)
	for node := range r.nodes {
		if !r.shunned(node) && !slices.Contains(avoid, node) && r.answers.Last(node) > r.answers.Last(best) {
			best = node
		}
	}
	return best
}
