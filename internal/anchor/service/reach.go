package service

import (
	"fmt"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/release"
)

const (
	// ReachNote follows the name of a member's Memory.
	ReachNote = ".entries"
	// KeepReachEvery is how often the reach should go to the folders that need a disk.
	KeepReachEvery = 5 * time.Second
	// reachLag is how far the log may have gone on past a reach that is no old copy.
	reachLag = 2 * KeepReachEvery
	// ReachWarning is what a member logs if it can't.
	ReachWarning = "could not note the log's length outside the home, so the next roll call may wait for every validator"
)

// A Reach is how far a member's machine last saw the log go, in a group that signs. It is what tells a restart from a restore:
// a machine that has none can't say that no reset or closing came after its disk.
type Reach struct {
	Entries uint64 `json:"entries"`
	// Reset is the index of the one that was noted by then, and Closed says that a closing was. The reach is void without those notes.
	Reset  uint64 `json:"reset,omitempty"`
	Closed bool   `json:"closed,omitempty"`
}

// KeepReach writes a View's reach to every folder but the Quick one. It may run on another goroutine.
func (m Memory) KeepReach(reach Reach) error {
	lasting := slices.DeleteFunc(slices.Clone(m.Dirs), func(dir disk.Dir) bool { return dir == m.Quick })
	return writeNote(lasting, m.Name+ReachNote, reach)
}

// recallReach must follow the other notes.
func (n *notes) recallReach() {
	reach, held := recall[Reach](n, n.cfg.Memory.Name+ReachNote, "the log's length"), n.reachAt(0)
	if reach != nil && held.Reset >= reach.Reset && (held.Closed || !reach.Closed) {
		n.reach = *reach
	}
	for _, other := range n.cfg.Memory.names()[1:] {
		if reach := recall[Reach](n, other+ReachNote, "the log's length"); reach != nil {
			n.othersReach = max(n.othersReach, reach.Entries)
		}
	}
}

func (n *notes) reachAt(entries uint64) Reach {
	reach := Reach{Entries: entries, Closed: n.closing.entry != nil}
	if n.remembered != nil {
		reach.Reset = n.remembered.Opening.Index
	}
	return reach
}

// keepReach is left to the next Tick, so that no reader of the log waits for it.
func (n *notes) keepReach() {
	if n.cfg.Memory.Quick == nil || !n.isSigning() || n.reach == n.keptReach {
		return
	}
	n.keptReach = n.reach
	err := writeNote([]disk.Dir{n.cfg.Memory.Quick}, n.cfg.Memory.Name+ReachNote, n.reach)
	if err != nil && !n.reachFails {
		n.log.Warn(ReachWarning, "cause", err)
	}
	n.reachFails = err != nil
}

// longestReach is that of any member in touch.
func (c *call) longestReach() uint64 {
	reach := c.notes.reach.Entries
	for _, m := range c.members() {
		reach = max(reach, m.Reach)
	}
	return reach
}

// lostEntries counts those that some member's machine has seen, and that this log will not have.
func (c *call) lostEntries() uint64 {
	held, reach := c.authority.Log().Len(), max(c.longestReach(), c.notes.othersReach)
	for _, m := range c.members() {
		reach = max(reach, m.OthersReach)
	}
	for _, change := range c.state.Carried {
		held += uint64(len(change.Entries))
	}
	return reach - min(reach, held)
}

// notesAreWhole reports that some member would tell of any reset or closing that the log has lost. Each was noted by most of the
// log's members. If the log has gone on past all their notes, those are copies too, or are on machines that the group has left.
func (c *call) notesAreWhole() bool {
	log, listed, reach := c.authority.Log(), c.seating.publishedRoster(), c.longestReach()
	hasNotes := func(name string) bool {
		return slices.ContainsFunc(c.members(), func(m group.MemberStatus) bool {
			return m.Reach > 0 && (m.Name == name || listed.Version == 0) // the log has no name for a single anchor
		})
	}
	if !listed.IsMajority(hasNotes) || reach < log.First() {
		return false
	}
	return timeRunning(log.Entries(reach, math.MaxInt)) < reachLag
}

// timeRunning is how long some entries took, up to about reachLag. It leaves out the time before each start, in which no member could note anything.
func timeRunning(entries []anchor.Entry) (running time.Duration) {
	for i := 1; i < len(entries) && running < reachLag; i++ {
		if isStart := entries[i].Token != nil; !isStart {
			running += entries[i].Time.Sub(entries[i-1].Time)
		}
	}
	return running
}

// doubt says what a roll call that has its quorums still waits for, or returns "". A rescue may have been saved by only
// a thirtieth of such a quorum, and a closing by none of it.
func (c *call) doubt() string {
	log := c.authority.Log()
	switch {
	case !log.Allows(release.Reaches) || c.isAlone() || c.notes.lostClosing() != nil || c.notesAreWhole():
		return ""
	case log.MayCloseBy(c.now()):
		return "--alone, since it may be a restored copy, and its log is so old that the chain may have closed since; see \"Backups\" in docs/anchor.md"
	case !c.RulesOutRescue():
		return "the rest of the validators or for --alone, since it may be a restored copy, and they may have gone on without the others; see \"Backups\" in docs/anchor.md"
	}
	return ""
}

const (
	evenAlone  = ", even with --alone; see \"If the validators are gone\" in docs/anchor.md"
	lacksReset = "the validators of a reset that it has signed and its log lacks" + evenAlone
)

// doubtOfTheWord says why the operator's word can't end the roll call, or returns "". A closing makes up for whatever is lost.
func (c *call) doubtOfTheWord() string {
	switch lost := c.lostEntries(); {
	case c.isClosed() || c.notes.lostClosing() != nil:
		return ""
	case c.MissesRecalled():
		return lacksReset
	case lost > 0:
		return fmt.Sprintf("a node that has the rest of its log, which is an old copy that lacks %d of the entries", lost) + evenAlone
	}
	return ""
}
