package upkeep

import (
	"cmp"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
)

const (
	// mostMargin covers what is in flight when a node starts to push back: 16 s at 200,000 payments a second.
	mostMargin = 512 << 20
	shedEvery  = time.Second
	// leastBlocks past the final one are taken on any disk, so that a reset can be carried and anchored.
	leastBlocks = 8
	// refetchAfter keeps a node from fetching snapshot after snapshot while its batches are still owed.
	refetchAfter = time.Minute
)

// Disk is the room on the disk that holds a node's data, in bytes.
type Disk struct{ Free, Size int64 }

// Margin is the room that a node keeps beyond what it knows that it will need.
func (d Disk) Margin() int64 { return min(mostMargin, d.Size/8) }

// FileBytes is the size of a log's files. The one being written can't be pruned, and a full node writes no batch that would end it.
func (d Disk) FileBytes() int64 { return cmp.Or(d.Margin(), mostMargin) / 8 }

// DiskStatus says whether a node's disk has room. journal/disk-room.md explains the thresholds.
type DiskStatus struct {
	// Free is what the disk has, and Needed what the node keeps for a reset, a snapshot and a margin.
	Free   int64 `json:"free_bytes"`
	Needed int64 `json:"needed_bytes"`
	// Shedding says that the node deletes history that it was set to retain.
	Shedding bool `json:"shedding"`
	// Paused says that it takes and proposes no new payments, and Full that it stores no batches either.
	Paused bool `json:"paused"`
	Full   bool `json:"full"`
	// Damaged says that the ledger's files are, and that the node has yet to mend them.
	Damaged bool `json:"damaged,omitempty"`
	// ArchiveAwaited says that what an archive lacks takes over half of the room that the node has for that.
	ArchiveAwaited bool `json:"archive_awaited,omitempty"`
}

// room keeps a node's disk from filling.
type room struct {
	disk   Disk
	status DiskStatus
	shedAt chain.Time
	// fruitless counts the tries in a row that left history starting at oldest.
	fruitless int
	oldest    chain.Height
	// offered is the size of a peer's snapshot. History is shed for it until the anchored state has moved on to offeredUntil.
	offered      int64
	offeredUntil chain.Height
	// replaceable is the bytes of batches that a fetched snapshot may settle, and unfitAt when one last settled too few.
	replaceable int64
	unfitAt     chain.Time
	// toMend and unmeasured are as in budget.
	toMend, unmeasured int64
}

// SetDisk gives the latest measure of the disk.
func (m *Machine) SetDisk(disk Disk) { m.disk, m.unmeasured = disk, 0 }

// Installed counts a fetched snapshot until the next measure, since the batches after it may be at hand already.
func (m *Machine) Installed() {
	if m.disk.Size > 0 {
		m.unmeasured = m.cfg.Store.SnapshotBytes()
		m.status.Full = m.budget().status().Full
	}
}

// Wrote counts bytes against that measure, since a replay can write more than a margin before the next.
func (m *Machine) Wrote(bytes int) { m.disk.Free = max(m.disk.Free-int64(bytes), 0) }

// LargestWrite is what a disk that is not full can surely take, or 0 if it has not been measured.
func (m *Machine) LargestWrite() int64 { return m.disk.Margin() / 4 }

// Disk returns the verdict of the last Step.
func (m *Machine) Disk() DiskStatus { return m.status }

func (m *Machine) budget() budget {
	_, unanchored := m.unanchored()
	b := budget{
		Disk: m.disk, mend: m.toMend, unmeasured: m.unmeasured,
		snapshot: m.cfg.Store.NextSnapshotBytes(), unanchored: int64(unanchored), wasPaused: m.status.Paused,
	}
	if m.cfg.Chain.Final().Height < m.offeredUntil {
		b.offered = m.offered
	}
	return b
}

func (m *Machine) keepRoom(in Input) {
	if m.disk.Size == 0 {
		return
	}
	budget := m.budget()
	short := budget.lacking()
	m.status = budget.status()
	if m.status.Paused != budget.wasPaused {
		m.announcePause()
	}
	switch {
	case short <= 0 && m.lacksToJump() == 0:
		m.fruitless, m.replaceable = 0, 0
	case short <= 0:
		m.fruitless = 0
		if m.cfg.Clock.Every(&m.shedAt, shedEvery) {
			m.replaceable = m.cfg.Store.BytesBelow(m.mayPrune())
		}
	case !m.busy && m.saving == idle && !in.Installing && m.cfg.Clock.Every(&m.shedAt, shedEvery):
		m.replaceable = m.cfg.Store.BytesBelow(m.mayPrune())
		m.shedHarder(short)
	}
}

