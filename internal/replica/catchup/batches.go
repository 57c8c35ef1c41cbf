package catchup

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// The most batches, and payments in them, that are fetched ahead of execution. They take about a
	// source's timeout to check, so the cores stay busy while a stalled batch is asked for again.
	fetchWindow   = 256
	fetchPayments = 600_000
	// leastWindow batches are fetched however large they are, or a node that fell behind would wait for each in turn, and never catch up.
	leastWindow = 4
	// urgentBatches are the next to execute, which are asked for whatever else is on its way.
	urgentBatches = 2
	// runPayments end a run of batches that are executed in one job and share a sync.
	runPayments = 50_000
	// backfillPayments end one that votes must wait behind, at about 50 ms.
	backfillPayments = 12_000
	// backfillWindow keeps two cores busy through a round trip, and leaves little to finish when the live batches need them.
	backfillWindow = 300_000
	// backfillChecked more may wait once they are checked, in about 400 MB. So the orphans' signatures are checked while the snapshot under them arrives.
	backfillChecked = 2_400_000
)

// timeAPayment is what a link of 13 Mbit/s takes.
const timeAPayment = 100 * time.Microsecond

// Every round waits for a locked batch, and half of its backers may lie. So after a failed try it is asked of
// mostCopies at once, or of fewer if their answers would take a link of 1 Gbit/s over half a second.
const mostCopies, copiesBytes = 16, 64 << 20

// backfillPatience is how long a carry has the link to itself. It may be waiting for a neighbour that can get the orphans only from here.
const backfillPatience = 2 * time.Second

// A transfer is the pull of one batch or piece.
type transfer struct {
	peers.Request
	// packedFor is the Count of a batch's Want, which must not change between tries.
	packedFor uint64
	// unreadable says that a body came which could not be read.
	unreadable bool
	// checking says that a piece has come, so that busy cores don't count against its source.
	checking bool
}

// batchFetch works toward holding one batch and all before it: headers downward by
// their hashes, then bodies upward.
type batchFetch struct {
	runPayments, windowPayments int
	// resting says to start nothing more.
	resting bool
	tip     chain.BatchRef
	// path is what is not yet stored, oldest first. If lacks is set, it is the
	// newest part only and lacks is the header to fetch next.
	path    []chain.BatchRef
	lacks   chain.BatchRef
	headers peers.Request
	// traced is the last tip whose own header was known. A later tip most likely lacks only the headers above it.
	traced uint64
	// skipped is the last batch of the snapshot that the path starts from, or 0.
	skipped uint64
	// window has the bodies being fetched. It outlasts a search for a new tip's headers.
	window map[chain.BatchRef]*transfer
}

func newBatchFetch(runPayments, windowPayments int) batchFetch {
	return batchFetch{runPayments: runPayments, windowPayments: windowPayments, window: map[chain.BatchRef]*transfer{}}
}

// Needs reports that a batch is on the way to the goal.
func (m *Machine) Needs(ref chain.BatchRef) bool {
	_, onPath := m.batches.place(ref)
	return onPath || m.batches.window[ref] != nil || m.backfills(ref)
}

func (m *Machine) backfills(ref chain.BatchRef) bool { return m.backfill.window[ref] != nil }

// Next returns the first batch to execute on the way to the goal, once its headers are all known.
func (m *Machine) Next() (chain.BatchRef, bool) {
	if f := &m.batches; len(f.path) > 0 && f.lacks.ID.IsZero() && f.skipped == 0 {
		return f.path[0], true
	}
	return chain.BatchRef{}, false
}

// Backlog reports that a batch is one of many on the way to the goal, so that no vote waits for it alone.
func (m *Machine) Backlog(ref chain.BatchRef) bool {
	return m.backfills(ref) || (m.batches.window[ref] != nil && ref.Seq+urgentBatches <= m.batches.tip.Seq)
}

