package replica

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/replica/anchorcopy"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/signer"
)

// Open rebuilds a replica from its disk. There is no rollback to finish: what
// the anchor's log says is abandoned is simply not replayed.
func Open(cfg Config, now chain.Time) (*Replica, error) {
	r := &Replica{
		cfg: cfg, chainID: cfg.Genesis.ChainID(), self: cfg.Key.Public(), now: now,
		chain: chainstate.New(), began: now,
	}
	if cfg.Store.Bare() {
		r.chain.LackOpening()
	}
	r.disk, r.jobs = jobs.NewGauge(&r.clock, cfg.Env.Run)
	err := r.loadAnchorLog()
	if err != nil {
		return nil, err
	}
	r.openFeed()
	r.openTransfers()
	r.openAnchorNews()
	r.openProposals()
	r.openLedger()
	r.openUpkeep()
	r.openProver()
	r.signer, err = signer.Open(cfg.SignerDir, cfg.Memory, r.chainID, cfg.Key)
	if err != nil {
		return nil, err
	}
	r.signing = signer.NewQueue(r.signer, r.jobs, cfg.Log, func() chain.Fork { return r.fork })
	r.openStartUp()
	if err := r.openChain(); err != nil {
		return nil, err
	}
	if !r.chainIsOpen() {
		cfg.Log.Warn("the copy of the anchor's log is older than the ledger, so the node waits for the anchor", "ledger_height", cfg.Store.Base().Height)
		r.fork = 0
		r.chain.Keep(chainstate.Block{Header: cfg.Genesis.Header()})
		r.chain.JumpTo(cfg.Genesis.Header())
		r.openReset()
		r.enterHeight()
	}
	if !r.chainIsOpen() || r.chain.Head().Height > 0 {
		r.spread.Owner.NoteRestart(!r.signer.Record().NoVoids)
	}
	return r, r.jobs.Err()
}

// chainIsOpen is false while the anchor's log ends before the ledger's snapshot. Such a node can't
// tell which of its blocks were abandoned, so it stands at genesis and takes only the anchor's entries.
func (r *Replica) chainIsOpen() bool { return r.blockLog != nil }

// openChain restores the chain, unless the anchor's log has yet to reach the ledger's snapshot.
func (r *Replica) openChain() error {
	base := r.cfg.Store.Base()
	if base.Height > r.anchor.Checkpoint().Height && !r.anchorIsFresh() {
		return nil
	}
	// A ledger from before the summary was checked against the log that the summary extends.
	if base.Height >= r.anchor.Anchored()[0].Height && !r.anchor.Covers(base) {
		return fmt.Errorf("the ledger's snapshot is of block %s at height %d, which the anchor's log does not hold: "+
			"the anchor shows another history, or the data is another chain's", base.Hash(), base.Height)
	}
	r.fork = r.anchor.Fork()
	r.chain.Discard(func(chain.Header) bool { return true })
	r.openReset()
	for _, header := range r.cfg.Store.Stored() {
		if header.Seq <= base.Tip.Seq {
			r.chain.Store(header)
		} else {
			r.chain.Add(header)
		}
	}
	valid, best, err := r.loadBlocks()
	if err != nil {
		return err
	}
	r.announceHistory()
	if batch, borrowed := r.cfg.Store.Loan(); borrowed {
		r.chain.Borrow(batch)
	}
	r.ledger.Found(max(base.Tip.Seq, r.cfg.Store.SavedHead()))
	r.enterHeight()
	if valid != nil && valid.Header.Height == r.chain.Head().Height+1 && r.checkNext(valid.Header) == nil {
		r.height.evidence.Restore(valid)
	}
	// What the node fetches or signs from now on would hide the loss from the next start.
	if marks := r.start.Inspect(r.startUpView(), r.signing.Record(), best); marks != nil {
		return r.signing.MarkNow(*marks)
	}
	return nil
}

