package spread

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

func TestABatchFitsThisNodeAndAQuorumWhateverTheOthersSay(t *testing.T) {
	const batch = 1 << 19
	for name, c := range map[string]struct {
		own, said uint64
		// Of 20 equal validators, so many say that speed, and so many more don't vote.
		saying, absent int
		limit          int
	}{
		"nobody is strained":             {limit: batch},
		"this node is slow":              {own: 9000, limit: 9000},
		"under a third say little":       {said: 1, saying: 6, limit: batch},
		"over a third are slow":          {said: 9000, saying: 7, limit: 9000},
		"a lost site makes one needed":   {said: 9000, saying: 1, absent: 6, limit: 9000},
		"the needed one says too little": {said: 1, saying: 1, absent: 6, limit: 1024},
		"no quorum is heard":             {own: 9000, absent: 7, limit: 9000},
		"all say too much":               {said: 1 << 63, saying: 19, limit: batch},
	} {
		r := newRigOf(self, batch, equalStakes...)
		r.SetSpeed(c.own)
		for i := range c.saying + c.absent {
			r.Say(1+i, wire.Status{Voting: i < c.saying, Speed: c.said})
		}
		if limit := r.Streamer.Limit(0); limit != c.limit {
			t.Errorf("%s: the limit is %d, and should be %d", name, limit, c.limit)
		}
	}
}

func TestFailedRoundsLowerTheLimitOnlyForTheirHeight(t *testing.T) {
	r := newRigOf(self, 1<<19, equalStakes...)
	r.SetSpeed(64_000)
	for failed, limit := range []int{64_000, 32_000, 16_000, 8000, 2048} {
		if got := r.Streamer.Limit(failed); got != limit {
			t.Errorf("after %d failed rounds the limit is %d, and should be %d", failed, got, limit)
		}
	}
	r.state.JumpTo(chain.Header{Height: 1})
	r.SetSpeed(70_000)
	if got := r.Streamer.Limit(0); got != 70_000 {
		t.Errorf("the next height's limit is %d", got)
	}
}