// Pulling reports that a batch's first request is on its way, to another peer than the one given.
func (m *Machine) Pulling(ref chain.BatchRef, notFrom chain.Key) bool {
	q := m.batches.window[ref]
	return q != nil && q.FirstSource() != nil && q.FirstSource().Key != notFrom
}

// Retrace says that known batches have been forgotten or found invalid.
func (m *Machine) Retrace() {
	m.batches.retrace()
	m.backfill.retrace()
}

func (f *batchFetch) retrace() { f.tip, f.path, f.lacks = chain.BatchRef{}, nil, chain.BatchRef{} }

// skip leaves out the batches within a snapshot. Those after it are fetched and checked beside it, and executed once it is installed.
func (f *batchFetch) skip(through uint64) {
	if through != f.skipped {
		f.retrace()
		f.skipped = through
		maps.DeleteFunc(f.window, func(ref chain.BatchRef, _ *transfer) bool { return ref.Seq <= through })
	}
}

// lowest returns the fetch that a snapshot would shorten.
func (m *Machine) lowest() *batchFetch {
	if _, counts := m.Chain.Loan(); counts && !m.download.isLoan() {
		return &m.backfill
	}
	return &m.batches
}

// leavesLinkFree reports that a loan has given this node all that the carry needs, so that history can wait for its end.
func (m *Machine) leavesLinkFree(goal Goal) bool {
	if _, counts := m.Chain.Loan(); !counts || !m.carries(goal) {
		return false
	}
	if m.borrowing.backfillAt == 0 {
		m.borrowing.backfillAt = m.Clock.Now().Add(backfillPatience)
	}
	return !m.Clock.Reached(m.borrowing.backfillAt)
}

// spared reports that a batch is held, or lies within the snapshot that is arriving.
func (m *Machine) spared(ref chain.BatchRef) bool {
	return ref.Seq <= m.batches.skipped || m.Chain.Holds(ref)
}

// startsFrom reports that a fetch needs neither a batch nor any before it. A loan leads only to later batches than its own.
func (m *Machine) startsFrom(f *batchFetch, ref chain.BatchRef) bool {
	loan, _ := m.Chain.Loan()
	return ref.Seq <= f.skipped || m.Chain.Keeps(ref) || (f.tip.Seq > loan.Seq && m.Chain.BuildsOn(ref))
}

func (m *Machine) nextTip(goal Goal) (chain.BatchRef, bool) {
	worthFetching := func(tip chain.BatchRef) bool {
		// A loan answers for a carry, but a vote for a fresh batch needs its body.
		proposed := goal.Backers != nil && goal.Backers(tip) != nil && tip.Seq > m.batches.skipped && !m.Chain.Batch(tip.ID).OnDisk()
		return (proposed || !m.spared(tip)) && m.Chain.Batch(tip.ID).Stage != chainstate.Invalid
	}
	if worthFetching(goal.Through) {
		return goal.Through, true
	}
	if !m.spared(m.Chain.Head().Tip) {
		return m.reachable(m.steadyTip()), true
	}
	if i := slices.IndexFunc(goal.Tips, worthFetching); i >= 0 {
		return goal.Tips[i], true
	}
	return chain.BatchRef{}, false
}

// steadyTip returns the head's, unless that would only put off the work on an earlier one. Headers
// are fetched from the top down, so blocks that come faster than a round trip would keep them from ever ending.
func (m *Machine) steadyTip() chain.BatchRef {
	head := m.Chain.Head()
	farAhead := head.Tip != m.aim.Tip && !m.Chain.Batch(head.Tip.ID).Known() && head.Tip.Seq > m.Chain.Published().Tip.Seq+leastWindow
	m.outrun = farAhead && (m.outrun || !m.batches.lacks.ID.IsZero())
	if !m.outrun || !m.aimIsOnChain() || m.spared(m.aim.Tip) || m.batches.headers.Tries() >= stuckTries {
		m.aim = head
	}
	return m.aim.Tip
}

