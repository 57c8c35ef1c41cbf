package follow

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// logPatience is how long the tree may take to bring an entry that is known to exist, or is due.
	logPatience = 2 * time.Second
	// readFor keeps a follower at the anchor for a while, or upstreams that relay nothing would delay every entry.
	readFor = 30 * time.Second
)

// logWatch notices that the tree does not bring the anchor's log. An upstream may withhold it or have
// pruned it, or this node's copy may end in entries that a restore of the anchor has lost.
type logWatch struct {
	// vouched is a length that an honest validator's copy has. The node has been short of awaited since awaitedAt.
	vouched, awaited uint64
	awaitedAt        chain.Time
	readsUntil       chain.Time
}

func (l *logWatch) hear(set *chain.Set, words []wire.Word) {
	lengths := make([]uint64, set.Len())
	for _, w := range words {
		i, _ := set.Index(w.Key)
		lengths[i] = w.Entries
	}
	l.vouched = set.Reached(set.MeetsEveryQuorum, func(i int) uint64 { return lengths[i] })
}

func (t *Tree) watchLog() {
	l := &t.log
	if t.view.Entries >= min(l.awaited, l.vouched) {
		l.awaited, l.awaitedAt = l.vouched, t.now()
	} else if t.now().Sub(l.awaitedAt) >= logPatience {
		l.readsUntil = t.now().Add(readFor)
	}
}

// BringsLog reports that the node need not call the anchor. An epoch that fails to end counts against the
// tree too: a reset is for a set that has turned hostile, and its words would never tell of one.
func (t *Tree) BringsLog() bool {
	return t.role.Follows() && t.role != Reserve && t.Current() && t.now() >= t.log.readsUntil && t.now() < t.view.EpochEnds.Add(logPatience)
}
