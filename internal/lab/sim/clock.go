package sim

import (
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
)

// dawn is when every simulated chain starts.
const dawn chain.Time = 1_800_000_000_000

// A clock is virtual time: a heap of events, run in order of time and then of scheduling.
type clock struct {
	now       chain.Time
	events    []event
	scheduled uint64
}

type event struct {
	at    chain.Time
	order uint64
	run   func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || (e.at == other.at && e.order < other.order)
}

func (c *clock) after(d time.Duration, run func()) { c.at(c.now.Add(d), run) }

// The heap is written out because container/heap would box every event.
func (c *clock) at(t chain.Time, run func()) {
	c.scheduled++
	c.events = append(c.events, event{max(t, c.now), c.scheduled, run})
	for i := len(c.events) - 1; i > 0 && c.events[i].before(&c.events[(i-1)/2]); i = (i - 1) / 2 {
		c.events[i], c.events[(i-1)/2] = c.events[(i-1)/2], c.events[i]
	}
}

func (c *clock) pop() event {
	first, last := c.events[0], len(c.events)-1
	c.events[0], c.events[last] = c.events[last], event{}
	c.events = c.events[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && c.events[child+1].before(&c.events[child]) {
			child++
		}
		if !c.events[child].before(&c.events[i]) {
			break
		}
		c.events[i], c.events[child] = c.events[child], c.events[i]
	}
	return first
}

// runUntil runs events until done holds, and reports false if limit passes first.
func (c *clock) runUntil(limit time.Duration, done func() bool) bool {
	end := c.now.Add(limit)
	for !done() {
		if len(c.events) == 0 || c.events[0].at > end {
			c.now = end
			return false
		}
		next := c.pop()
		c.now = next.at
		next.run()
	}
	return true
}

func (c *clock) runFor(d time.Duration) { c.runUntil(d, func() bool { return false }) }

// dice is a run's only source of chance.
type dice struct{ *rand.Rand }

func newDice(seed, stream uint64) dice { return dice{rand.New(rand.NewPCG(seed, stream))} }

func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

// between includes both ends.
func (d dice) between(low, high int) int { return low + d.IntN(high-low+1) }

func (d dice) span(low, high time.Duration) time.Duration {
	return low + time.Duration(d.Int64N(int64(high-low)+1))
}

func (d dice) hash() chain.Hash { return chain.Digest("sim/random", nil, d.Uint64()) }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

func shuffled[T any](d dice, list []T) []T {
	out := make([]T, len(list))
	for i, j := range d.Perm(len(list)) {
		out[i] = list[j]
	}
	return out
}
