package service

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
)

// Memory is a file, in folders that no restored home takes back. It keeps the last reset, since that may have seated a set
// which neither a backup nor any node in reach has heard of. It can only make a roll call wait for more, so any copy counts.
type Memory struct {
	Dirs []disk.Dir
	// Quick is the one among them that needs no disk, or nil.
	Quick disk.Dir
	Name  string
	// Family starts the names of all the chain's members, or is "". A home keeps its name when it is restored on another's machine.
	Family string
}

// names returns this member's, and then those of the others that have left notes on this machine.
func (m Memory) names() []string {
	names := []string{m.Name}
	for _, dir := range m.Dirs {
		files, _ := dir.List() // a folder that can't be read has no notes
		for _, file := range files {
			if name, _, _ := strings.Cut(file, "."); m.Family != "" && strings.HasPrefix(name, m.Family) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// notes are what the Memory holds, as this process has read or written it.
type notes struct {
	*member
	// remembered is the reset that the Memory has, and rememberedFork the opening of the last that this process wrote there.
	remembered     *anchor.KeptReset
	rememberedFork chain.Hash
	closing        keptClosing
	// reach is zero if this machine has never seen the log in a group that signs. keptReach is the last that went to the Quick folder.
	reach, keptReach Reach
	reachFails       bool
	// othersReach is the longest that other members have left here, until the group signs.
	othersReach uint64
}

// MemoryName names a member's file.
func MemoryName(chainID chain.Hash, member string) string {
	return fmt.Sprintf("reset-%s-%s", chainID, member)
}

// recall returns the first copy of a note that it can read, or nil.
func recall[T any](n *notes, name, what string) (note *T) {
	for _, dir := range n.cfg.Memory.Dirs {
		if names, _ := dir.List(); !slices.Contains(names, name) {
			continue
		}
		data, err := disk.ReadAll(dir, name)
		if err == nil {
			note, err = decode[T](data)
		}
		if err == nil {
			return note
		}
		n.log.Warn("could not read a spare copy of "+what, "file", name, "cause", err)
	}
	return nil
}

// remember only warns of a failure, since the note is a spare copy, and all members would stop together.
func (n *notes) remember(name string, note any, warning string) {
	if err := writeNote(n.cfg.Memory.Dirs, name, note); err != nil {
		n.log.Warn(warning, "cause", err)
	}
}

func writeNote(dirs []disk.Dir, name string, note any) (err error) {
	for _, dir := range dirs {
		err = errors.Join(err, disk.Replace(dir, name, disk.Bytes(codec.Encode(note))))
	}
	return err
}

// update must come before anyone can read the log.
func (n *notes) update() {
	n.rememberReset()
	n.rememberClosing()
	if n.isSigning() {
		n.reach, n.othersReach = n.reachAt(n.authority.Agreed().Log.Len), 0
	}
}

// told is what the leader must hear of. Until the group signs, its log may lack what this member's has.
func (n *notes) told() (*anchor.KeptReset, *anchor.Entry) {
	if n.isSigning() {
		return n.lostReset(), n.ownLostClosing()
	}
	return n.remembered, n.closing.entry
}

// recallReset takes another member's only if the log has lost that, and no later one.
func (n *notes) recallReset() {
	for _, name := range n.cfg.Memory.names() {
		reset, lost := recall[anchor.KeptReset](n, name, "the last reset"), n.lostReset()
		if name == n.cfg.Memory.Name || (n.authority.Log().HasLost(reset) && (lost == nil || reset.Opening.Index > lost.Opening.Index)) {
			n.remembered = reset
		}
	}
}

// lostReset returns the remembered reset if the log has lost it, or else nil.
func (n *notes) lostReset() *anchor.KeptReset {
	if n.authority.Log().HasLost(n.remembered) {
		return n.remembered
	}
	return nil
}

// rememberReset gives up a lost reset only once a roll call has.
func (n *notes) rememberReset() {
	log := n.authority.Log()
	if log.Fork() == log.FirstFork() || log.OpeningHash(log.Fork()) == n.rememberedFork || n.lostReset() != nil {
		return
	}
	last := log.LastReset()
	if n.rememberedFork = log.OpeningHash(log.Fork()); last == nil {
		return
	}
	n.remembered = &anchor.KeptReset{Reset: *last, Lineage: log.Lineage().Within(last.Opening.Index)}
	n.remember(n.cfg.Memory.Name, n.remembered, "could not keep a spare copy of the last reset, so a restore of this home may not wait for its set")
}

// recallLostResets takes every member's, since only one machine may be left.
func (c *call) recallLostResets() {
	c.Recall(c.notes.lostReset())
	for _, m := range c.members() {
		c.Recall(m.LostReset)
	}
}
