package replica

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/peers"
)

// runCatchUp tells the machine what this node is working toward, and runs the jobs that it leaves.
func (r *Replica) runCatchUp() {
	set := r.height.set
	work := r.catchUp.Step(catchup.Goal{
		Fork: r.fork, Set: set, Tips: []chain.BatchRef{r.height.wanted, r.carryGoal()}, Through: r.carryThrough(),
		Awaited: r.awaited, Backers: r.backersOf, Locked: r.height.evidence.ValidTip(), Accounts: r.cfg.Store.AnchoredAccounts(),
		End: r.carryEnd(), Pace: r.idlePace(), Wallets: r.cfg.Store.HeadSize(), Votes: set.Has(r.self),
		Follower: !set.Has(r.self) && !r.net.Joining(), DiskFull: r.upkeep.Disk().Full, NoRoomForBlocks: !r.upkeep.HasRoomForBlocks(),
		NoRoomForSnapshot: !r.upkeep.HasRoomToJump(), Archive: r.keepsArchive(), Unarchived: r.unarchived(),
		Starting: !r.State().Ready && !r.State().Voting, Needed: r.stillNeeded(), Room: r.upkeep.UntilFull(), Lacking: r.tree.Lacking(),
		Partial: r.cfg.Store.PartialSnapshot(),
	})
	if work.Commits != nil {
		r.verifyCommits(work.Commits)
	}
	if work.Install != nil {
		r.install(work.Install.(*store.Download))
	}
	for _, ref := range work.Empty {
		r.checkWhole(ref, nil)
	}
	if len(work.Add) > 0 {
		r.ledger.Add(work.Add)
	}
	if len(work.Backfill) > 0 {
		r.ledger.Backfill(work.Backfill)
	}
	if !work.Doomed.ID.IsZero() {
		r.doom(work.Doomed, work.Invalid)
	}
	r.chain.DropBodies(func(ref chain.BatchRef) bool {
		return r.catchUp.Needs(ref) || r.spread.Receiver.Expects(ref) || r.tree.Expects(ref) || r.probed(ref)
	})
}

// doom gives up a tip that descends from an invalid batch. If that is the head's, the node stays up
// for as long as a reset may still discard it, since it may be in the set that replaces a hostile one.
func (r *Replica) doom(tip, invalid chain.BatchRef) {
	switch doubted := slices.Contains(r.ledgerChanges.doubted, invalid.ID); {
	case doubted && r.ledgerChanges.retries > 0:
	case doubted && tip != r.chain.Head().Tip:
		r.markInvalid(tip, fmt.Errorf("it descends from batch %d, and %w", invalid.Seq, store.ErrNotEnacted))
	case doubted && r.awaitsConfirmation():
	case tip != r.chain.Head().Tip:
		r.markInvalid(tip, errors.New("it descends from an invalid batch"))
	case invalid.Seq <= r.anchor.Checkpoint().Tip.Seq:
		r.jobs.Fail(fmt.Errorf("batch %s is anchored but invalid: a quorum is faulty, or this node's ledger is damaged", invalid.ID))
	}
}

// carryThrough returns the end of the carry, unless a vote waits for a batch that is off its way.
func (r *Replica) carryThrough() chain.BatchRef {
	path, wanted := r.orphans.Carry.Progress().Path, r.height.wanted
	if len(path) == 0 || (!wanted.ID.IsZero() && !slices.Contains(path, wanted)) {
		return chain.BatchRef{}
	}
	return path[len(path)-1]
}

// awaited never holds for an orphan: a proposer that names one has no say in when it is pulled.
func (r *Replica) awaited(ref chain.BatchRef) bool {
	if !r.inMesh() {
		return r.pushAwaited(ref)
	}
	orphan := r.carrying() && ref.Seq <= r.carryGoal().Seq
	return !orphan && (r.spread.Receiver.Awaits(ref) || (r.spread.Receiver.Arriving(ref) && !r.othersBack(ref)))
}

// othersBack reports that someone besides the proposer can serve the present round's batch. Were every voter to
// pull it from a proposer that is still sending it, a slow link would become far slower.
func (r *Replica) othersBack(ref chain.BatchRef) bool {
	backs, proposer := r.backersOf(ref), r.proposerOf(r.height.round())
	return backs == nil || slices.ContainsFunc(r.table.Connected(), func(p *peers.Peer) bool { return p.Key != proposer && backs(p) })
}

