// Package group owns the replication of the anchor: which members there are, who leads, and the order of the commands
// that they all apply. It runs Raft, and adds the rule for old disks. It has no clock, socket or goroutine, so the
// simulator runs it, and package live gives it those.
package group

// A Machine is what the group replicates. Its methods are called one at a time and in order, away from the Member, so
// they may wait for a disk and may call a Port. An error stops the member.
//
// A Machine keeps a long log on its own disk, and a small state that says how far that log goes. The group stores
// the state and the commands after it. So the Machine's log may be ahead of the state, as after any restart, and
// must then take a command that it already holds as done.
type Machine interface {
	// State returns all that the calls so far have built, apart from the log, which must hold it and be synced.
	State() []byte
	// Restore goes back or forward to a state for which Want returns nil. It comes before any other change.
	Restore(state []byte) error
	// Apply carries out a committed command.
	Apply(command []byte) error
	// Begin says that a new group starts here, formed from disks that may all be old, so nothing may be signed until
	// the roll call has ended. The last group may have committed the unsure commands, or rivals of them: they
	// count only if they still fit after the roll call. Only the founder gets this call, so all of it belongs in the state.
	Begin(id ID, unsure [][]byte) error
	// Seat gives the roster, after Begin and Restore and whenever it changes.
	Seat(roster Roster) error

	// Lead says that this member leads, and has applied all that was ever committed.
	Lead(turn Turn) error
	// Follow ends the turn. Its reads are never confirmed, and each of its commands may yet be applied, or not.
	Follow() error
	// Confirm says that the member still led after Port.Read was called, and has applied all that was committed by then.
	Confirm(read uint64) error

	// Length measures the log. It ranks members whose Raft logs are equal, as when they have none.
	Length() uint64
	// Want returns a request for the next piece that the log lacks for a state, or nil if it lacks nothing.
	Want(state []byte) (request []byte)
	// Supply answers another member's request with a piece of about a megabyte at most, or nil if it can't.
	// A piece that need not be whole may skip what this log can't give, and so leave the asker a gap.
	Supply(request []byte, whole bool) (piece []byte)
	// Take saves a piece on the way to a state. Pieces may come late or twice. The log may hold entries that
	// an earlier group committed and this one lost, and must give those up.
	Take(state, piece []byte) error
	// WantGap returns a request for the next piece that the log has skipped, or nil. FillGap saves the answer.
	WantGap() (request []byte)
	FillGap(piece []byte) error
}

// A Turn is one unbroken time for which this process leads. It is never 0.
type Turn uint64

// A Port is the Machine's way into the group. Its calls never wait, and those of a turn that has ended do nothing.
type Port interface {
	// Propose adds a command, which must not be empty. The commands of a turn are applied in order with no other
	// between them, and none is applied unless all before it are. All are, unless Follow comes first.
	Propose(turn Turn, command []byte)
	// Read asks a majority whether this member still leads. Confirm or Follow answers.
	Read(turn Turn, read uint64)
	// Learn shows a roster from the Machine's log, or hearsay. If it is newer than the group's own, the group was formed from
	// old disks without the members that it should have asked, and ends.
	Learn(roster Roster)
	// Copied says that any roll call would bring back the roster of this version, or a later one. A member gains
	// or loses its vote only then, or old disks could form a second group that nothing would stop.
	Copied(version uint64)
}

// An ID names a group. A later group has a higher Number, unless old disks and a wrong clock come together.
type ID struct {
	Number uint64 `json:"number"`
	// Nonce tells apart two groups that did not know of each other.
	Nonce uint64 `json:"nonce"`
}
