package catchup

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

// The most that one answer holds.
const (
	MaxEntries = 2048
	maxCommits = 256
	maxHeaders = 1024
	// headerBytes is about what a block's or a batch's header takes on the wire.
	headerBytes = 256
	// maxSignatures take about 2.3 MB, which fits a message however small max_batch is.
	maxSignatures = 1 << 15
)

const (
	// readsEach is the most disk reads that one validator, or all guests together, may have waiting.
	readsEach = peers.MostOwed
	// Past readsInAll, a validator gets only its stake's share of as many again, and a guest none.
	readsInAll = 4 * readsEach
	// guestBytesPerMs is 50 MB a second, and guests may be a second ahead of that.
	guestBytesPerMs = 50_000
	guestBurst      = 1000 * guestBytesPerMs
)

// CommitsPerAnswer is how many certificates to send for a Want.
func CommitsPerAnswer(want wire.Want, maxValidators int) int {
	most := min(maxCommits, maxSignatures/maxValidators)
	if want.Kind == wire.WantCommits && want.Count > 0 {
		return int(min(want.Count, uint64(most)))
	}
	return most
}

// Headers answers a WantHeaders.
func Headers(known func(chain.Height) (chain.Header, bool), want wire.Want) (headers []chain.Header) {
	for height := chain.Height(want.From); uint64(len(headers)) < min(want.Count, maxHeaders); height-- {
		header, ok := known(height)
		if !ok {
			break
		}
		headers = append(headers, header)
	}
	return headers
}

// BatchHeaders answers a WantBatchHeaders.
func BatchHeaders(known chainstate.Reader, want wire.Want) (headers []chain.BatchHeader) {
	for b := known.Batch(want.ID); b.Known() && uint64(len(headers)) < min(want.Count, maxHeaders); b = known.Batch(b.Header.Parent) {
		headers = append(headers, b.Header)
	}
	return headers
}

// A Budget bounds what serving costs. All guests share one allowance, since anyone can be many.
type Budget struct {
	clock *alarm.Alarm
	// reads are by validator, with the guests' under the zero key.
	reads    map[chain.Key]int
	allReads int
	// queue has the validators that were refused a read while they had none, in order, and queued the newest request of each.
	queue  []chain.Key
	queued map[chain.Key]func()
	// guestBytes had been sent to guests, and not yet earned, at guestsAt.
	guestBytes int64
	guestsAt   chain.Time
}

// NewBudget returns a Budget with nothing spent.
func NewBudget(clock *alarm.Alarm) *Budget {
	return &Budget{clock: clock, reads: map[chain.Key]int{}, queued: map[chain.Key]func(){}}
}

func (b *Budget) unearned() int64 {
	return max(b.guestBytes-min(b.clock.Now().Sub(b.guestsAt), time.Hour).Milliseconds()*guestBytesPerMs, 0)
}

// Allows reports whether to look at a peer's request at all.
func (b *Budget) Allows(p *peers.Peer) bool {
	return !p.Guest() || (b.reads[chain.Key{}] < readsEach && b.unearned() < guestBurst)
}

// Spend counts an answer.
func (b *Budget) Spend(p *peers.Peer, m *wire.Message) {
	if p.Guest() {
		b.guestBytes, b.guestsAt = b.unearned()+int64(m.Weight()), b.clock.Now()
	}
}

// BeginRead allows a disk read for a peer, and returns the call that ends it. It returns nil to refuse.
func (b *Budget) BeginRead(p *peers.Peer) (end func()) {
	var key chain.Key
	if !p.Guest() {
		key = p.Key
	}
	withinShare := !p.Guest() && uint64(b.reads[key]) < (p.Weight()*readsInAll+peers.WholeWeight/2)/peers.WholeWeight
	if b.reads[key] >= readsEach || (b.allReads >= readsInAll && !withinShare) {
		return nil
	}
	b.reads[key]++
	b.allReads++
	return func() {
		b.allReads--
		b.reads[key]--
		if b.reads[key] == 0 {
			delete(b.reads, key)
		}
		b.serveQueue()
	}
}

// Queue follows a refusal by BeginRead. If the peer is a validator with no read under way, it reports true, and retry is called once there is room.
// A small stake has no share of its own, and a few seats could otherwise take every read that comes free.
func (b *Budget) Queue(p *peers.Peer, retry func()) bool {
	if p.Guest() || b.reads[p.Key] > 0 {
		return false
	}
	if b.queued[p.Key] == nil {
		b.queue = append(b.queue, p.Key)
	}
	b.queued[p.Key] = retry
	return true
}

func (b *Budget) serveQueue() {
	for len(b.queue) > 0 && b.allReads < readsInAll {
		key := b.queue[0]
		retry := b.queued[key]
		b.queue = b.queue[1:]
		delete(b.queued, key)
		retry()
	}
}
