package service

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/release"
)

// readers holds what each node said in its last poll.
type readers struct {
	clock *steadyClock
	polls Poll
	last  map[chain.Key]poll
	// voted is when a new proof last showed each key's vote. Its node may not reach the anchor.
	voted map[chain.Key]time.Time
	// voteLife outlasts the time between two proofs.
	voteLife func() time.Duration
}

type poll struct {
	number Poll
	saved  authority.Saved
	able   bool
	build  release.Build
	at     time.Time
}

func newReaders(clock *steadyClock, a *authority.Authority) readers {
	voteLife := func() time.Duration { return max(remote.PollLife, 3*a.Log().Rules().BlockInterval) }
	return readers{clock: clock, last: map[chain.Key]poll{}, voted: map[chain.Key]time.Time{}, voteLife: voteLife}
}

// note takes a signed holding. A node that has lost its disk says less than before.
func (c *readers) note(h *remote.Holding) Poll {
	c.polls++
	c.last[h.Reader] = poll{c.polls, SavedBy(h), h.Able, h.Build, c.clock.Steady()}
	return c.polls
}

func (c *readers) hangUp(key chain.Key, number Poll) {
	if last, found := c.last[key]; found && last.number == number {
		c.last[key] = poll{saved: authority.Saved{Synced: last.saved.Synced}}
	}
}

func (c *readers) noteVotes(set *chain.Set, signers []uint16) {
	for _, i := range signers {
		c.voted[set.At(int(i)).Key] = c.clock.Steady()
	}
}

// voteLeft returns how much longer a key counts as voting.
func (c *readers) voteLeft(key chain.Key) time.Duration {
	return max(c.voteLife()-c.clock.since(c.voted[key]), 0)
}

func (c *readers) isUp(key chain.Key) bool { return c.clock.since(c.last[key].at) < remote.PollLife }

// sweep forgets those that have gone silent, unless they are in a set.
func (c *readers) sweep(set *chain.Set) {
	maps.DeleteFunc(c.last, func(key chain.Key, p poll) bool { return !set.Has(key) && c.clock.since(p.at) >= remote.PollLife })
	maps.DeleteFunc(c.voted, func(_ chain.Key, at time.Time) bool { return c.clock.since(at) >= c.voteLife() })
}

// saved counts the entries that a quorum of a set has on its disks. Those survive the loss
// of the anchor's, since every roll call of that set meets an honest holder.
func (c *readers) saved(set *chain.Set) uint64 {
	var stake chain.Stake
	for _, v := range slices.SortedFunc(slices.Values(set.Members()), func(a, b chain.Validator) int {
		return cmp.Compare(c.last[b.Key].saved.Synced, c.last[a.Key].saved.Synced)
	}) {
		if stake += v.Stake; set.IsQuorum(stake) {
			return c.last[v.Key].saved.Synced
		}
	}
	return 0
}

// savedByQuorum counts the entries that no restore can lose. Until a rescue has its witnesses, a roll call need meet nobody of its set.
func (m *member) savedByQuorum() uint64 {
	if m.turn.suspending.lacksWitnesses() {
		return 0
	}
	return m.turn.readers.saved(m.Signers())
}

// copied counts the registrations that a quorum has saved, as it has for an anchored block.
func (m *member) copied() uint64 {
	log := m.authority.Log()
	count, anchored := log.Registrations(), log.Checkpoint().Cursor
	for _, e := range slices.Backward(log.Entries(m.savedByQuorum(), math.MaxInt)) {
		if count == anchored {
			break
		}
		if e.Registration != nil {
			count--
		}
	}
	return count
}
