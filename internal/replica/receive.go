package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/spread"
)

// Receive takes a peer's message. The news that rides along comes first, since it may be what makes sense of the rest.
func (r *Replica) Receive(from chain.Key, m *wire.Message) {
	p := r.net.Hear(from, m.Status)
	if p == nil || r.jobs.Err() != nil {
		return
	}
	r.hearNews(p, m)
	for _, subject := range m.Subjects() {
		if r.heeds(p, subject) {
			r.onSubject(p, subject)
		}
	}
	r.table.Deliver(p.Peer, m)
}

func (r *Replica) hearNews(p *peer, m *wire.Message) {
	if r.cfg.Relay && !r.forgedLog.Has(r.now, p.Key) && !r.freshness.AwaitsHandover() {
		r.net.Shun(p, &r.forgedLog, r.hearOfAnchor(p, m))
	}
	if m.Status != nil {
		r.height.evidence.OnStatus(p.Key, &p.Status)
		r.tree.OnChallenge(p.Peer, m.Status.Challenge)
		if m.Status.Cancelling {
			r.spread.Owner.OnCancelling(p.Key)
		}
	}
	r.start.Hear(r.now, p.Key, m)
	if r.chainIsOpen() {
		for _, vote := range m.Votes[:min(len(m.Votes), earlyVotesKept)] {
			r.onVote(p, vote)
		}
	}
}

// heeds reports whether to look at a subject at all.
func (r *Replica) heeds(p *peer, subject wire.Subject) bool {
	switch subject.(type) {
	case *wire.Envelope, wire.Collection, wire.Echo:
		return true
	case wire.PartShare, wire.BundleShare, wire.Run, wire.Checked, wire.Handed,
		wire.Offered, wire.Pulled, wire.Lacks, wire.WantRuns, wire.Withdrawn:
		return r.chainIsOpen() && r.inMesh() && !r.forgedBulk.Has(r.now, p.Key)
	}
	return r.chainIsOpen()
}

func (r *Replica) onSubject(p *peer, subject wire.Subject) {
	passOn := func(toAll *wire.Message, job spread.Job, err error) {
		r.net.Shun(p, &r.forgedBulk, err)
		r.sendToAll(toAll)
		r.runBeside(job)
	}
	switch m := subject.(type) {
	case *wire.Envelope:
		r.net.OnEnvelope(p, m)
	case wire.Collection:
		r.net.OnBulletins(p, m)
	case wire.Echo:
		r.onPing(p, m)
	case wire.Tree:
		r.net.Complain(p, r.tree.Receive(p.Peer, m))
	case *wire.Report:
		r.onReport(p, *m)
	case wire.Commits:
		r.catchUp.OnCommits(p.Peer, m, r.tree.IsUpstream(p.Key))
	case wire.Round:
		r.onRound(p, m)
	case wire.PartShare:
		passOn(r.spread.Receiver.OnPart(p.Key, m))
	case wire.BundleShare:
		passOn(r.spread.Runs.OnBundle(p.Key, m))
	case wire.Run:
		r.spread.Runs.OnRun(p.Key, m)
	case wire.Withdrawn:
		r.spread.Runs.OnWithdrawn(p.Key, m)
	case wire.Checked:
		r.spread.Runs.OnChecked(p.Key, m)
	case wire.Handed:
		r.net.Complain(p, r.spread.Owner.OnHanded(p.Key, m.Payments, m.Notice))
	case wire.Offered:
		r.net.Complain(p, r.spread.Tray.OnOffer(p.Key, m))
	case wire.Pulled:
		r.counters.RunsPulled += uint64(r.spread.Runs.OnPulled(p.Key, m))
	case wire.Lacks:
		r.spread.Runs.OnLacks(p.Key, m)
	case wire.WantRuns:
		r.spread.Runs.Serve(p.Key, m, func(answer *wire.Message) bool { return r.server.Offer(p.Peer, answer) })
	case wire.Batch:
		r.onBatch(p, m.Whole, nil)
	case wire.Headers:
		r.onHeaders(m)
	case wire.BatchHeaders:
		r.onBatchHeaders(p, m)
	case wire.Piece:
		r.onPiece(p, m.SnapshotPiece)
	case *wire.Survey:
		r.onSurvey(p, m)
	case *wire.Outline: // only errands ask for it
	case *wire.Refused:
		r.table.Refused(p.Peer, wire.Want(*m))
	case *wire.Want:
		r.serve(p, *m)
	}
}

func (r *Replica) onRound(p *peer, m wire.Round) {
	if m.Valid != nil {
		r.height.evidence.OnValid(p.Peer, m.Valid)
	}
	if m.Proposal == nil {
		return
	}
	if !r.forgedBulk.Has(r.now, p.Key) {
		r.onProposal(p, m)
	}
	if m.Batch != nil {
		r.onBatch(p, m.Batch, m.Proposal)
	}
}

// onBatch offers a whole batch to the chain and to the fallback, since either may have asked for it.
func (r *Replica) onBatch(p *peer, whole *chain.Batch, cover *wire.Proposal) {
	ref := whole.Header.Ref()
	if r.takesBody(p, whole, cover) {
		r.checkWhole(ref, whole.Body)
	}
	if len(whole.Body) <= int(whole.Header.Count)*chain.EntrySize && r.orphans.Fallback.Fetcher.OnBatch(p.Key, ref.ID) {
		r.checker.CheckOrphan(whole, func(err error) {
			r.net.Complain(p, err)
			r.orphans.Fallback.Fetcher.BatchChecked(p.Key, whole, err)
		})
	}
}

// takesBody lets the chain have a body from a peer that was asked for it, or once from its proposer.
func (r *Replica) takesBody(p *peer, whole *chain.Batch, cover *wire.Proposal) bool {
	ref := whole.Header.Ref()
	b := r.chain.Batch(ref.ID)
	mayWait := b.Stage == chainstate.Checking && len(whole.Body) <= int(b.Header.Count)*chain.EntrySize
	if (b.Stage != chainstate.Missing && !mayWait) || b.Header.Count == 0 {
		return false
	}
	if p.Answered(peers.Question{Kind: wire.WantBatch, Batch: ref.ID}) {
		r.counters.BatchesPulled++
		r.tree.FeedFailed()
		return true
	}
	return cover != nil && r.spread.Receiver.TakeWhole(p.Key, cover.Vote().Position, ref)
}

func (r *Replica) onBatchHeaders(p *peer, headers []chain.BatchHeader) {
	for _, header := range r.catchUp.OnBatchHeaders(headers, r.carryLacks()...) {
		r.chain.Note(header)
		r.carryChanged()
	}
	r.orphans.Fallback.Fetcher.OnHeaders(p.Key, headers)
}
