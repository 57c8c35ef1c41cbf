package service

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
)

// Memory is a file that no restored disk takes back. It keeps the last reset, since that may have seated a set which neither
// a backup nor any node in reach has heard of. It can only make a roll call wait for more. The zero Memory keeps nothing.
type Memory struct {
	Dir  disk.Dir
	Name string
}

// MemoryName names a member's file.
func MemoryName(chainID chain.Hash, member string) string {
	return fmt.Sprintf("reset-%s-%s", chainID, member)
}

func (m Memory) recall() (reset *anchor.Reset, _ error) {
	if m.Dir == nil {
		return reset, nil
	}
	names, err := m.Dir.List()
	if err != nil || !slices.Contains(names, m.Name) {
		return nil, err
	}
	data, err := disk.ReadAll(m.Dir, m.Name)
	if err == nil {
		err = codec.Decode(data, &reset)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s in the machine's memory: %w", m.Name, err)
	}
	return reset, nil
}

// rememberReset must come before anyone can read the log. It gives up a reset that the log lacks only once a roll call has.
func (s *Service) rememberReset(rollEnded bool) {
	log, memory := s.authority.Log(), s.cfg.Memory
	lost := rollEnded && s.remembered != nil && log.Lacks(s.remembered)
	newer := log.Fork() > log.FirstFork() && (s.remembered == nil || log.Fork() > s.remembered.Block.Fork)
	if memory.Dir == nil || (!newer && !lost) {
		return
	}
	last := log.LastReset()
	if last == s.remembered {
		return
	}
	s.remembered = last
	if err := disk.Replace(memory.Dir, memory.Name, disk.Bytes(codec.Encode(last))); err != nil {
		// It is only a spare copy, and all members would stop together.
		s.log.Warn("could not keep the last reset in /dev/shm, so a restore of this disk would not wait for its set", "cause", err)
	}
}