// weighMend follows each write. History may be a start's last way to the ledger, so none goes unless that lets a mend fit.
func (m *Machine) weighMend() {
	m.toMend = 0
	if !m.cfg.Store.Damaged() {
		return
	}
	whole := m.cfg.Store.SnapshotBytes()
	if lacking := whole - m.budget().room().Free; lacking >= 0 && lacking < m.cfg.Store.BytesBelow(min(m.cfg.Store.PruneLimit(0), m.mayPrune())) {
		m.toMend = whole
	}
}

// UntilFull returns how many more bytes would make the disk full, or 0 before it is measured.
func (m *Machine) UntilFull() int64 {
	if m.disk.Size == 0 {
		return 0
	}
	return max(m.budget().untilFull(), 1)
}

func (m *Machine) announcePause() {
	m.cfg.Pause(m.status.Paused)
	if m.status.Paused {
		m.cfg.Log.Warn("the disk is short of room, so this node takes no payments until a proof is anchored or space is freed",
			"free", m.status.Free, "needed", m.status.Needed)
	} else {
		m.cfg.Log.Info("the disk has room for payments again", "free", m.status.Free)
	}
}

// shedHarder asks for more after tries that freed nothing. History goes a
// block at a time, and a carry's block may hold far more than was asked for.
func (m *Machine) shedHarder(short int64) {
	m.fruitless++
	if oldest := m.cfg.Chain.Oldest().Height; oldest != m.oldest {
		m.fruitless, m.oldest = 0, oldest
	}
	m.shed(short << min(m.fruitless/2, 16))
}

// HasRoomForBlocks keeps certificates that no proof follows from taking the room for the snapshot that pruning will need.
func (m *Machine) HasRoomForBlocks() bool {
	return m.disk.Size == 0 || m.budget().takesBlocks() || m.cfg.Chain.Head().Height < m.cfg.Chain.Final().Height+leastBlocks
}

// HasRoomToJump counts the room that the stored batches and snapshots take, since a fetched snapshot usually lets them all go.
func (m *Machine) HasRoomToJump() bool {
	lacking := m.lacksToJump()
	return lacking == 0 || (lacking <= m.replaceable+m.cfg.Store.SavedBytes() && m.now().Sub(m.unfitAt) >= refetchAfter)
}

// JumpReplacesLedger reports that a fetched snapshot would fit only in the place of the node's own.
func (m *Machine) JumpReplacesLedger() bool { return m.lacksToJump() > m.replaceable }

func (m *Machine) lacksToJump() int64 {
	if m.disk.Size == 0 {
		return 0
	}
	return max(m.jumpBytes()-m.disk.Free, 0)
}

func (m *Machine) jumpBytes() int64 { return max(m.cfg.Store.SnapshotBytes(), m.offered) * 17 / 16 }

// Shortfall says what must go before a fetched snapshot can be saved, and after it.
func (m *Machine) Shortfall() store.Shortfall {
	return store.Shortfall{Bytes: m.lacksToJump(), Then: m.budget().lackingAfter(m.jumpBytes()), Below: m.mayPrune(), Spared: m.cfg.Spared()}
}

// DidNotFit notes that a snapshot was fetched in vain.
func (m *Machine) DidNotFit() { m.unfitAt = m.now() }

// Offered gives the proved size of a peer's snapshot, which may have outgrown this node's ledger.
func (m *Machine) Offered(bytes int64) {
	m.offered, m.offeredUntil = max(m.offered, bytes), m.cfg.Chain.Final().Height+1
}

// UnanchoredEntries is what a reset would roll back now.
func (m *Machine) UnanchoredEntries() uint64 {
	entries, _ := m.unanchored()
	return entries
}

func (m *Machine) unanchored() (entries, bytes uint64) {
	checkpoint := m.cfg.Anchor.Checkpoint().Height
	if at, ok := m.cfg.Chain.Block(checkpoint); ok && checkpoint <= m.cfg.Chain.Published().Height {
		published, _ := m.cfg.Chain.Block(m.cfg.Chain.Published().Height)
		return published.Payments - at.Payments, published.Bytes - at.Bytes
	}
	return 0, 0
}
