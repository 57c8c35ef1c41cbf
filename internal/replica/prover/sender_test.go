package prover

import (
	"log/slog"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
)

func TestAProofIsSentUnlessItsBlocksOrItsForkAreGone(t *testing.T) {
	var clock alarm.Alarm
	var readErr error
	var answers []bool
	queue := jobstest.New()
	s := NewSender(SenderConfig{
		Clock: &clock, Jobs: queue.Runner, Chain: chainstate.New(), Log: slog.New(slog.DiscardHandler),
		Commits: func(chain.Height, int) (func() ([]chain.Certificate, error), int) {
			return func() ([]chain.Certificate, error) { return make([]chain.Certificate, 1), readErr }, 1
		},
		Prove:    func(_ []chain.Certificate, _ []anchor.Custodian, done func(error)) { done(nil) },
		Words:    func() Words { return Words{} },
		Answered: func(accepted bool) { answers = append(answers, accepted) },
	})
	turn := func() {
		t.Helper()
		clock.Set(clock.Now().Add(repeatAfter))
		s.Step(&View{Now: clock.Now(), Head: 9, Rota: func(uint64) chain.Rota { return nil }, Cedes: func(chain.Key) bool { return false }})
		if queue.Len() != 1 {
			t.Fatal("its turn began no proof")
		}
	}
	for _, readErr = range []error{reclog.ErrDropped, nil} {
		turn()
		queue.Drain()
	}
	turn()
	s.Close()
	queue.Drain()
	if !slices.Equal(answers, []bool{true}) || queue.Err() != nil {
		t.Errorf("the anchor answered %v, and the node stops for %v", answers, queue.Err())
	}
}
