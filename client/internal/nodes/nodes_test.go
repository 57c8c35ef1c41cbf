package nodes

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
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
		"a halt":                                  {Halt(cause), nil, nil, cause},
		"an archive":                              {Pruned{cause}, Pruned{cause}, nil, nil},
		"all have pruned":                         {Pruned{cause}, Pruned{cause}, Pruned{cause}, cause},
		"the only one that may know is silent":    {Pruned{cause}, Pruned{cause}, down, ErrSilent},
		"not one node's word that it has pruned":  {Pruned{cause}, down, down, context.DeadlineExceeded},
		"no refusal, if a node holds the payment": {Holding{cause}, no, no, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			says := map[string]error{"a": c.a, "b": c.b, "c": c.c}
			if err := three().Persist(ctx, func(node string) error { return says[node] }); !errors.Is(err, c.want) {
				t.Errorf("%s: got %v, want %v", name, err, c.want)
			}
		})
	}
}
