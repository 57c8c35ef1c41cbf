package forks

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// OpenChain restores the chain, unless the anchor's log has yet to reach the ledger's snapshot or the saved blocks.
func (s *Switch) OpenChain() error {
	base := s.Store.Base()
	if s.awaitsLog() {
		return nil
	}
	// A ledger from before the summary was checked against the log that the summary extends.
	if base.Height >= s.Anchor.Anchored()[0].Height && !s.Anchor.Covers(base) {
		return fmt.Errorf("the ledger's snapshot is of block %s at height %d, which the anchor's log does not hold: "+
			"the anchor shows another history, or the data is another chain's", base.Hash(), base.Height)
	}
	s.SetFork(s.Anchor.Fork())
	s.Chain.Discard(func(chain.Header) bool { return true })
	s.Orphans.StartAfresh()
	s.Admit.EnterFork()
	for _, header := range s.Store.Stored() {
		if header.Seq <= base.Tip.Seq {
			s.Chain.Store(header)
		} else {
			s.Chain.Add(header)
		}
		id := header.ID()
		s.Chain.Measure(id, s.Store.AttachedBytes(id))
	}
	valid, best, err := s.loadBlocks()
	if err != nil || !s.BlockLog.IsOpen() {
		return err
	}
	if err := s.Refill.Survey(); err != nil {
		return err
	}
	s.Publish.AnnounceHistory()
	if batch, borrowed := s.Store.Loan(); borrowed {
		s.Chain.Borrow(batch)
	}
	s.Ledger.Found(max(base.Tip.Seq, s.Store.SavedHead().Seq))
	s.Vote.EnterHeight()
	if valid != nil && valid.Header.Height == s.Chain.Head().Height+1 && s.CheckNext(valid.Header) == nil {
		s.Height.Evidence.Restore(valid)
	}
	// What the node fetches or signs from now on would hide the loss from the next start.
	if marks := s.Start.Inspect(s.Ready.View(), s.Signing.Record(), best); marks != nil {
		return s.Signing.MarkNow(*marks)
	}
	return nil
}

// awaitsLog reports that the disk shows the copy of the anchor's log to have lost its end. loadBlocks would then skip
// every block that follows a lost registration or reset, and no peer may have those.
func (s *Switch) awaitsLog() bool {
	fork, cursor := s.BlockLog.Reach()
	behind := fork > s.Anchor.Fork() || cursor > s.Anchor.Registrations() || s.Store.Base().Height > s.Anchor.Checkpoint().Height
	return (behind || s.Copy.LostToDamage()) && !s.Freshness.Fresh()
}

// StandAtGenesis is for a node whose copy of the anchor's log ends before the ledger's snapshot. It can't
// tell which of its blocks were abandoned, so it takes only the anchor's entries until the chain opens.
func (s *Switch) StandAtGenesis() {
	s.Log.Warn("the copy of the anchor's log is older than the ledger, or damaged, so the node waits for the anchor", "ledger_height", s.Store.Base().Height)
	s.SetFork(0)
	s.Chain.Discard(func(chain.Header) bool { return true })
	s.Chain.Keep(chainstate.Block{Header: s.Genesis.Header()})
	s.Chain.JumpTo(s.Genesis.Header())
	s.Orphans.StartAfresh()
	s.Admit.EnterFork()
	s.Vote.EnterHeight()
}

// loadBlocks restores the chain and the orphans. It returns the best saved
// prevote quorum, and the position of each fork's best certificate. It closes the log again if that must wait.
func (s *Switch) loadBlocks() (valid *chain.Certificate, best map[chain.Fork]chain.Position, err error) {
	best = map[chain.Fork]chain.Position{}
	var newest *chain.Certificate
	err = s.BlockLog.Open(func(ref reclog.Ref, record *blocklog.Record) {
		header := record.Header
		if header.Fork > s.Fork() || header.Cursor > s.Anchor.Registrations() {
			return // the anchor's log lost its tail, so this is fetched again
		}
		if first := s.Anchor.Anchored()[0]; header.Fork < first.Fork || header.Height < first.Height {
			return // the summary does not say whether it was anchored
		}
		if record.Step != 0 && header.Height > s.SettledAt(header.Fork) {
			s.Permit.NoteOwnSignature(record)
			if record.Position().Compare(best[header.Fork]) > 0 {
				best[header.Fork] = record.Position()
			}
		}
		switch {
		case s.Orphans.View.Abandoned(header):
			s.Orphans.Keep(record)
		case record.Step == chain.Prevote:
			if valid == nil || record.Position().Compare(valid.Position()) > 0 {
				valid = record
			}
		default:
			certified := record.Step == chain.Precommit
			s.Chain.Keep(chainstate.Block{Header: header, Ref: ref, Saved: true, Certified: certified})
			if certified {
				newest = record
			}
		}
	})
	if err != nil {
		return nil, nil, err
	}
	if s.awaitsLog() {
		return nil, nil, s.BlockLog.Close()
	}
	s.findHead()
	if newest != nil {
		s.Permit.NoteOwnSignature(newest) // it may be anchored, and still be the newest that a record lacks
		if newest.Header == s.Chain.Head() {
			s.Chain.Commit(newest)
		}
	}
	return valid, best, nil
}

// findHead follows the saved commits up from the checkpoint, and forgets any beyond a gap.
func (s *Switch) findHead() {
	s.Chain.JumpTo(s.Anchor.Checkpoint())
	for _, anchored := range []chain.Header{s.Chain.Head(), s.Store.Base()} {
		if _, ok := s.Chain.Block(anchored.Height); !ok {
			s.Chain.Keep(chainstate.Block{Header: anchored, Saved: true})
			if anchored.Height > s.Store.Base().Height {
				s.BlockLog.SaveAside(&blocklog.Record{Header: anchored}) // a proof can reach the disk without its block, which nothing would fetch later
			}
		}
	}
	for b, _ := s.Chain.Block(s.Chain.Head().Height + 1); b.Certified && s.CheckNext(b.Header) == nil; b, _ = s.Chain.Block(b.Header.Height + 1) {
		s.Chain.JumpTo(b.Header)
	}
	s.Chain.Discard(func(block chain.Header) bool { return block.Height > s.Chain.Head().Height })
}
