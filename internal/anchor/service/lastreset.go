package service

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
)

// Memory is a file, in folders that no restored home takes back. It keeps the last reset, since that may have seated a set
// which neither a backup nor any node in reach has heard of. It can only make a roll call wait for more, so any copy counts.
type Memory struct {
	Dirs []disk.Dir
	Name string
}

// MemoryName names a member's file.
func MemoryName(chainID chain.Hash, member string) string {
	return fmt.Sprintf("reset-%s-%s", chainID, member)
}

// recall returns the first copy of a note that it can read, or nil.
func recall[T any](s *Service, name, what string) (note *T) {
	for _, dir := range s.cfg.Memory.Dirs {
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
		s.log.Warn("could not read a spare copy of "+what, "file", name, "cause", err)
	}
	return nil
}

// remember only warns of a failure, since the note is a spare copy, and all members would stop together.
func (s *Service) remember(name string, note any, warning string) {
	for _, dir := range s.cfg.Memory.Dirs {
		if err := disk.Replace(dir, name, disk.Bytes(codec.Encode(note))); err != nil {
			s.log.Warn(warning, "cause", err)
		}
	}
}

func (s *Service) recallReset() {
	s.remembered = recall[anchor.KeptReset](s, s.cfg.Memory.Name, "the last reset")
}

// lostReset returns the remembered reset if the log has lost it, or else nil.
func (s *Service) lostReset() *anchor.KeptReset {
	if s.authority.Log().HasLost(s.remembered) {
		return s.remembered
	}
	return nil
}

// rememberReset must come before anyone can read the log. It gives up a lost reset only once a roll call has.
func (s *Service) rememberReset() {
	log := s.authority.Log()
	if log.Fork() == log.FirstFork() || log.OpeningHash(log.Fork()) == s.rememberedFork || s.lostReset() != nil {
		return
	}
	last := log.LastReset()
	if s.rememberedFork = log.OpeningHash(log.Fork()); last == nil {
		return
	}
	s.remembered = &anchor.KeptReset{Reset: *last, Lineage: log.Lineage().Within(last.Opening.Index)}
	s.remember(s.cfg.Memory.Name, s.remembered, "could not keep a spare copy of the last reset, so a restore of this home may not wait for its set")
}

// recallLostResets takes every member's, since only one machine may be left.
func (s *Service) recallLostResets() {
	s.turn.call.Recall(s.lostReset())
	if s.cfg.Members != nil {
		for _, m := range s.cfg.Members() {
			s.turn.call.Recall(m.LostReset)
		}
	}
}
