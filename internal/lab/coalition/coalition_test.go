package coalition

import (
	"math/rand/v2"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/keys"
)

// A table is a World of one height, in which every move takes effect at once.
type table struct {
	set  *chain.Set
	sent []*wire.Message
}

func (*table) Now() chain.Time                                                               { return 0 }
func (*table) After(_ time.Duration, move func())                                            { move() }
func (w *table) Send(_, _ chain.Key, m *wire.Message)                                        { w.sent = append(w.sent, m) }
func (*table) Contest(chain.Fork, chain.Height) (Contest, bool)                              { return Contest{}, false }
func (*table) Batch(chain.BatchRef) *chain.Batch                                             { return nil }
func (*table) Redraw(chain.Key, chain.Header) (block chain.Header, next chain.Rota, ok bool) { return }
func (*table) Played(string)                                                                 {}

// seat gives the first stake to a member, and the others to honest validators that are up.
func seat(seed uint64, stakes ...chain.Stake) (*Coalition, *table) {
	w := &table{}
	c := New(w, chain.Hash{}, rand.New(rand.NewPCG(seed, 0)))
	var validators []chain.Validator
	for i, stake := range stakes {
		key := keys.FromSeed(chain.Hash{byte(i)})
		validators = append(validators, chain.Validator{Key: key.Public(), Stake: stake})
		if i == 0 {
			c.Enlist(key)
		} else {
			c.Observe(key.Public(), &wire.Message{Status: &wire.Status{Height: 3}})
		}
	}
	w.set = chain.NewSet(validators, len(validators))
	return c, w
}

func TestCampsSitOnTheirThresholds(t *testing.T) {
	c, w := seat(0, 30, 10, 10, 10, 10, 10, 10, 10)
	for size, want := range map[threshold]chain.Stake{oneNode: 10, mostSpared: 30, fewestBlocking: 40, fewestCompleting: 40} {
		few := c.choose(w.set, c.live(w.set), size)
		if got := w.set.StakeOf(func(key chain.Key) bool { return few[key] == theFew }); got != want {
			t.Errorf("threshold %d chose %d of the stake, want %d", size, got, want)
		}
	}
}

func TestAMembersOwnNodeGivesNothingAway(t *testing.T) {
	for seed := range uint64(50) {
		c, w := seat(seed, 1, 1, 1, 1)
		c.Censor(chain.Key{}, c.live(w.set)[0], &wire.Message{
			Status: &wire.Status{Height: 9}, Votes: []chain.Vote{{}}, Proposal: &wire.Proposal{}, Batch: &chain.Batch{},
			Valid: &chain.Certificate{}, Commits: []chain.Certificate{{}}, Survey: &wire.Survey{Height: 9},
		})
		if len(w.sent) != 1 {
			t.Fatalf("seed %d: %d messages went out", seed, len(w.sent))
		}
		m := w.sent[0]
		if m.Votes != nil || m.Proposal != nil || m.Batch != nil || m.Valid != nil || m.Commits != nil || m.Status.Height == 9 || m.Survey.Height == 9 {
			t.Errorf("seed %d: sent %+v", seed, m)
		}
	}
}
