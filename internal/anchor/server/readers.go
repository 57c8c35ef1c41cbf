package server

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

// readers holds what each node said in its last poll.
type readers struct {
	mu   sync.Mutex
	last map[chain.Key]poll
	// voted is when a new proof last showed each key's vote. Its node may not reach the anchor.
	voted map[chain.Key]time.Time
	// voteLife outlasts the time between two proofs.
	voteLife time.Duration
}

type poll struct {
	saved uint64
	able  bool
	at    time.Time
}

// note takes a signed holding that check has passed. A node that has lost its disk says less than before.
func (c *readers) note(h *remote.Holding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last[h.Reader] = poll{min(h.Saved, h.Len), h.Able, time.Now()}
}

// hangUp notes that a node has dropped its poll, as one that is killed does.
func (c *readers) hangUp(key chain.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last[key] = poll{saved: c.last[key].saved}
}

func (c *readers) noteVotes(set *chain.Set, signers []uint16) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range signers {
		c.voted[set.At(int(i)).Key] = time.Now()
	}
}

// voteLeft returns how much longer a key counts as voting.
func (c *readers) voteLeft(key chain.Key) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(time.Until(c.voted[key].Add(c.voteLife)), 0)
}

func (c *readers) of(key chain.Key) poll {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last[key]
}

func (c *readers) isUp(key chain.Key) bool { return time.Since(c.of(key).at) < remote.PollLife }

// sweep forgets those that have gone silent, unless they are in a set.
func (c *readers) sweep(set *chain.Set) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.last, func(key chain.Key, p poll) bool { return !set.Has(key) && time.Since(p.at) >= remote.PollLife })
	maps.DeleteFunc(c.voted, func(_ chain.Key, at time.Time) bool { return time.Since(at) >= c.voteLife })
}

// saved counts the entries that a quorum of a set has on its disks. Those survive the loss
// of the anchor's, since every roll call of that set meets an honest holder.
func (c *readers) saved(set *chain.Set) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	var stake chain.Stake
	for _, v := range slices.SortedFunc(slices.Values(set.Members()), func(a, b chain.Validator) int { return cmp.Compare(c.last[b.Key].saved, c.last[a.Key].saved) }) {
		if stake += v.Stake; set.IsQuorum(stake) {
			return c.last[v.Key].saved
		}
	}
	return 0
}

// copied counts the registrations that a quorum has saved, as it has for an anchored block.
func (s *service) copied(log *anchor.Log) uint64 {
	count, anchored := log.Registrations(), log.Checkpoint().Cursor
	for _, e := range slices.Backward(log.Entries(s.readers.saved(s.latest.Load().signers), math.MaxInt)) {
		if count == anchored {
			break
		}
		if e.Registration != nil {
			count--
		}
	}
	return count
}
