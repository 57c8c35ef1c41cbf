package startup

import (
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A footing is what decides whose word a node takes: that of the set, and that of the anchor's key.
type footing struct {
	fork          chain.Fork
	registrations uint64
	handovers     int
	// empty is no footing to go by, since the founders may have left long ago.
	empty bool
}

func footingOf(log *anchor.Log) footing {
	return footing{log.Fork(), log.Registrations(), len(log.Keys().Handovers), log.Len() == 0}
}

// An askedStart is an entry that the node asked for when its log had so many.
type askedStart struct {
	key    chain.Key
	record chain.Hash
	after  uint64
}

// AwaitStart says that the node is asking the anchor to log a record's name or a challenge, which it has made since its start.
// That proves nothing if the footing has moved, since a peer may have forged the set that the node has surveyed.
func (f *Freshness) AwaitStart(key chain.Key, record chain.Hash) {
	if !f.fresh && !f.loaded.empty && footingOf(f.log) == f.loaded {
		f.start = askedStart{key, record, f.log.Len()}
	}
}

// ReadStart takes that entry for a head, once the log holds it. The anchor can have signed it only since this start.
func (f *Freshness) ReadStart(now chain.Time) {
	asked := f.start
	if asked.record.IsZero() || f.fresh {
		return
	}
	since := f.log.Entries(asked.after, math.MaxInt)
	at := slices.IndexFunc(since, func(e anchor.Entry) bool { return e.Repeats(asked.key, asked.record) })
	if at < 0 {
		f.start.after = f.log.Len()
		return
	}
	f.start = askedStart{}
	// A head comes with the anchor's time, without which a clock that is ahead would date batches.
	if f.fault != nil || f.AwaitsHandover() || now.Sub(since[at].Time) > slowestReader {
		return
	}
	// A fork that opened before the entry may be younger than the head that is on its way, and would then free the node.
	old := f.loaded.fork
	if f.log.Fork() == old || (f.log.FirstFork() <= old && f.log.Opening(old+1).Index > since[at].Index) {
		f.fresh, f.oldFork = true, old
	}
}
