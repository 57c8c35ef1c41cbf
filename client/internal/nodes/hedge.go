package nodes

import (
	"sync"
	"time"

	"harbor.example/kestrel/internal/base/patience"
)

// A Delay is a kind of call, whose answers take about equally long.
type Delay int

// An Upload's time depends on its size and the link, so it is given the turn's Hold, which grows.
const (
	Proof Delay = iota
	Commit
	Finality
	Upload
)

// hedging is what a client has learned of its nodes' pace, and its budget for asking two at once.
type hedging struct {
	mu     sync.Mutex
	waits  [Upload]patience.Wait
	budget patience.Budget
	// answers are timed from began.
	answers patience.Answers[string]
	began   time.Time
}

func newHedging() *hedging {
	return &hedging{began: time.Now(), waits: [...]patience.Wait{
		Proof:    patience.ForCall(0, LongestHold),
		Commit:   patience.ForCall(250*time.Millisecond, LongestHold),
		Finality: patience.ForCall(500*time.Millisecond, LongestHold),
	}}
}

func (h *hedging) with(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

// allows reports that a node which is late may be gone round. Only the first asking may use the budget.
func (h *hedging) allows(t *try) (allowed bool) {
	h.with(func() { allowed = h.answers.Outrun(t.Node, t.at.Sub(h.began)) || (!t.denied && h.budget.Spend()) })
	t.denied = !allowed
	return allowed
}

// A Turn is one attempt at one node.
type Turn struct {
	Node string
	// Hold is how long the node may be asked to wait for an outcome.
	Hold time.Duration
	// Stay is for an answer that may be long. It grows each time that the node's was still arriving.
	Stay Stay

	hedging *hedging
	silence *time.Timer
}

// Pause says that the attempt waits for no node, until its next Await.
func (t *Turn) Pause() { t.silence.Stop() }

// Await says that the attempt now waits for an answer. If that is late, the next node is asked too. Call the result if it comes, and is good.
func (t *Turn) Await(kind Delay) (answered func()) {
	if kind == Upload {
		t.silence.Reset(t.Hold + patience.Silence)
		return func() {}
	}
	began, wait := time.Now(), &t.hedging.waits[kind]
	t.hedging.with(func() { t.silence.Reset(wait.Limit()) })
	return func() {
		t.hedging.with(func() {
			wait.Observe(time.Since(began))
			t.hedging.answers.Note(t.Node, began.Sub(t.hedging.began), time.Since(t.hedging.began))
		})
	}
}
