package catchup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/peers"
)

// A sharedLink is a node's own. Each source that is sending gets an equal part of it, and sends one answer after another.
type sharedLink []*answer

type answer struct {
	peers.Ask
	unsent int
}

// carry returns the answers that so many more bytes complete.
func (l *sharedLink) carry(bytes int) (arrived []peers.Ask) {
	sending := map[chain.Key]*answer{}
	for _, a := range slices.Backward(*l) {
		sending[a.To] = a
	}
	for _, a := range sending {
		a.unsent -= bytes / len(sending)
	}
	*l = slices.DeleteFunc(*l, func(a *answer) bool {
		if a.unsent <= 0 {
			arrived = append(arrived, a.Ask)
		}
		return a.unsent <= 0
	})
	return arrived
}

// fetchOrphans fails as the carry does, once it is 8 s behind one batch a second. That pace takes 4 Mbit/s.
func fetchOrphans(sources, megabits int) error {
	const length, count, tick = 200, 3000, 10 * time.Millisecond
	r := newRig(0, sources+1)
	r.Chain, r.state = chainstatetest.NewOf(length, count)
	r.Machine.Chain, r.goal.Fork = r.state, 1
	r.Commit(r.state, length)
	for i := range sources {
		r.net.Say(i+1, wire.Status{Oldest: 1, Held: length})
	}
	var link sharedLink
	var behind time.Duration
	for !r.state.Holds(r.Blocks[length].Tip) && behind < 8*time.Second {
		r.net.Wait(tick)
		behind += tick
		for _, ref := range r.Step(r.goal).Add {
			r.state.Store(r.Batches[ref.Seq])
			behind = max(behind-time.Second, 0)
		}
		for _, ask := range r.net.TakeAsks() {
			if !slices.ContainsFunc(link, func(a *answer) bool { return a.Ask == ask }) {
				link = append(link, &answer{ask, count * chain.EntrySize})
			}
		}
		for _, ask := range link.carry(megabits * 125 * int(tick.Milliseconds())) {
			if b := r.state.Batch(ask.Want.ID); b.Stage == chainstate.Missing {
				r.Peers.Get(ask.To).Answered(peers.QuestionOf(ask.Want))
				r.state.BeginCheck(ask.Want.ID)
				r.state.Verified(&chain.Batch{Header: b.Header})
			}
		}
	}
	if !r.state.Holds(r.Blocks[length].Tip) {
		return fmt.Errorf("with %d sources and %d Mbit/s, the carry would time out", sources, megabits)
	}
	return nil
}

func TestCopiesFromManySourcesDoNotChokeASlowLink(t *testing.T) {
	if err := errors.Join(fetchOrphans(3, 12), fetchOrphans(10, 12), fetchOrphans(99, 12), fetchOrphans(99, 20), fetchOrphans(99, 40)); err != nil {
		t.Error(err)
	}
}

// The next two batches must be asked for again at each timeout, or silent liars could run the carry's wait out.
func TestOpenCopiesOfTheNextOrphansChokeAVerySlowLink(t *testing.T) {
	openbug.Expect(t, fetchOrphans(99, 6))
}
