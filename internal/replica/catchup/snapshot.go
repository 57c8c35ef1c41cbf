package catchup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	pieceWindow = 128
	// pieceBytes is the size of a whole piece.
	pieceBytes    = 768 << 10
	considerEvery = 200 * time.Millisecond
	// A download has stalled after downloadStall with no piece, or after backedStall if an honest validator lists its snapshot.
	downloadStall = 5 * time.Second
	backedStall   = time.Minute
	// The batches that a snapshot would skip are not fetched for piecePause after each piece. That lasts for
	// longestPause in all, or for pieceCredit a piece if that is more, which takes 100 Mbit/s.
	piecePause   = 2 * time.Second
	longestPause = 30 * time.Second
	pieceCredit  = 60 * time.Millisecond
)

// A Snapshot collects the pieces of an anchored block's state, or of a loan's, whose Block has only a Tip. Accept runs in the caller's jobs.
type Snapshot interface {
	Block() chain.Header
	// Like is the batch whose state a source may send edits to.
	Like() chain.BatchRef
	Missing(limit int) []uint64
	Done() bool
	Accept(*store.SnapshotPiece) error
}

// download fetches a snapshot from peers, for a node too far behind to replay.
type download struct {
	snapshot Snapshot
	height   chain.Height
	requests map[uint64]*transfer
	// accepted is when the last piece was, and kept when the download was last found to be the best despite a stall.
	accepted, kept chain.Time
	credit         time.Duration
	// backed says that an honest validator is among those that list the snapshot.
	backed     bool
	installing bool
	// began is when the first of an unbroken series of attempts did, and next when to look at peers' lists again.
	began, next chain.Time
}

func (d *download) isLoan() bool { return d.snapshot != nil && d.height == 0 }

func listing(height chain.Height) func(*peers.Peer) bool {
	return func(p *peers.Peer) bool { return slices.Contains(p.Status.Snapshots, height) }
}

// Downloading reports that a snapshot is being fetched or installed.
func (m *Machine) Downloading() bool { return m.download.snapshot != nil }

// Installing reports that the anchored state is being replaced, so that nothing may be published or finalized.
func (m *Machine) Installing() bool { return m.download.installing && !m.download.isLoan() }

// Installed ends the work on a Step's Install.
func (m *Machine) Installed() { m.landed, m.download = m.landed || !m.download.isLoan(), download{} }

// Unfinished goes on with the download of a Step's Install, which has lost its pieces.
func (m *Machine) Unfinished() { m.download.installing, m.download.kept = false, m.Clock.Now() }

// Paused reports that no batch can be executed until a snapshot has come.
func (m *Machine) Paused() bool { return m.lowest() == &m.batches && (m.arriving() || m.Chain.Bare()) }

// arriving reports that a snapshot is on its way, so that fetching old batches would be wasted.
// One that only a few list is fetched beside the batches, since those few could drip it.
func (m *Machine) arriving() bool {
	d := &m.download
	return d.installing || (d.backed && !m.Clock.Reached(min(d.accepted.Add(piecePause), d.began.Add(max(longestPause, d.credit)))))
}

func (m *Machine) fetchSnapshot(goal Goal) (install Snapshot) {
	d, now, published := &m.download, m.Clock.Now(), m.Chain.Published()
	behind := m.Anchor.Checkpoint().Tip.Seq > published.Tip.Seq || m.Chain.Bare()
	if !behind && d.snapshot == nil {
		d.began, m.stall, m.landed = 0, stall{}, false
	}
	if behind && !d.installing && !d.isLoan() && !m.leavesLinkFree(goal) && now >= d.next {
		d.next = now.Add(considerEvery)
		m.consider(goal)
	}
	switch {
	case d.installing || d.snapshot == nil:
	case !d.isLoan() && d.height <= published.Height:
		*d = download{}
	case !d.isLoan() && goal.NoRoomForSnapshot:
		*d = download{}
	case d.snapshot.Done():
		d.installing = true
		return d.snapshot
	case d.requests[0] != nil && m.Peers.Pick(d.sources()) == nil:
		// It was retired just as it was chosen, so a newer one is listed.
		*d = download{began: d.began, next: now.Add(considerEvery)}
	case m.hopeless(goal):
		m.Log.Warn("gave up on a snapshot that no peer serves", "height", d.height)
		*d = download{began: d.began, next: now.Add(peers.RetryBulk)}
	default:
		m.pullPieces()
	}
	return nil
}

// hopeless reports that a download has stalled, and that giving it up would not just start the same one again.
func (m *Machine) hopeless(goal Goal) bool {
	d := &m.download
	stall := max(downloadStall, 2*m.Peers.Patience(pieceBytes))
	if d.backed && !d.isLoan() {
		stall = backedStall
	}
	if !m.Clock.Reached(max(d.accepted, d.kept).Add(stall)) {
		return false
	}
	if d.isLoan() {
		return true
	}
	d.kept = m.Clock.Now()
	best, _ := m.bestListed(goal)
	return best.Height != d.height
}

func (d *download) sources() func(*peers.Peer) bool {
	if d.isLoan() {
		return vouching(d.snapshot.Block().Tip)
	}
	return listing(d.height)
}

func (m *Machine) pullPieces() {
	d, room := &m.download, true
	from := peers.Sources{Claims: d.sources(), Bytes: pieceBytes, Need: peers.Next}
	for _, index := range d.snapshot.Missing(pieceWindow) {
		if d.requests[index] == nil {
			d.requests[index] = &transfer{}
		}
		if t := d.requests[index]; !t.checking && (room || t.Tries() > 0) {
			m.Peers.Pull(&t.Request, wire.Want{Kind: wire.WantPiece, From: uint64(d.height), ID: d.snapshot.Like().ID, Count: index}, from)
			room = room && t.Tries() > 0
		}
		from.Need = peers.Ahead
	}
}