func (m *Machine) aimIsOnChain() bool {
	block, found := m.Chain.Block(m.aim.Height)
	return found && block.Header == m.aim
}

// reachable returns the checkpoint's tip while that is lacking, if nobody has served a header above it. That
// batch may be lost, and a node that stayed behind the checkpoint would never know, nor ask for a renewal.
func (m *Machine) reachable(tip chain.BatchRef) chain.BatchRef {
	anchored := m.Anchor.Checkpoint().Tip
	if f := &m.batches; f.lacks.Seq > anchored.Seq && f.headers.Tries() >= stuckTries {
		m.unserved = f.lacks
	}
	if m.unserved.Seq > anchored.Seq && !m.Chain.Batch(m.unserved.ID).Known() && !m.spared(anchored) {
		return anchored
	}
	return tip
}

func (m *Machine) fetchBatches(goal Goal, work *Work) {
	var skipped uint64
	if m.arriving() {
		skipped = m.download.snapshot.Block().Tip.Seq
	}
	lowest := m.lowest()
	lowest.skip(skipped)
	if lowest != &m.batches {
		m.batches.skip(0)
	}
	if tip, ok := m.nextTip(goal); ok {
		if next := m.fetchToward(&m.batches, tip, goal, work); len(next) > 0 && !m.expectsLoan(goal) {
			work.Add = next
		}
		if work.Doomed == tip && tip == m.aim.Tip && m.aimIsOnChain() {
			work.Doomed = m.Chain.Head().Tip
		}
	} else {
		m.batches.retrace() // the window stays, since the next round may want the same batch, and must not start over with a liar
	}
	if loan, _ := m.Chain.Loan(); lowest == &m.backfill && !m.leavesLinkFree(goal) {
		m.backfill.resting = m.yields(goal)
		work.Backfill = m.fetchToward(&m.backfill, loan, goal, work)
	} else {
		m.backfill.retrace()
		clear(m.backfill.window)
	}
}

// fetchToward asks for what a tip lacks, and returns the checked batches that come next.
func (m *Machine) fetchToward(f *batchFetch, tip chain.BatchRef, goal Goal, work *Work) (next []chain.BatchRef) {
	if tip != f.tip || m.Chain.Batch(f.lacks.ID).Known() {
		m.trace(f, tip)
	}
	if !f.lacks.ID.IsZero() {
		downTo := max(m.Chain.Published().Tip.Seq, f.skipped)
		if f.traced < f.lacks.Seq {
			downTo = max(downTo, f.traced)
		}
		// A round can't wait for one liar after another to fail to send the header of its batch.
		if m.PullBatchHeaders(&f.headers, f.lacks, downTo) && goal.Backers != nil && goal.Backers(f.lacks) != nil {
			want := wire.Want{Kind: wire.WantBatchHeaders, ID: f.lacks.ID, Count: 1}
			m.Peers.AskAnHonestOne(&f.headers, goal.Set, want, holdersOf(f.lacks.Seq).Claims)
			if bridge := m.Peers.Pick(goal.isBridge); bridge != nil {
				m.Peers.Ask(bridge, want)
			}
		}
		return nil
	}
	for len(f.path) > 0 && m.startsFrom(f, f.path[0]) {
		f.path = f.path[1:]
	}
	room, run := !f.resting, 0
	executes := f.skipped == 0 && !f.resting
	if m.Chain.Bare() && len(f.path) > 0 {
		first := m.Chain.Batch(f.path[0].ID).Header
		executes = executes && m.Chain.BuildsOn(first.ParentRef())
	}
	for i, ref := range m.slideWindow(f) {
		b, t := m.Chain.Batch(ref.ID), f.window[ref]
		if b.Stage != chainstate.Missing {
			m.Peers.Land(&t.Request)
		}
		switch {
		case b.Stage == chainstate.Invalid:
			work.Doomed, work.Invalid = tip, ref
			return next
		case b.Stage == chainstate.Missing && b.Header.Count == 0:
			work.Empty = append(work.Empty, ref)
		case b.Stage == chainstate.Missing && (room || t.Tries() > 0) && !goal.Awaited(ref):
			if t.Tries() == 0 && !t.unreadable {
				t.packedFor = m.accountsFor(f, goal)
			}
			want := wire.Want{Kind: wire.WantBatch, ID: ref.ID, From: ref.Seq, Count: t.packedFor}
			m.Peers.Pull(&t.Request, want, m.sourcesOf(b.Header, m.needAt(f, i, goal), goal))
			room = room && (i < urgentBatches || t.Tries() > 0)
		case b.Stage == chainstate.Checked && i == len(next) && run < f.runPayments*chain.EntrySize && !goal.fullAfter(run) && executes:
			next, run = append(next, ref), run+b.Size()
		}
	}
	return next
}

