package history

import (
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
)

// MaxLag is how long an announcement may wait for Drain while the node goes on answering.
const MaxLag = 2 * time.Second

// State is what clients must know of the node itself.
type State struct {
	// Ready says that answers may be given: the node and this history have both caught up.
	Ready  bool
	Voting bool
	// CutOff says that the chain could be going on without this node.
	CutOff bool
	// AllWait says that it is not ready, and that too few validators vote for any other node to do better.
	AllWait bool
}

type announcement struct {
	apply func() error
	// due is when answers that lack it become too stale to give.
	due chain.Time
}

// An inbox passes announcements from the replica's loop to Drain. Drain may be stuck on a disk,
// so the inbox also publishes the summary, with any bad news that is still waiting.
type inbox struct {
	now     func() chain.Time
	wake    chan struct{}
	summary atomic.Pointer[Chain]
	// state is the last that the loop gave.
	state State

	mu sync.Mutex
	// queue keeps each announcement until it has been applied.
	queue        []announcement
	currentUntil chain.Time
	applied      Chain
	// states are those in the queue.
	states  []State
	stalled bool
}

func (in *inbox) post(apply func() error) {
	now := in.now()
	due := now.Add(MaxLag)
	in.mu.Lock()
	if in.currentUntil > now {
		due = min(due, in.currentUntil)
	}
	in.queue = append(in.queue, announcement{apply, due})
	in.mu.Unlock()
	select {
	case in.wake <- struct{}{}:
	default:
	}
}

func (in *inbox) waiting() []announcement {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.queue
}

// done removes the first announcement.
func (in *inbox) done() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.queue[0] = announcement{}
	in.queue = in.queue[1:]
	if len(in.queue) == 0 && in.stalled {
		in.stalled = false
		in.publish()
	}
}

// tell makes a change to what the summary says.
func (in *inbox) tell(change func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	change()
	in.publish()
}

func (in *inbox) publish() {
	now := in.applied
	now.Ready, now.Stalled, now.Changed = now.Ready && !in.stalled, in.stalled, make(chan struct{})
	for _, state := range in.states {
		now.Ready, now.CutOff = now.Ready && state.Ready, now.CutOff || state.CutOff
	}
	close(in.summary.Swap(&now).Changed)
}

// SetState passes on the replica's state, from its loop. It takes effect only after all that was announced
// before it, so no answer comes from a stale index. But a node that is not ready, or is cut off, is so at once.
func (w *Writer) SetState(state State) {
	in := &w.inbox
	if in.state == state {
		return
	}
	in.state = state
	in.tell(func() { in.states = append(in.states, state) })
	in.post(func() error {
		if state.Ready {
			if err := w.indexDiscarded(); err != nil {
				return err
			}
		}
		w.update(func() {
			if state.CutOff && !w.state.CutOff {
				w.cuts++
			}
			w.state = state
		})
		in.tell(func() { in.states = in.states[1:] })
		return nil
	})
}

// CheckPace makes the node unready while an announcement is overdue. The loop calls it after each pass, with how long
// a follower may now go without new blocks. It returns that span, cut short at when the next announcement falls due.
func (w *Writer) CheckPace(currentFor time.Duration) time.Duration {
	in, now := &w.inbox, w.inbox.now()
	in.mu.Lock()
	defer in.mu.Unlock()
	in.currentUntil = now.Add(currentFor)
	if len(in.queue) == 0 {
		return currentFor
	}
	left := in.queue[0].due.Sub(now)
	if stalled := left <= 0; stalled != in.stalled {
		in.stalled = stalled
		in.publish()
	}
	if in.stalled {
		return currentFor
	}
	return min(currentFor, left)
}
