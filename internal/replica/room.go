package replica

import (
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// mostMargin covers what is in flight when a node starts to push back: 16 s at 200,000 payments a second.
	mostMargin = 512 << 20
	shedEvery  = time.Second
)

// Disk is the room on the disk that holds a node's data, in bytes.
type Disk struct{ Free, Size int64 }

// Margin is the room that a node keeps beyond what it knows that it will need.
func (d Disk) Margin() int64 { return min(mostMargin, d.Size/8) }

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
}

// room keeps a node's disk from filling.
type room struct {
	disk   Disk
	status DiskStatus
	shed   chain.Time
	// fruitless counts the tries in a row that left history starting at oldest.
	fruitless int
	oldest    chain.Height
}

// SetDisk gives the latest measure of the disk. Until the first, room is taken to be unlimited.
func (r *Replica) SetDisk(disk Disk) { r.room.disk = disk }

func (r *Replica) keepRoom() {
	disk, before := r.room.disk, r.room.status
	if disk.Size == 0 {
		return
	}
	snapshot, margin := r.cfg.Store.SnapshotBytes(), disk.Margin()
	// The fallback writes every unanchored payment a second time.
	needed := snapshot + margin + int64(r.unanchoredPayments())*chain.EntrySize
	short := snapshot + 2*margin - disk.Free
	s := DiskStatus{Free: disk.Free, Needed: needed, Shedding: short > 0, Paused: disk.Free < needed, Full: disk.Free < snapshot+margin/4}
	// Going on only with room to spare keeps the node from flapping.
	s.Paused = s.Paused || (before.Paused && disk.Free < needed+margin/4)
	r.room.status = s
	if s.Paused != before.Paused {
		r.cfg.Pool.Pause(s.Paused)
		if s.Paused {
			r.cfg.Log.Warn("the disk is short of room, so this node takes no payments until a proof is anchored or space is freed",
				"free", s.Free, "needed", needed)
		} else {
			r.cfg.Log.Info("the disk has room for payments again", "free", s.Free)
		}
	}
	if s.Shedding && !r.ledger.finalizing && !r.catchUp.Installing() && r.every(&r.room.shed, shedEvery) {
		// History goes a block at a time, and a carry's block may hold far more than was asked for.
		if r.room.fruitless++; r.room.oldest != r.chain.Oldest().Height || r.keepsOrphans() {
			r.room.fruitless, r.room.oldest = 0, r.chain.Oldest().Height
		}
		r.shed(short << min(r.room.fruitless/2, 16))
	} else if !s.Shedding {
		r.room.fruitless = 0
	}
}

func (r *Replica) hasRoomForSnapshot() bool {
	return r.room.disk.Size == 0 || r.room.disk.Free > r.cfg.Store.SnapshotBytes()+r.room.disk.Margin()/16
}

func (r *Replica) unanchoredPayments() uint64 {
	checkpoint := r.anchor.Checkpoint().Height
	if at, ok := r.chain.Block(checkpoint); ok && checkpoint <= r.chain.Published().Height {
		published, _ := r.chain.Block(r.chain.Published().Height)
		return published.Payments - at.Payments
	}
	return 0
}