// needAt says how much waits for the batch at some place in the path. A carry's wait runs
// on the first alone, so that one has a slow link to itself if it is large.
func (m *Machine) needAt(f *batchFetch, place int, goal Goal) peers.Need {
	switch timed := m.carries(goal) && f == &m.batches; {
	case place == 0 && timed:
		return peers.Timed
	case place < urgentBatches && (!timed || m.Peers.Prompt()):
		return peers.Next
	}
	return peers.Ahead
}

// carries reports that a carry is under way, or will be once the fork block commits.
func (m *Machine) carries(goal Goal) bool {
	head := m.Chain.Head()
	return head.Carrying || head.Fork < goal.Fork
}

// accountsFor says how many accounts a source may name by index. A loan has nearly all that the batches before it name.
func (m *Machine) accountsFor(f *batchFetch, goal Goal) uint64 {
	if f == &m.backfill {
		return math.MaxInt32
	}
	return uint64(goal.Accounts)
}

func (m *Machine) slideWindow(f *batchFetch) []chain.BatchRef {
	size, checked := 0, 0
	for payments := 0; size < min(len(f.path), fetchWindow) && (payments < f.windowPayments || (size < leastWindow && f == &m.batches)); size++ {
		ref := f.path[size]
		if f.window[ref] == nil {
			f.window[ref] = &transfer{}
		}
		b := m.Chain.Batch(ref.ID)
		if f == &m.backfill && checked < backfillChecked && (b.Stage == chainstate.Checked || b.Stage == chainstate.Adding) {
			checked += b.Size() / chain.EntrySize
		} else {
			payments += b.Size() / chain.EntrySize
		}
	}
	if len(f.window) > size {
		maps.DeleteFunc(f.window, func(ref chain.BatchRef, _ *transfer) bool {
			i, ok := f.place(ref)
			return !ok || i >= size
		})
	}
	return f.path[:size]
}

// place returns a batch's index in the path.
func (f *batchFetch) place(ref chain.BatchRef) (int, bool) {
	if len(f.path) == 0 {
		return 0, false
	}
	i := ref.Seq - f.path[0].Seq
	return int(i), i < uint64(len(f.path)) && f.path[i] == ref
}

// trace follows headers from tip down to a stored batch, or to an unknown one.
func (m *Machine) trace(f *batchFetch, tip chain.BatchRef) {
	f.tip, f.path, f.lacks = tip, f.path[:0], chain.BatchRef{}
	if m.Chain.Batch(tip.ID).Known() {
		f.traced = tip.Seq
	}
	for ref := tip; !m.startsFrom(f, ref); {
		b := m.Chain.Batch(ref.ID)
		if !b.Known() {
			f.lacks = ref
			break
		}
		if b.Header.Seq != ref.Seq {
			f.path = nil // a hostile set has named it, and out of its place a valid batch would be taken for invalid
			return
		}
		f.path = append(f.path, ref)
		ref = chain.BatchRef{ID: b.Header.Parent, Seq: ref.Seq - 1}
	}
	slices.Reverse(f.path)
}

