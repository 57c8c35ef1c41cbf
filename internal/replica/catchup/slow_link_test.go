package catchup

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/peers"
)

// A sharedLink is a node's own. Each source that is sending gets an equal part of it, and sends one answer after another.
type sharedLink []*answer

type answer struct {
	peers.Ask
	// unsent is what is left of it, and framed what has come of its next frame.
	unsent, framed int
}

const frameBytes = 16 << 10

// send drops a repeat of an answer that is still on its way, as a real link does.
func (l *sharedLink) send(ask peers.Ask, bytes int) {
	if !slices.ContainsFunc(*l, func(a *answer) bool { return a.Ask == ask }) {
		*l = append(*l, &answer{Ask: ask, unsent: bytes})
	}
}

// carry returns the answers that so many more bytes complete.
func (l *sharedLink) carry(to *peers.Table, bytes int) (arrived []peers.Ask) {
	sending := map[chain.Key]*answer{}
	for _, a := range slices.Backward(*l) {
		sending[a.To] = a
	}
	for _, a := range sending {
		if a.framed += bytes / len(sending); a.framed >= frameBytes {
			to.Arriving(a.To, a.framed)
			a.framed = 0
		}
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
	// drip is the Mbit/s of junk that each liar sends from then on, when it is asked. The link must have room for that.
	drip int
	seed uint64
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
	for range j.seed {
		r.Peers.Draw()
	}
	var link sharedLink
	dripping := map[chain.Key]bool{}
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
			} else if j.drip > 0 && answersFor[ask.To] == j.honestly {
				dripping[ask.To] = true
			}
		}
		for liar := range dripping {
			r.Peers.Arriving(liar, j.drip*125*int(tick.Milliseconds()))
		}
		for _, ask := range link.carry(r.Peers, j.megabits*125*int(tick.Milliseconds())) {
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
	slow.Test(t)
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
	slow.Test(t)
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

// The pace takes 4 Mbit/s, or 52 for the large batches.
func TestCopiesOfTheNextOrphansDoNotChokeAVerySlowLink(t *testing.T) {
	slow.Test(t)
	for _, others := range []int{0, 21} { // with 21, the holders are no quorum
		for _, j := range []joiner{{megabits: 4}, {megabits: 6}, {megabits: 54, count: 40_000}, {megabits: 54, count: 130_000}, {megabits: 80, count: 130_000}} {
			j.sources, j.others = 10, others
			if err := fetchOrphans(j); err != nil {
				t.Errorf("%d others: %v", others, err)
			}
		}
	}
}

// Junk looks like an answer on a slow link, until it has had its overtime.
func TestDrippingLiarsCannotUseUpTheWaitOfAJoiner(t *testing.T) {
	slow.Test(t)
	for _, j := range []joiner{{sources: 3, liars: 1}, {sources: 21, liars: 7}, {sources: 50, liars: 49, others: 100}} {
		for _, j.count = range []int{3000, 130_000} {
			for _, j.drip = range []int{1, 8} {
				j.megabits = 1000
				if err := fetchOrphans(j); err != nil {
					t.Errorf("%d liars drip %d Mbit/s: %v", j.liars, j.drip, err)
				}
			}
		}
	}
}