func (r *Replica) loadAnchorLog() (err error) {
	r.anchorLog, err = anchorcopy.Open(r.cfg.Genesis, r.cfg.Verifier, r.cfg.Data, r.cfg.SegmentBytes)
	if err != nil {
		return err
	}
	r.anchor = r.anchorLog.Log()
	r.fork = r.anchor.Fork()
	return nil
}

// loadBlocks restores the chain and the orphans. It returns the best saved
// prevote quorum, and the position of each fork's best certificate.
func (r *Replica) loadBlocks() (valid *chain.Certificate, best map[chain.Fork]chain.Position, err error) {
	best = map[chain.Fork]chain.Position{}
	var newest *chain.Certificate
	cfg := blocklog.Config{ChainID: r.chainID, Dir: r.cfg.Data, SegmentBytes: r.cfg.SegmentBytes, Jobs: r.jobs, Chain: r.chain, Now: r.borneOutTime}
	r.blockLog, err = blocklog.Open(cfg, func(ref reclog.Ref, record *blocklog.Record) {
		header := record.Header
		if header.Fork > r.fork || header.Cursor > r.anchor.Registrations() {
			return // the anchor's log lost its tail, so this is fetched again
		}
		if first := r.anchor.Anchored()[0]; header.Fork < first.Fork || header.Height < first.Height {
			return // the summary does not say whether it was anchored
		}
		if record.Step != 0 && header.Height > r.settledAt(header.Fork) {
			r.noteOwnSignature(record)
			if record.Position().Compare(best[header.Fork]) > 0 {
				best[header.Fork] = record.Position()
			}
		}
		switch {
		case r.abandoned(header):
			r.keepOrphan(record)
		case record.Step == chain.Prevote:
			if valid == nil || record.Position().Compare(valid.Position()) > 0 {
				valid = record
			}
		default:
			certified := record.Step == chain.Precommit
			r.chain.Keep(chainstate.Block{Header: header, Ref: ref, Saved: true, Certified: certified})
			if certified {
				newest = record
			}
		}
	})
	if err != nil {
		return nil, nil, err
	}
	r.findHead()
	if newest != nil {
		r.noteOwnSignature(newest) // it may be anchored, and still be the newest that a record lacks
		if newest.Header == r.chain.Head() {
			r.chain.Commit(newest)
		}
	}
	return valid, best, nil
}

// findHead follows the saved commits up from the checkpoint, and forgets any beyond a gap.
func (r *Replica) findHead() {
	r.chain.JumpTo(r.anchor.Checkpoint())
	for _, anchored := range []chain.Header{r.chain.Head(), r.cfg.Store.Base()} {
		if _, ok := r.chain.Block(anchored.Height); !ok {
			r.chain.Keep(chainstate.Block{Header: anchored, Saved: true})
		}
	}
	for b, _ := r.chain.Block(r.chain.Head().Height + 1); b.Certified && r.checkNext(b.Header) == nil; b, _ = r.chain.Block(b.Header.Height + 1) {
		r.chain.JumpTo(b.Header)
	}
	r.chain.Discard(func(block chain.Header) bool { return block.Height > r.chain.Head().Height })
}

// announceHistory tells the observer of the anchored blocks that are still
// kept, and of the batches that abandoned forks had committed.
func (r *Replica) announceHistory() {
	base := r.cfg.Store.Base()
	history := chainstate.History{State: r.chain, Genesis: r.cfg.Genesis.Header(), HasBody: r.cfg.Store.HasBody}
	oldest := history.Start(base)
	for block, added := range history.Earlier(oldest) {
		r.cfg.Observer.Kept(block, added)
	}
	r.rebase(oldest)
	for r.chain.Published().Height < base.Height && r.publishNext() {
	}
	if oldest != base {
		r.chain.Finalize(base)
		r.cfg.Observer.Finalized(base)
	}
	if r.chain.Head().Fork < r.fork {
		r.holdReset(untoldReset{old: r.fork - 1, fork: r.fork, cut: r.chain.Head(), atStart: true}) // no block of the new fork will say so yet
	}
	r.counters = Counters{}
	r.cfg.Observer.Orphaned(history.Orphaned(r.orphans.Book.Tips(chain.Precommit)))
}
