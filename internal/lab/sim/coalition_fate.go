package sim

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/coalition"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/signer"
)

// A restoration is a node whose disks both went back to a backup, and which does not count against
// the third. The promises allow that if a peer that saw its lost votes answers it, so the
// simulator sees to it that one does, and then holds the node to every check.
type restoration struct {
	node    *node
	witness witness
	// late is how long the witness's answer is held up.
	late time.Duration
	// answered is the life of the node that the witness has answered.
	answered *process
}

func (s *stage) Backup(key chain.Key) { s.w.byKey[key][0].takeBackup() }

func (s *stage) HoldProofs() (release func()) {
	resume := s.w.holdProofs()
	return func() {
		resume()
		s.endRestorations()
	}
}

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
		if !s.restoreAll(n) {
			return false
		}
	}
	s.w.note("struck by the coalition", n, mishap)
	n.start()
	return true
}

func (s *stage) restoreAll(n *node) bool {
	witnesses := s.w.nodesWhere(func(peer *node) bool { return peer != n && !peer.faulty() && s.holdsLostVote(peer, n) })
	switch {
	case len(witnesses) > 0:
		peer := pick(s.w.dice, witnesses...)
		s.w.note("restored beside a witness", n, peer)
		s.restored = append(s.restored, &restoration{node: n, witness: witness{peer, peer.losses}, late: pick(s.w.dice, 0, 400*time.Millisecond)})
		n.replaceDisks(n.backup.data.Clone(), n.backup.signerDisk.Clone())
	case s.w.affords(&n.forgetful):
		restore(n)
	default:
		return false
	}
	return true
}

// holdsLostVote reports whether peer's newest block is certified by a precommit that n made after its backup.
func (s *stage) holdsLostVote(peer, n *node) bool {
	if !peer.running() || peer.process.watch.head.Fork != s.w.model.fork() {
		return false
	}
	read, held := peer.process.replica.Certificate(peer.process.watch.head.Height)
	if !held {
		return false
	}
	cert, err := read()
	s.w.must(err)
	if h := cert.Header; h.Fork > 0 && h.Height == s.w.model.forks[h.Fork].base.Height+1 {
		return false // n signs a fork block again before it hears anyone, so that vote shows it nothing
	}
	i, member := s.w.members.sets[cert.Header.SetCursor].Index(n.id)
	saved, err := signer.Open(n.backup.signerDisk.Clone(), s.w.chainID, n.key)
	s.w.must(err)
	return member && slices.Contains(cert.Signers, uint16(i)) && cert.Position().Compare(saved.Record().Last.Position) > 0
}

// guardRestored lets the witness's answer through any division, and no other answer before it.
func (s *stage) guardRestored(from, to *node, m *wire.Message) (lost, ruled bool) {
	for _, r := range s.restored {
		switch {
		case from == r.node && to == r.witness.node && m.Want != nil && m.Want.Kind == wire.WantSurvey:
			return false, true
		case to != r.node || coalition.Content(m).Survey == nil:
		case from == r.witness.node && r.witness.intact() && m.Envelope == nil:
			s.holdUp(from, to, m, r.late)
			return true, true
		case r.answered != to.process:
			return true, true
		}
	}
	return false, false
}

// noteAnswer notes a witness's answer as it arrives.
func (s *stage) noteAnswer(from chain.Key, p *process, m *wire.Message) {
	for _, r := range s.restored {
		if r.node == p.node && from == r.witness.node.id && r.witness.intact() && m.Survey != nil {
			r.answered = p
		}
	}
}

// endRestorations takes the old signing record from each node that no witness has answered, since none may from now on.
func (s *stage) endRestorations() {
	for _, r := range s.restored {
		if n := r.node; r.answered == nil || r.answered != n.process {
			n.cutPower()
			n.signerDisk = disk.NewMemory()
			s.w.after(0, n.start)
		}
	}
	s.restored = nil
}