// sourcesOf gives a source of a batch that a vote waits for no more time than its size needs, so that several can be tried in one round.
func (m *Machine) sourcesOf(batch chain.BatchHeader, need peers.Need, goal Goal) peers.Sources {
	sources := holdersOf(batch.Seq)
	sources.Bytes, sources.Need = int(batch.Count)*chain.EntrySize, need
	if goal.Backers == nil {
		return sources
	}
	if backers := goal.Backers(batch.Ref()); backers != nil {
		sources.Claims = func(p *peers.Peer) bool { return backers(p) || goal.isBridge(p) }
		sources.Retry = min(peers.RetrySmall+time.Duration(batch.Count)*timeAPayment, peers.RetryBulk)
		if batch.Ref() == goal.Locked {
			sources.Copies = min(mostCopies, copiesBytes/max(sources.Bytes, 1))
		}
	}
	return sources
}

func (g Goal) isBridge(p *peers.Peer) bool { return g.Bridges != nil && g.Bridges(p) }

func holdersOf(seq uint64) peers.Sources {
	return peers.Sources{
		Claims: func(p *peers.Peer) bool { return p.Status.Oldest <= seq && p.Status.Held >= seq },
		Might:  func(p *peers.Peer) bool { return p.Status.Oldest <= seq },
	}
}

// PullBatchHeaders asks for the headers from a batch down to the one after downTo. It reports whether it has just asked.
func (m *Machine) PullBatchHeaders(q *peers.Request, from chain.BatchRef, downTo uint64) bool {
	pull := m.Peers.Pull
	if asked, top := q.Want(), m.Chain.Batch(q.Want().ID); top.Known() && top.Header.Seq-from.Seq < min(asked.Count, maxHeaders) {
		if came, found := m.Chain.Between(from, top.Header.Ref()); found == chainstate.Linked && len(came) > 0 {
			pull = m.Peers.PullRest
		}
	}
	count, sources := max(from.Seq, downTo+1)-downTo, holdersOf(from.Seq)
	sources.Bytes = int(min(count, maxHeaders)) * headerBytes
	if m.Chain.Head().Carrying {
		sources.Need = peers.Timed
	}
	return pull(q, wire.Want{Kind: wire.WantBatchHeaders, ID: from.ID, From: from.Seq, Count: count}, sources)
}

// OnBatchHeaders returns those of a peer's headers that lead down from the one that
// this machine lacks, or from alsoLacked. The caller notes them. Known ones
// may come first, or a liar could spoil each answer by sending its first header sooner.
func (m *Machine) OnBatchHeaders(headers []chain.BatchHeader, alsoLacked ...chain.BatchRef) []chain.BatchHeader {
	headers = headers[:min(len(headers), maxHeaders)]
	for len(headers) > 0 && m.Chain.Batch(headers[0].ID()).Known() {
		headers = headers[1:]
	}
	if len(headers) == 0 {
		return nil
	}
	id := headers[0].ID()
	if id != m.batches.lacks.ID && id != m.backfill.lacks.ID && !slices.ContainsFunc(alsoLacked, func(ref chain.BatchRef) bool { return ref.ID == id }) {
		return nil
	}
	for i, header := range headers {
		if header.ID() != id {
			return headers[:i]
		}
		id = header.Parent
	}
	return headers
}

// WrongBody says that a batch's body failed its hash, so that another peer is asked at once. A skipped
// batch is then asked for with its accounts in full, since a failed payment may name one that opened after the loan.
func (m *Machine) WrongBody(ref chain.BatchRef) {
	if q := cmp.Or(m.batches.window[ref], m.backfill.window[ref]); q != nil {
		q.Spoiled(m.Clock.Now())
	}
	if q := m.backfill.window[ref]; q != nil {
		q.packedFor, q.unreadable = 0, true
	}
}