// consider starts a download, or changes to a better one. Changing throws pieces away, so it takes
// an honest validator's listing against none, or any validator's against only guests'.
func (m *Machine) consider(goal Goal) {
	d, now := &m.download, m.Clock.Now()
	d.backed = d.snapshot != nil && m.Peers.IncludeHonest(listing(d.height))
	if d.backed {
		return
	}
	block, byValidator := m.bestListed(goal)
	if i, ok := m.Anchor.AnchoredAt(goal.Partial); ok && d.began == 0 && block.Height > 0 && m.mayResume(goal.Partial) {
		block = m.Anchor.Anchored()[i]
	}
	if block.Height == 0 && !goal.NoRoomForSnapshot && (m.Chain.Bare() || goal.isStale(m.Chain.Published().Tip)) {
		m.askForSnapshot()
	}
	if block.Height == 0 || block.Height == d.height {
		return
	}
	backed := m.Peers.IncludeHonest(listing(block.Height))
	if d.snapshot != nil && !backed {
		if source := m.Peers.Pick(listing(d.height)); !byValidator || (source != nil && !source.Guest()) {
			return
		}
	}
	m.Log.Info("fetching a snapshot", "height", block.Height)
	*d = download{
		snapshot: m.NewSnapshot(block), height: block.Height, requests: map[uint64]*transfer{},
		accepted: now, backed: backed, began: cmp.Or(d.began, now), next: d.next,
	}
}

func (g *Goal) isStale(tip chain.BatchRef) bool { return g.Stale != nil && g.Stale(tip) }

func (m *Machine) mayResume(height chain.Height) bool {
	return height > m.Chain.Published().Height && m.Peers.Pick(listing(height)) != nil
}

// askForSnapshot has a peer take one, by asking for a piece of it. A young chain has none, and a halted one may have only stale ones.
func (m *Machine) askForSnapshot() {
	checkpoint := m.Anchor.Checkpoint()
	if p := m.Peers.Pick(func(p *peers.Peer) bool { return !listing(checkpoint.Height)(p) }); p != nil && checkpoint.Height > 0 {
		m.Peers.Ask(p, wire.Want{Kind: wire.WantPiece, From: uint64(checkpoint.Height), ID: checkpoint.Tip.ID})
	}
}

// bestListed returns the newest worthwhile snapshot that an honest validator lists, or else the one that most stake does.
func (m *Machine) bestListed(goal Goal) (best chain.Header, byValidator bool) {
	beyond, ok := m.worthJumpingBeyond(goal)
	if !ok {
		return best, false
	}
	support := map[chain.Height]uint64{}
	worthwhile := func(height chain.Height) bool {
		i, ok := m.Anchor.AnchoredAt(height)
		return ok && height > 0 && (m.Anchor.Anchored()[i].Tip.Seq > beyond || m.Chain.Bare()) && !goal.isStale(m.Anchor.Anchored()[i].Tip)
	}
	count := func(p *peers.Peer) {
		for k, height := range p.Status.Snapshots {
			if !worthwhile(height) || slices.Contains(p.Status.Snapshots[:k], height) {
				continue
			}
			support[height] += p.Weight()
			if support[height] > support[best.Height] || (support[height] == support[best.Height] && height > best.Height) {
				i, _ := m.Anchor.AnchoredAt(height)
				best = m.Anchor.Anchored()[i]
			}
		}
	}
	for _, p := range m.Peers.Connected() {
		if m.Peers.Serves(p) && !p.Guest() && !m.Peers.PassedOver(p) {
			count(p)
		}
	}
	if best.Height > 0 {
		for _, height := range slices.Sorted(maps.Keys(support)) {
			if i, _ := m.Anchor.AnchoredAt(height); height > best.Height && m.Peers.IncludeHonest(listing(height)) {
				best = m.Anchor.Anchored()[i]
			}
		}
		return best, true
	}
	// Anyone can be many guests, so one is drawn and they are not counted.
	if p := m.Peers.Pick(func(p *peers.Peer) bool { return slices.ContainsFunc(p.Status.Snapshots, worthwhile) }); p != nil {
		count(p)
	}
	return best, false
}

// OnPiece returns the snapshot that is to Accept a piece, or nil if the peer was not asked for it.
func (m *Machine) OnPiece(p *peers.Peer, piece *store.SnapshotPiece) Snapshot {
	d := &m.download
	if d.requests[piece.Index] == nil || piece.Height != d.height || (d.isLoan() && piece.Batch.Seq != d.snapshot.Block().Tip.Seq) ||
		!p.Answered(peers.Question{Kind: wire.WantPiece, Piece: piece.Index}) {
		return nil
	}
	m.Peers.Land(&d.requests[piece.Index].Request)
	d.requests[piece.Index].checking = true
	return d.snapshot
}

// PieceChecked says whether a snapshot accepted a piece.
func (m *Machine) PieceChecked(snapshot Snapshot, index uint64, good bool) {
	switch d := &m.download; {
	case d.snapshot != snapshot || d.requests[index] == nil:
	case good:
		d.accepted, d.credit = m.Clock.Now(), d.credit+pieceCredit
		delete(d.requests, index)
	default:
		d.requests[index].checking = false
		d.requests[index].Spoiled(m.Clock.Now())
	}
}
