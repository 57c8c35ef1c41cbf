package nodes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

// AskAll asks every node at once. Once it has enough, it waits only so long for the rest.
func AskAll[T any](s *Set, linger time.Duration, enough func() bool, ask func(node string) T) iter.Seq[T] {
	answers := make(chan T, len(s.URLs))
	for _, node := range s.URLs {
		go func() { answers <- ask(node) }()
	}
	return func(yield func(T) bool) {
		var tooLate <-chan time.Time
		for range s.URLs {
			select {
			case <-tooLate:
				return
			case a := <-answers:
				if !yield(a) {
					return
				}
			}
			if tooLate == nil && enough() {
				tooLate = time.After(linger)
			}
		}
	}
}

// InTurn returns the nodes in the order in which Sweep would try them.
func (s *Set) InTurn() []string {
	first := s.first.Load() % uint64(len(s.URLs))
	return slices.Concat(s.URLs[first:], s.URLs[:first])
}

// PassOver has later calls start after the first few of InTurn, unless another call has moved on meanwhile.
func (s *Set) PassOver(failed []string) {
	if first := s.first.Load(); len(failed) > 0 && s.URLs[first%uint64(len(s.URLs))] == failed[0] {
		s.first.CompareAndSwap(first, first+uint64(len(failed)))
	}
}

// HearClocks is for a call that goes by now, and might otherwise ask too few nodes to set it right.
func (s *Set) HearClocks(ctx context.Context) {
	var heard []string
	for node := range AskAll(s, s.Grace(), func() bool { return s.Enough(heard) }, func(node string) string {
		if s.Call(ctx, node+"/v1/status", 0, nil, new(struct{})) != nil {
			return ""
		}
		return node
	}) {
		if node != "" {
			heard = append(heard, node)
		}
	}
}

// Recently is a time that has just passed by the nodes' clocks. It asks for them if it has heard too few.
func (s *Set) Recently(ctx context.Context) time.Time {
	if !s.Enough(s.clocks.heard()) {
		s.HearClocks(ctx)
	}
	return s.Now().Add(-ClockSlack)
}

// Grace is how long a second opinion is waited for. It is far over a round trip, and keeps one that hangs cheap.
func (s *Set) Grace() time.Duration { return s.Patience / 6 }

// Sweep tries each node once, until one succeeds. It fails with errRefused if
// none does and enough of them refuse. A node that lacks something, or is of another
// chain, is no witness of what the others have, so it takes all of them to refuse in that way.
func (s *Set) Sweep(ctx context.Context, try func(node string) error) error {
	var failed Failures
	var refused refusals
	first := s.first.Load()
	for i := range uint64(len(s.URLs)) {
		node := s.URLs[(first+i)%uint64(len(s.URLs))]
		err := try(node)
		if err == nil {
			s.first.CompareAndSwap(first, first+i)
			return nil
		}
		failed.Add(node, err)
		refused.add(node, err)
		if ctx.Err() != nil {
			s.first.CompareAndSwap(first, first+i+1) // or calls too short to get past the first nodes would never reach the others
			return failed
		}
	}
	return cmp.Or(refused.verdict(s), error(failed))
}

const firstPause = 50 * time.Millisecond

// Retry repeats try until it succeeds, is refused, or ctx ends. The pauses grow to a second.
func Retry(ctx context.Context, try func() error) error {
	var last error
	for wait := firstPause; ; wait = min(2*wait, time.Second) {
		err := try()
		if err == nil || errors.Is(err, ErrRefused) {
			return err
		}
		if ctx.Err() == nil || last == nil { // a try that was cut short says less
			last = err
		}
		Pause(ctx, wait+rand.N(wait/2))
		if ctx.Err() != nil {
			return fmt.Errorf("%w, after:\n%s", context.Cause(ctx), last.Error())
		}
	}
}

func Pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// Seconds returns the nodes that could bear one out, in the order in which to ask them.
func (s *Set) Seconds(to string) []string {
	others := slices.DeleteFunc(s.InTurn(), func(node string) bool { return node == to })
	failed := map[string]time.Time{}
	for node, at := range s.failedAt.Range {
		failed[node.(string)] = at.(time.Time)
	}
	slices.SortStableFunc(others, func(a, b string) int { return failed[a].Compare(failed[b]) })
	return others
}

// AskLast moves a node to the end of Seconds.
func (s *Set) AskLast(node string) { s.failedAt.Store(node, time.Now()) }
