package catchup

import (
	"cmp"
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

// send drops a repeat of an answer that is still on its way, as a real link does.
func (l *sharedLink) send(ask peers.Ask, bytes int) {
	if !slices.ContainsFunc(*l, func(a *answer) bool { return a.Ask == ask }) {
		*l = append(*l, &answer{ask, bytes})
	}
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

// A joiner fetches a snapshot, or 200 orphans of count payments, over its own link. Some validators claim them, and the others do not.
type joiner struct {
	megabits, count, sources, others int
	// The first sources are liars, which answer only for so long.
	liars    int
	honestly time.Duration
	// deafened says that a source's statuses wait behind the piece that it is sending.
	deafened bool
}

// fetchOrphans fails as the carry does, once it is 8 s behind its pace. For batches of 3,000 that takes 4 Mbit/s.
func fetchOrphans(j joiner) error {
	const length, tick = 200, 10 * time.Millisecond
	count := cmp.Or(j.count, 3000)
	r := newRig(0, 1+j.sources+j.others)
	r.Chain, r.state = chainstatetest.NewOf(length, uint32(count))
	r.Machine.Chain, r.goal.Fork = r.state, 1
	r.Commit(r.state, length)
	answersFor := map[chain.Key]time.Duration{}
	for i := range j.sources {
		key := r.net.Say(i+1, wire.Status{Oldest: 1, Held: length}).Key
		if answersFor[key] = time.Hour; i < j.liars {
			answersFor[key] = j.honestly
		}
	}
	var link sharedLink
	for passed, behind := tick, tick; !r.state.Holds(r.Blocks[length].Tip); passed, behind = passed+tick, behind+tick {
		if behind > 8*time.Second {
			return fmt.Errorf("with %d sources, batches of %d and %d Mbit/s, the carry would time out", j.sources, count, j.megabits)
		}
		r.net.Wait(tick)
		for _, ref := range r.Step(r.goal).Add {
			r.state.Store(r.Batches[ref.Seq])
			behind = max(behind-max(time.Second, time.Duration(count)*25*time.Microsecond), 0)
		}
		for _, ask := range r.net.TakeAsks() {
			if passed < answersFor[ask.To] {
				link.send(ask, count*chain.EntrySize)
			}
		}
		for _, ask := range link.carry(j.megabits * 125 * int(tick.Milliseconds())) {
			if b := r.state.Batch(ask.Want.ID); b.Stage == chainstate.Missing {
				r.Peers.Get(ask.To).Answered(peers.QuestionOf(ask.Want))
				r.state.BeginCheck(ask.Want.ID)
				r.state.Verified(&chain.Batch{Header: b.Header})
			}
		}
	}
	return nil
}

func TestCopiesFromManySourcesDoNotChokeASlowLink(t *testing.T) {
	for _, megabits := range []int{6, 12, 20, 40} {
		for _, sources := range []int{3, 10, 99} {
			if err := fetchOrphans(joiner{megabits: megabits, sources: sources}); err != nil {
				t.Error(err)
			}
		}
	}
}

// The liars fall silent once late answers have made the joiner patient. In the last case they hide the only holder.
func TestLiarsCannotUseUpTheWaitOfAJoinerOnASlowLink(t *testing.T) {
	for _, j := range []joiner{{sources: 3, liars: 1}, {sources: 21, liars: 7}, {sources: 11, liars: 10, others: 21}} {
		for _, j.megabits = range []int{8, 15} {
			for _, j.honestly = range []time.Duration{0, 3 * time.Second} {
				if err := fetchOrphans(j); err != nil {
					t.Errorf("%d liars stop after %s: %v", j.liars, j.honestly, err)
				}
			}
		}
	}
}

// Among claimants that are no quorum the search must widen, and no source may have over 2.4 s, or liars could run the carry's wait out.
// The large batches' pace takes 52 Mbit/s.
func TestOpenCopiesOfTheNextOrphansChokeAVerySlowLink(t *testing.T) {
	for name, j := range map[string]joiner{
		"holders that are no quorum": {megabits: 6, sources: 10, others: 21},
		"large batches":              {megabits: 80, sources: 10, count: 130_000},
	} {
		t.Run(name, func(t *testing.T) { openbug.Expect(t, fetchOrphans(j)) })
	}
}