func (r *Replica) backersOf(ref chain.BatchRef) func(*peers.Peer) bool {
	h := r.height
	if ref != h.wanted || ref.Seq != r.chain.Head().Tip.Seq+1 {
		return nil
	}
	prop := r.proposalAt(h.round())
	return func(p *peers.Peer) bool {
		if prop != nil && prop.Proposer == p.Key && prop.Signed.Batch != nil && prop.Signed.Header.Tip == ref {
			return true
		}
		i, member := h.set.Index(p.Key)
		if !member {
			return false
		}
		vote, voted := h.tally.Cast(i, chain.Position{Fork: r.fork, Height: h.number, Round: h.round(), Step: chain.Prevote})
		block, _ := h.evidence.Candidate(vote.Value)
		return voted && block.Tip == ref
	}
}

func (r *Replica) verifyCommits(answer *catchup.Commits) {
	certs := answer.Certificates
	if end := slices.IndexFunc(certs, func(cert chain.Certificate) bool {
		return cert.Step != chain.Precommit || cert.Header.Fork != r.fork || cert.Header.SetCursor > r.anchor.Registrations()
	}); end >= 0 {
		certs = certs[:end]
	}
	r.verifyCertificates(r.net.Find(answer.From), certs, func(good []chain.Certificate) {
		r.commit(good...)
		r.catchUp.CommitsDone()
	})
}

// verifyCertificates passes done the certificates up to the first bad one. None may name a set past the log's.
// The job works out the sets, since that can take milliseconds each and anyone can name many.
func (r *Replica) verifyCertificates(p *peer, certs []chain.Certificate, done func(good []chain.Certificate)) {
	log := r.anchor.Frozen()
	r.jobs.Beside(func() func() {
		var err error
		for i := range certs {
			if err = certs[i].Verify(r.chainID, log.SetAt(certs[i].Header.SetCursor), r.cfg.Verifier); err != nil {
				err, certs = fmt.Errorf("certificate at %s: %w", certs[i].Position(), err), certs[:i]
				break
			}
		}
		return func() {
			r.net.Complain(p, err)
			if err != nil && p != nil {
				r.tree.Lied(p.Key, err)
			}
			done(certs)
		}
	})
}

func (r *Replica) onHeaders(headers []chain.Header) {
	r.span.recent.Add(headers, recentHeaders)
	var records []blocklog.Record
	for _, header := range r.catchUp.OnHeaders(headers) {
		records = append(records, blocklog.Record{Header: header})
	}
	if len(records) > 0 {
		r.blockLog.Keep(records...)
	}
}

func (r *Replica) onPiece(p *peer, piece *store.SnapshotPiece) {
	snapshot := r.catchUp.OnPiece(p.Peer, piece)
	if snapshot == nil {
		return
	}
	r.jobs.Beside(func() func() {
		err := snapshot.Accept(piece)
		return func() {
			r.net.Complain(p, err)
			if err == nil && piece.Height > 0 {
				r.upkeep.Offered(piece.SnapshotBytes())
			}
			r.catchUp.PieceChecked(snapshot, piece.Index, err == nil)
		}
	})
}

func (r *Replica) install(snapshot *store.Download) {
	if snapshot.Block().Height == 0 {
		r.ledger.Borrow(snapshot, r.catchUp.Installed)
		return
	}
	// A restart must find the entry that anchored the snapshot, so the Durable lane goes first.
	r.jobs.Run(Durable, "save the anchor's log", r.anchorLog.Sync, func() {
		var unwritten error
		short := r.upkeep.Shortfall()
		r.jobs.Run(Ledger, "install a snapshot", func() error {
			err := r.cfg.Store.Restore(snapshot, short)
			if errors.Is(err, store.ErrNoRoom) {
				unwritten, err = err, nil
			}
			return err
		}, func() {
			r.catchUp.Installed()
			if unwritten != nil {
				r.cfg.Log.Warn("a fetched snapshot did not fit, so this node stays behind until there is room", "cause", unwritten)
				r.upkeep.DidNotFit()
				return
			}
			r.cfg.Log.Info("installed a snapshot", "height", snapshot.Block().Height)
			r.rebase(snapshot.Block())
		})
	})
}
