package sim

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/coalition"
)

func (s *stage) Backup(key chain.Key) { s.w.byKey[key][0].takeBackup() }

func (s *stage) HoldProofs() (release func()) { return s.w.holdProofs() }

func (s *stage) Strike(key chain.Key, mishap coalition.Mishap) bool {
	n := s.w.byKey[key][0]
	restores := mishap == coalition.RestoreData || mishap == coalition.RestoreAll
	if !n.running() || (mishap != coalition.Restart && !mayLoseDisk(n)) || (restores && n.backup == nil) {
		return false
	}
	switch mishap {
	case coalition.Restart:
		crash(n)
	case coalition.WipeSigner:
		wipeSigner(n)
	case coalition.WipeAll:
		wipe(n)
	case coalition.RestoreData:
		n.replaceDisks(n.backup.data.Clone(), nil)
	case coalition.RestoreAll:
		restore(n)
	}
	s.w.note("struck by the coalition", n, mishap)
	n.start()
	return true
}
