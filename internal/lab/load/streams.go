package load

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/internal/base/patience"
)

const (
	// usualStreams is how many nodes' events the clients follow. The first to tell of a block stops its payments' clocks.
	usualStreams = 3
	mostStreams  = 2 * usualStreams
	// silence is how long a stream may bring no event before its node is swapped for another.
	silence = 5 * time.Second
)

// A stream is one node's events.
type stream struct {
	node  int
	leave func()
	ended atomic.Bool
	// heardAt is when it last brought one, or was opened.
	heardAt atomic.Int64
}

// watchers choose the streams to follow. While news is late they open more beside them, as a wallet asks a second node.
type watchers struct {
	roster  *roster
	streams []*stream
	// news is the wait for it, and toldAt when it last came. The last stream was added at hedgedAt.
	news             patience.Wait
	budget           patience.Budget
	toldAt, hedgedAt time.Duration
}

func newWatchers(roster *roster, now time.Duration) *watchers {
	return &watchers{roster: roster, news: patience.ForCall(100*time.Millisecond, silence), toldAt: now, hedgedAt: now}
}

// step is told when news last came. It leaves the streams that are of no more use, and returns those to open.
func (w *watchers) step(now, toldAt time.Duration) (opened []*stream) {
	w.leave(func(s *stream) bool { return s.ended.Load() || now-time.Duration(s.heardAt.Load()) >= silence })
	usual := min(usualStreams, len(w.roster.nodes))
	if toldAt > w.toldAt {
		w.news.Observe(toldAt - w.toldAt)
		w.budget.Earn()
		if w.toldAt = toldAt; len(w.streams) > usual && now-w.hedgedAt >= w.news.Limit() {
			stalest := slices.MinFunc(w.streams, func(a, b *stream) int { return cmp.Compare(a.heardAt.Load(), b.heardAt.Load()) })
			w.leave(func(s *stream) bool { return s == stalest })
		}
	}
	open := func(pick func(avoid ...int) int) {
		var followed []int
		for _, s := range w.streams {
			followed = append(followed, s.node)
		}
		s := &stream{node: pick(followed...)}
		s.heardAt.Store(int64(now))
		w.streams, opened = append(w.streams, s), append(opened, s)
	}
	for len(w.streams) < usual {
		open(w.roster.pickEvenly)
	}
	if now-max(w.toldAt, w.hedgedAt) >= w.news.Limit() && len(w.streams) < min(mostStreams, len(w.roster.nodes)) && w.budget.Spend() {
		w.hedgedAt = now
		open(w.roster.pickLiveliest)
	}
	return opened
}

func (w *watchers) leave(unwanted func(*stream) bool) {
	w.streams = slices.DeleteFunc(w.streams, func(s *stream) bool {
		leaves := unwanted(s)
		if leaves {
			s.leave()
		}
		return leaves
	})
}
