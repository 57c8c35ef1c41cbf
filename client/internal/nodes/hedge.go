package nodes

import (
	"sync"
	"time"
)

// Silence is how much longer than usual a node may take, before the next one is asked beside it.
const Silence = 300 * time.Millisecond

// A Delay is a kind of call, whose answers take about equally long.
type Delay int

// An Upload's time depends on its size and the link, so it is given the turn's Hold, which grows.
const (
	Proof Delay = iota
	Commit
	Finality
	Upload
)

// A client may go round a silent node ten times in a row, and then in one call of ten. So a slow cluster meets no storm of retries.
const (
	hedgeCost   = 10
	mostCredits = 10 * hedgeCost
)

// hedging is what a client has learned of its nodes' pace, and its budget for asking two at once.
type hedging struct {
	mu      sync.Mutex
	usual   [Upload]time.Duration
	credits int
}

func newHedging() *hedging {
	return &hedging{usual: [...]time.Duration{Commit: 250 * time.Millisecond, Finality: 500 * time.Millisecond}, credits: mostCredits}
}

func (h *hedging) earn() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.credits = min(h.credits+1, mostCredits)
}

func (h *hedging) spend() (allowed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if allowed = h.credits >= hedgeCost; allowed {
		h.credits -= hedgeCost
	}
	return allowed
}

func (h *hedging) limit(kind Delay) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.usual[kind] + Silence
}

// learn lets one slow answer move the limit only a little.
func (h *hedging) learn(kind Delay, took time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.usual[kind] += min(took-h.usual[kind], 2*Silence) / 4
}

// A Turn is one attempt at one node.
type Turn struct {
	Node string
	// Hold is how long the node may be asked to wait for an outcome.
	Hold time.Duration

	hedging *hedging
	silence *time.Timer
}

// Pause says that the attempt waits for no node, until its next Await.
func (t *Turn) Pause() { t.silence.Stop() }

// Await says that the attempt now waits for an answer. Call the result if that comes, and is good.
func (t *Turn) Await(kind Delay) (answered func()) {
	began := time.Now()
	if kind == Upload {
		t.silence.Reset(t.Hold + Silence)
		return func() {}
	}
	t.silence.Reset(t.hedging.limit(kind))
	return func() { t.hedging.learn(kind, time.Since(began)) }
}
