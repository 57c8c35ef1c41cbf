// Package attendance decides whom the anchor suspends, and when it rescues a chain that has no quorum left. Its only evidence is each
// key's own signed polls, since a prover can leave votes out of a certificate. It has no clock, and only the leader keeps one.
//
// Safety does not rest on it: any two quorums share a third of the whole stake, whoever is listed. A mistake here costs a reset.
package attendance

import (
	"maps"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

const (
	// silentAfter is two polls' time, so a node that is up is never silent.
	silentAfter = 10 * time.Second
	// replayLife is how long a poll may lack an entry and still be a sign of life. It bears no date, so anyone could send it again.
	replayLife = time.Minute
	// longestPause between two looks shows that the leader itself was stalled.
	longestPause = 5 * time.Second
)

// A Poll is a key's signed word on its node.
type Poll struct {
	Key chain.Key
	// Entries counts those that it holds, and Saved those on its disk.
	Entries, Saved uint64
	Able           bool
}

// A Register holds what one leader has heard. The zero value is empty.
type Register struct {
	keys map[chain.Key]record
	now  time.Time
	// listening is since when the leader has run without a pause, and heard over a third of the stake. No silence counts from before.
	listening   time.Time
	hearsAThird bool
	// progress is the required fork and the checkpoint's height, which have stood since movedAt.
	progress anchor.Progress
	movedAt  time.Time
	// listedAt and recalledAt are when this leader last posted a list, and last recalled suspended keys.
	listedAt, recalledAt time.Time
}

type record struct {
	// seated is when the leader first saw the key in a set, or last on the list. heard and able are the times of its last such polls.
	seated, heard, able time.Time
	// ableFrom begins its present run of able polls, or is zero.
	ableFrom time.Time
	saved    uint64
}

// Hear takes a poll whose entries are a part of the log.
func (r *Register) Hear(now time.Time, date chain.Time, log *anchor.Log, p Poll) {
	was, known := r.keys[p.Key]
	if !known && !log.HasStake(p.Key) {
		return
	}
	if next := log.Entries(p.Entries, 1); p.Entries < log.First() || (len(next) > 0 && date.Sub(next[0].Time) > replayLife) {
		return
	}
	is := record{seated: was.seated, heard: now, able: was.able, saved: max(was.saved, p.Saved)}
	if p.Able {
		if is.able, is.ableFrom = now, was.ableFrom; is.ableFrom.IsZero() || now.Sub(was.able) >= silentAfter {
			is.ableFrom = now
		}
	}
	r.put(p.Key, is)
}

func (r *Register) put(key chain.Key, is record) {
	if r.keys == nil {
		r.keys = map[chain.Key]record{}
	}
	r.keys[key] = is
}

// look moves the register's time on, and keeps a record for just the keys that have a seat or poll.
func (r *Register) look(now time.Time, log *anchor.Log) {
	paused := now.Sub(r.now) > longestPause
	r.now = now
	hasSeat, listed := map[chain.Key]bool{}, log.SuspendedAt(log.Registrations())
	for _, cursor := range []uint64{log.Required(), log.Registrations()} {
		for _, v := range log.SetAt(cursor).Seated() {
			hasSeat[v.Key] = true
			if is := r.keys[v.Key]; is.seated.IsZero() || listed.Has(v.Key) {
				is.seated = now
				r.put(v.Key, is)
			}
		}
	}
	maps.DeleteFunc(r.keys, func(key chain.Key, _ record) bool { return !hasSeat[key] && !r.polls(key) })

	whole := log.SetListing(log.Required(), nil)
	if r.hearsAThird = whole.MeetsEveryQuorum(whole.StakeOf(r.polls)); paused || !r.hearsAThird {
		r.listening = now
	}
	if progress := (anchor.Progress{Fork: log.Fork(), Height: log.Checkpoint().Height}); paused || progress != r.progress {
		r.progress, r.movedAt = progress, now
	}
}

// since returns how long ago the latest of some moments was, counting only the time for which the leader has listened.
func (r *Register) since(moments ...time.Time) time.Duration {
	least := r.now.Sub(r.listening)
	for _, moment := range moments {
		least = min(least, r.now.Sub(moment))
	}
	return least
}

func (r *Register) polls(key chain.Key) bool { return r.now.Sub(r.keys[key].heard) < silentAfter }

func (r *Register) isAble(key chain.Key) bool {
	return r.polls(key) && !r.keys[key].ableFrom.IsZero()
}

// Witnessed reports that a block of the required fork may become final. After a rescue, or a reset that changed the list, the old sets
// must first have witnesses that saved it. Any roll call that goes on without the reset, even beside this anchor, then meets one.
func (r *Register) Witnessed(log *anchor.Log) bool {
	if log.Checkpoint().Fork == log.Fork() {
		return true
	}
	opening := log.Opening(log.Fork()).Index
	return areWitnesses(log.Replaced(log.Required()), func(key chain.Key) bool { return r.keys[key].saved > opening })
}

func areWitnesses(sets []*chain.Set, has func(chain.Key) bool) bool {
	for _, set := range sets {
		if !anchor.AreWitnesses(set, has) {
			return false
		}
	}
	return true
}
