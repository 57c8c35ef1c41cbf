package nodes

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/patience"
)

func three() *Set { return New(new(chain.Genesis), []string{"a", "b", "c"}, 2, time.Second, nil) }

func TestMostOfTheNodesThatAnswerSetTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := three()
		say := func(ahead time.Duration, nodes ...string) {
			for _, node := range nodes {
				s.clocks.note(node, &http.Response{Header: http.Header{"Date": {time.Now().Add(ahead).UTC().Format(http.TimeFormat)}}})
			}
		}
		want := func(ahead time.Duration) {
			t.Helper()
			if got := time.Until(s.Now()); got != ahead {
				t.Errorf("the time is moved by %s, want %s", got, ahead)
			}
		}
		say(time.Hour, "a", "b", "c")
		say(0, "d", "e")
		want(time.Hour)
		time.Sleep(2 * readingLasts)
		say(0, "d", "e")
		want(0)
	})
}

func TestWhenASweepIsRefused(t *testing.T) {
	no, lack, down := api.Refuse(api.CodeExpired, "no"), api.Refuse(api.CodeNotFound, "no"), errors.New("down")
	for name, c := range map[string]struct {
		a, b, c error
		refused bool
	}{
		"by one":           {no, down, down, false},
		"by the witnesses": {no, down, no, true},
		"by the witnesses, while another takes it": {no, no, nil, false},
		"by most that lack it":                     {lack, lack, down, false},
		"by all that lack it":                      {lack, lack, lack, true},
	} {
		says := map[string]error{"a": c.a, "b": c.b, "c": c.c}
		if err := three().Sweep(t.Context(), func(node string) error { return says[node] }); errors.Is(err, ErrRefused) != c.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestLaterCallsStartAtANodeThatWorks(t *testing.T) {
	s := three()
	must.Pass(t, s.Sweep(t.Context(), func(node string) error { return map[string]error{"a": errors.New("down")}[node] }))
	s.PassOver([]string{"a"})
	if got := s.InTurn(); !slices.Equal(got, []string{"b", "c", "a"}) {
		t.Errorf("the order is %v", got)
	}
	if s.PassOver([]string{"b", "c"}); s.InTurn()[0] != "a" {
		t.Errorf("the order is %v", s.InTurn())
	}
}

func TestWhatEndsAPersistentCall(t *testing.T) {
	cause, down, no := errors.New("the cause"), errors.New("down"), api.Refuse(api.CodeExpired, "no")
	for name, c := range map[string]struct{ a, b, c, want error }{
		"a halt":                                 {Halt(cause), nil, nil, cause},
		"an archive":                             {Pruned{cause}, Pruned{cause}, nil, nil},
		"all have pruned":                        {Pruned{cause}, Pruned{cause}, Pruned{cause}, cause},
		"the only one that may know is silent":   {Pruned{cause}, Pruned{cause}, down, ErrSilent},
		"not one node's word that it has pruned": {Pruned{cause}, down, down, context.DeadlineExceeded},
		"the witnesses' refusal":                 {down, no, no, ErrRefused},
		"not one node's refusal":                 {no, down, down, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			says := map[string]error{"a": c.a, "b": c.b, "c": c.c}
			if _, err := Persist(ctx, three(), func(_ context.Context, turn *Turn) (any, error) { return nil, says[turn.Node] }); !errors.Is(err, c.want) {
				t.Errorf("%s: got %v, want %v", name, err, c.want)
			}
		})
	}
}

func TestASilentNodeIsGoneRoundWithinABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := three()
		// call returns the node that answered, and how many were asked. The first one takes some time, and the others none.
		call := func(takes time.Duration) (winner string, asked int32) {
			var attempts atomic.Int32
			return must.Get(Persist(t.Context(), s, func(ctx context.Context, turn *Turn) (string, error) {
				if turn.Await(Proof); attempts.Add(1) == 1 {
					Pause(ctx, takes)
				}
				return turn.Node, ctx.Err()
			})), attempts.Load()
		}
		if winner, asked := call(patience.Silence - time.Millisecond); winner != "a" || asked != 1 {
			t.Errorf("%s won among %d", winner, asked)
		}
		began := time.Now()
		if winner, _ := call(time.Minute); winner != "b" || time.Since(began) != patience.Silence || s.InTurn()[0] != "b" {
			t.Errorf("%s won after %s, and the order is %v", winner, time.Since(began), s.InTurn())
		}
		var extra int32
		for range 1000 {
			_, asked := call(time.Second)
			extra += asked - 1
		}
		if extra < 100 || extra > 110 {
			t.Errorf("1,000 slow calls asked %d more nodes", extra)
		}
	})
}

func TestAPaceThatIsUsualIsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := three()
		var attempts atomic.Int32
		for range 30 {
			attempts.Store(0)
			must.Get(Persist(t.Context(), s, func(ctx context.Context, turn *Turn) (any, error) {
				answered := turn.Await(Finality)
				attempts.Add(1)
				if Pause(ctx, 2*time.Second); ctx.Err() == nil {
					answered()
				}
				return nil, ctx.Err()
			}))
		}
		if limit := s.hedging.waits[Finality].Limit(); attempts.Load() != 1 || limit < 2*time.Second || limit > 2*time.Second+patience.Silence {
			t.Errorf("the last call asked %d nodes, and the limit is %s", attempts.Load(), limit)
		}
	})
}

func TestEveryCallLeavesALostNodeOnceAnotherHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := three(), time.Now()
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() {
				must.Get(Persist(t.Context(), s, func(ctx context.Context, turn *Turn) (any, error) {
					answered := turn.Await(Proof)
					if Pause(ctx, map[string]time.Duration{"a": time.Minute, "b": 10 * time.Millisecond}[turn.Node]); ctx.Err() == nil {
						answered()
					}
					return nil, ctx.Err()
				}))
			})
		}
		if calls.Wait(); time.Since(began) > 3*patience.Silence/2 {
			t.Errorf("the last call took %s", time.Since(began))
		}
	})
}
