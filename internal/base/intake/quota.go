package intake

import (
	"container/heap"
	"container/list"
	"io"
	"sync"
)

// A Quota bounds something that calls hold for as long as their clients like. One source may have all
// of it while nobody else wants any. Once it is full, a source that has less takes from the one that has most.
type Quota struct {
	name  string
	limit int64
	// revolving lets a source take from itself too, so that no newcomer is refused.
	revolving bool

	mu     sync.Mutex
	used   int64
	shares map[Source]*share
	ranks  heaviestFirst
}

// A share is what one source holds.
type share struct {
	used   int64
	weight float64
	// holds are in order of last use, so that the stalest is evicted first.
	holds list.List
	rank  int
}

func (s *share) load(more int64) float64 { return float64(s.used+more) / s.weight }

// heaviestFirst is a heap, since a full quota may have as many sources as places.
type heaviestFirst []*share

func (h heaviestFirst) Len() int           { return len(h) }
func (h heaviestFirst) Less(i, j int) bool { return h[i].load(0) > h[j].load(0) }

func (h heaviestFirst) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].rank, h[j].rank = i, j
}

func (h *heaviestFirst) Push(added any) {
	s := added.(*share)
	s.rank = len(*h)
	*h = append(*h, s)
}

func (h *heaviestFirst) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// NewQuota returns a quota of limit things. Their name goes into its refusals.
func NewQuota(limit int64, name string) *Quota {
	return &Quota{name: name, limit: limit, shares: map[Source]*share{}}
}

// Used returns how much is taken now.
func (b *Quota) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// A Hold is what one call has taken of a quota.
type Hold struct {
	quota  *Quota
	client Client
	taken  int64
	place  *list.Element
	// lost says why the hold was evicted, if it was.
	lost error
}

// Take returns a hold on n things, which the caller must release.
func (b *Quota) Take(client Client, n int) (*Hold, error) {
	h := &Hold{quota: b, client: client}
	return h, h.take(int64(n))
}

// take lets one hold alone pass the limit, or it could never be served.
func (h *Hold) take(n int64) error {
	b := h.quota
	b.mu.Lock()
	defer b.mu.Unlock()
	if h.lost != nil {
		return h.lost
	}
	for b.used+n > b.limit && b.used > h.taken {
		victim := b.victimFor(h.client, n)
		if victim == nil {
			return h.client.Refuse(b.name, "this server is at its limit of %d %s", b.limit, b.name)
		}
		victim.release()
		victim.lost = victim.client.Refuse(b.name, "this server is at its limit of %d %s, and %s held the most",
			b.limit, b.name, victim.client.Source)
		victim.client.evict(victim.lost)
	}
	own := b.shares[h.client.Source]
	if own == nil {
		own = &share{weight: h.client.Weight}
		b.shares[h.client.Source] = own
		heap.Push(&b.ranks, own)
	}
	if h.place == nil {
		h.place = own.holds.PushBack(h)
	}
	own.holds.MoveToBack(h.place)
	h.taken, own.used, b.used = h.taken+n, own.used+n, b.used+n
	heap.Fix(&b.ranks, own.rank)
	return nil
}

// victimFor returns the stalest hold of the source that has most, if that is more than the client would have.
func (b *Quota) victimFor(client Client, n int64) *Hold {
	most := float64(n) / client.Weight
	if own := b.shares[client.Source]; own != nil {
		most = own.load(n)
	}
	if b.revolving {
		most = 0
	}
	if heaviest := b.ranks[0]; heaviest.load(0) > most {
		return heaviest.holds.Front().Value.(*Hold)
	}
	return nil
}

// Release gives back all that the hold has.
func (h *Hold) Release() {
	h.quota.mu.Lock()
	defer h.quota.mu.Unlock()
	h.release()
}

// Evicted reports that the hold has been taken away, to make room for another source.
func (h *Hold) Evicted() bool {
	h.quota.mu.Lock()
	defer h.quota.mu.Unlock()
	return h.lost != nil
}

func (h *Hold) release() {
	if h.place == nil {
		return
	}
	b := h.quota
	own := b.shares[h.client.Source]
	own.holds.Remove(h.place)
	own.used, b.used, h.taken, h.place = own.used-h.taken, b.used-h.taken, 0, nil
	heap.Fix(&b.ranks, own.rank)
	if own.holds.Len() == 0 {
		heap.Remove(&b.ranks, own.rank)
		delete(b.shares, h.client.Source)
	}
}

// touch marks the hold as just used.
func (h *Hold) touch() {
	h.quota.mu.Lock()
	defer h.quota.mu.Unlock()
	if h.place != nil {
		h.quota.shares[h.client.Source].holds.MoveToBack(h.place)
	}
}

// An Upload counts a body as it arrives, so a client that only promises a large one holds nothing.
type Upload struct {
	Hold
	from io.Reader
}

// Meter charges what is read of body to the quota, until Release.
func (b *Quota) Meter(client Client, body io.Reader) *Upload {
	return &Upload{Hold{quota: b, client: client}, body}
}

func (u *Upload) Read(buf []byte) (int, error) {
	n, err := u.from.Read(buf)
	if n > 0 {
		if err := u.take(int64(n)); err != nil {
			return 0, err
		}
	}
	return n, err
}
