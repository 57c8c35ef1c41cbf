package store

import "math"

// Room is what the disk allows, in bytes.
type Room struct {
	// Free may be written, and Ample of that at no cost in history.
	Free, Ample int64
	// Lacking is how much the node would like to free.
	Lacking int64
	// Stalled says that it takes no payments, and would take none if all were final.
	Stalled bool
}

// AnyRoom is that of a disk with no limit.
var AnyRoom = Room{Free: math.MaxInt64, Ample: math.MaxInt64}

// sizes describe the ledger's files, as against a final state that could be saved.
type sizes struct {
	// whole, merged and next are about the most that writeWhole, writeMerged and the usual snapshot would write.
	whole, merged, next int64
	// reserve is the room that a first snapshot has the node keep for a second.
	reserve int64
	// spare is the history that can go with no new snapshot. unsaved is what one would add to that, and freed the whole files in it.
	spare, unsaved, freed int64
	// file is the usual size of a file of batches.
	file int64
	// stale is the part of the files of changes that writeMerged would leave out or fold in.
	stale int64
	// saved says that the newest snapshot is of this state, and served that peers can fetch it.
	saved, served bool
	// hasBase says that the state can be saved as changes to an earlier base.
	hasBase bool
	// grown says that the base lacks some accounts, and outgrown that a new one would soon repay its writing.
	grown, outgrown bool
	damaged         bool
}

// A step is a way to write a snapshot.
type step int

const (
	writeNothing step = iota
	// writeChanges leads on from the newest snapshot, and restates its share.
	writeChanges
	// writeHashes makes the newest snapshot one that is served.
	writeHashes
	// writeMerged puts all changes since the base in one file.
	writeMerged
	// writePatched writes the newest file again, and restates what can't be read back.
	writePatched
	writeWhole
)

// plan picks every write of a snapshot. journal/disk-plan.md shows why it can neither stall nor go round in circles.
func plan(purpose Purpose, s sizes, room Room) step {
	usual := s.usualStep(purpose, room)
	switch {
	case s.damaged && s.whole < room.Free:
		return writeWhole
	case s.damaged && !s.hasBase:
		return writeNothing
	case s.damaged && s.saved:
		return writePatched
	case s.damaged || purpose != forRoom:
		return usual
	case s.spare >= room.Lacking+s.file:
		return writeNothing
	}
	mayMerge := s.hasBase && s.stale > 0 && s.merged < room.Free
	switch {
	case mayMerge && s.stale > s.merged:
		return writeMerged
	case s.unsaved > max(s.next, s.file) || s.freed > s.next:
		return usual
	case !room.Stalled:
		return writeNothing // more history will come, and make a snapshot pay
	case s.hasBase && s.grown && s.whole < room.Free:
		return writeWhole
	case mayMerge:
		return writeMerged
	case s.stale > 0 || max(s.unsaved, s.freed) > max(s.reserve, s.file/leastSegmentShare):
		return usual
	}
	return writeNothing
}

func (s sizes) usualStep(purpose Purpose, room Room) step {
	switch {
	case s.next >= room.Free || (s.saved && (s.served || purpose == ForRestarts)):
		return writeNothing
	case s.saved:
		return writeHashes
	case !s.hasBase || (purpose == ForPeers && s.outgrown && s.whole < room.Ample):
		return writeWhole
	}
	return writeChanges
}
