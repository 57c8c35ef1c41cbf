package service

import (
	"crypto/sha256"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

// movesEvery keeps a validator that changes its address at each poll from ending every other's.
const movesEvery = 250 * time.Millisecond

// moves is where the leader has heard that validators' nodes are.
type moves struct {
	said map[chain.Key]saidAddress
	// list never changes, and is replaced only by one that differs.
	list     *remote.Moves
	listedAt time.Time
}

type saidAddress struct {
	address string
	// entries is how many its poll held, so that an old poll which is sent again changes nothing.
	entries uint64
}

func newMoves() moves { return moves{said: map[chain.Key]saidAddress{}, list: new(remote.Moves)} }

// HearAddress takes the one that came with a poll which Hear has taken.
func (s *Service) HearAddress(h *remote.Holding, address string) {
	m, log := &s.turn.moves, s.authority.Log()
	if address != "" && h.Len >= m.said[h.Reader].entries && (log.HasStake(h.Reader) || s.Signers().Has(h.Reader)) {
		m.said[h.Reader] = saidAddress{address, h.Len}
	}
	m.relist(s.clock.Steady(), log)
}

// relist leaves out a hidden validator, even if its standby has been given an address by mistake.
func (m *moves) relist(now time.Time, log *anchor.Log) {
	if len(m.said) == 0 || now.Sub(m.listedAt) < movesEvery {
		return
	}
	m.listedAt = now
	next, seated := new(remote.Moves), map[chain.Key]saidAddress{}
	for _, cursor := range []uint64{log.Registrations(), log.Required()} {
		for _, v := range log.SetAt(cursor).Seated() {
			said, heard := m.said[v.Key]
			if _, done := seated[v.Key]; done || !heard {
				continue
			}
			seated[v.Key] = said
			if v.Address != "" && v.Address != said.address {
				next.List = append(next.List, remote.Move{Key: v.Key, Address: said.address})
				next.Tag = chain.Digest("kestrel/moves/v1", []chain.Hash{next.Tag, chain.Hash(v.Key), sha256.Sum256([]byte(said.address))})
			}
		}
	}
	m.said = seated
	if next.Tag != m.list.Tag {
		m.list = next
	}
}
