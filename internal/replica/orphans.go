package replica

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset"
	"harbor.example/kestrel/internal/replica/reset/carry"
	"harbor.example/kestrel/internal/replica/reset/fallback"
	"harbor.example/kestrel/internal/replica/reset/reports"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// wholeReports is how many peers get this node's report with its signatures, unasked. A certificate
// that many hold then reaches nearly every node in one hop, and a pull would take two more.
const wholeReports = 8

// orphans is the reset machine, with the requests and jobs that are under way for it.
type orphans struct {
	*reset.Machine
	// headers and probes go by the certificate's tip, so that a request outlasts a short answer.
	headers map[chain.BatchRef]*peers.Request
	probes  map[chain.BatchRef]*peers.Request
	worker  *fallback.Worker
	// disputed says that a voter has given the carry up for ended since this node last proposed one.
	disputed bool
	// untold says that the fork has parted from orphans which the observer may not know of.
	untold bool
	sizes  fallback.Sizes
}

// openReset readies the reset's state, once the anchor's log is loaded.
func (r *Replica) openReset() {
	r.orphans.Machine = reset.New(reset.Config{
		Self: r.self, MaxBatch: r.cfg.Genesis.MaxBatch, IdlePace: r.idlePace,
		Anchor: r.anchor, Batches: knownBatches{r.chain}, Peers: r.table, Latest: r.latestTime,
	}, r.fork, r.now)
	r.orphans.worker = fallback.NewWorker(fallback.WorkerConfig{
		ChainID: r.chainID, Jobs: r.jobs, Pool: r.cfg.Pool, Read: r.cfg.Store.Batch, Fed: r.orphans.Fallback.Fed, Shelved: r.orphans.Fallback.Shelved,
	}, r.fork)
	r.openGate()
}

func (r *Replica) borneOutTime() chain.Time {
	if !r.anchorIsFresh() {
		return 0
	}
	return r.now
}

func (r *Replica) latestTime() chain.Time {
	if !r.chainIsOpen() {
		return 0
	}
	return r.blockLog.Latest()
}

// knownBatches is all that the reset machine sees of the chain.
type knownBatches struct{ *chainstate.State }

func (k knownBatches) Find(id chain.Hash) (view.Batch, bool) {
	b := k.Batch(id)
	return view.Batch{
		Header: b.Header, Stored: b.OnDisk(), Published: b.Published, InHand: b.InHand() && !b.OnDisk(),
		Borrowed: b.Stage != chainstate.Stored, Passed: b.Header.Seq <= k.Final().Tip.Seq,
	}, b.Known()
}

func (k knownBatches) Between(ancestor, tip chain.BatchRef) ([]chain.BatchRef, chain.BatchRef) {
	path, found := k.State.Between(ancestor, tip)
	if found == chainstate.Unplaced {
		return nil, path[0]
	}
	return path, chain.BatchRef{}
}

func (r *Replica) stepOrphans() {
	reach := r.reach()
	published := r.chain.Published() == reach
	out := r.orphans.Step(reset.Input{
		Now: r.now, Head: r.chain.Head(), Links: min(len(r.net.Connected()), r.height.set.Len()), Partial: r.reportIsPartial(), Borrowing: r.catchUp.Borrowing(),
		Fallback: fallback.Input{
			Final: r.chain.Final(), Oldest: r.chain.Oldest().Tip.Seq, Settled: r.cfg.Store.Settled(), Full: r.upkeep.Disk().Full,
			Published: published, Level: published && r.ledger.RestsAt(reach.Tip) && r.anchorIsFresh(), OutOfReach: r.chain.Head().Height - reach.Height,
			Owed: r.cfg.Pool.Owed(), Unpaying: r.cfg.Pool.OwedUnpaying(), Blocked: r.cfg.Pool.OwedBlocked(), Early: r.cfg.Pool.OwedEarly(),
		},
	})
	r.reached(out.Wake)
	if out.Report != nil {
		r.net.Broadcast(&wire.Message{Report: out.Report}) // it must not put off the heartbeat, which re-sends votes
	}
	for _, ask := range out.Asks {
		r.net.Send(ask.To, &wire.Message{Want: &ask.Want})
	}
	for _, check := range out.Checks {
		r.checkOrphans(check)
	}
	if len(out.Feed) > 0 {
		r.orphans.worker.Feed(r.now, out.Feed)
	}
	if len(out.Reserve) > 0 {
		r.orphans.worker.Reserve(r.now, out.Reserve)
	}
	if out.Shelve {
		r.orphans.worker.Shelve(r.now)
	}
	r.pullOrphanHeaders()
	r.pullProbes()
	if !out.GaveUp.ID.IsZero() {
		r.cfg.Log.Warn("the carry timed out", "fork", r.fork, "batch", out.GaveUp.ID, "seq", out.GaveUp.Seq)
	}
	if out.Parted > 0 {
		r.cfg.Log.Warn("the new fork parted from orphaned batches; re-including their payments", "batches", out.Parted)
		r.orphans.untold = true
	}
	r.announceParted()
}

// announceParted gives receipts to what was committed on a loan, and so never announced here. It waits until
// no reset can carry those batches any more, since the observer must get a batch's ancestors first.
func (r *Replica) announceParted() {
	if final := r.chain.Final(); r.orphans.untold && final.Fork == r.fork && !final.Carrying {
		r.orphans.untold = false
		r.cfg.Observer.Orphaned(r.chain.OffChain(r.orphans.Book.Tips(chain.Precommit)))
	}
}

func (r *Replica) pullOrphanHeaders() {
	gaps := r.orphans.Carry.Progress().Gaps
	if len(gaps)+len(r.orphans.headers) == 0 {
		return
	}
	before := r.orphans.headers
	r.orphans.headers = map[chain.BatchRef]*peers.Request{}
	for _, gap := range gaps {
		r.orphans.headers[gap.Tip] = cmp.Or(before[gap.Tip], &peers.Request{})
		r.catchUp.PullBatchHeaders(r.orphans.headers[gap.Tip], gap.Lacks, r.chain.Head().Tip.Seq)
	}
}

func (r *Replica) pullProbes() {
	probes, before := r.orphans.Carry.Demands.Probes(), r.orphans.probes
	if len(probes)+len(before) == 0 {
		return
	}
	r.orphans.probes = map[chain.BatchRef]*peers.Request{}
	for _, probe := range probes {
		q, b := cmp.Or(before[probe.Tip], &peers.Request{}), r.chain.Batch(probe.Lacks.ID)
		r.orphans.probes[probe.Tip] = q
		want := wire.Want{Kind: wire.WantBatch, ID: probe.Lacks.ID, From: probe.Lacks.Seq}
		from := peers.Sources{Need: peers.Next, Claims: func(p *peers.Peer) bool { return r.orphans.Carry.Demands.Insists(p.Key, probe.Tip) }}
		switch {
		case probe.Header:
			want.Kind, want.Count = wire.WantBatchHeaders, probe.Lacks.Seq-r.chain.Head().Tip.Seq
			r.table.Pull(q, want, from)
		case b.Stage != chainstate.Missing:
			r.table.Land(q)
		case b.Header.Count == 0:
			r.checkWhole(probe.Lacks, nil)
		case !r.upkeep.Disk().Full:
			from.Bytes = int(b.Header.Count) * chain.EntrySize
			r.table.Pull(q, want, from)
		}
	}
}

// probed reports that a batch is the next of a carry that another voter demands.
func (r *Replica) probed(ref chain.BatchRef) bool {
	return slices.ContainsFunc(r.orphans.Carry.Demands.Probes(), func(p carry.Probe) bool { return p.Lacks == ref })
}

// announceReset sends the first report, behind the entries that make a peer switch too.
func (r *Replica) announceReset() {
	m := &wire.Message{Report: r.orphans.Own.Report(r.reportIsPartial(), false)}
	// In a large set only the first to switch send the entries, since each copy reaches everyone.
	told := r.net.InLargeSet() && slices.ContainsFunc(r.net.Connected(), func(p *peer) bool { return p.Status.Fork == r.fork })
	if r.cfg.Relay && !told {
		m.Entries = r.anchor.Entries(max(r.anchor.Len(), relayedTail)-relayedTail, relayedTail)
	}
	r.broadcast(m)
	whole, sent := &wire.Message{Report: r.report()}, []*peers.Peer{}
	for range wholeReports {
		if p := r.table.Pick(func(p *peers.Peer) bool { return !slices.Contains(sent, p) }); p != nil {
			sent = append(sent, p)
			r.net.Send(p.Key, whole)
		}
	}
}

func (r *Replica) report() *wire.Report { return r.orphans.Own.Report(r.reportIsPartial(), true) }

func (r *Replica) onReport(p *peer, report wire.Report) {
	if p.Indirect {
		report.Serves = wire.Span{} // batches can't come that way
	}
	if !r.height.set.Has(p.Key) {
		report.Done, report.Insists, report.Holds = false, false, false // it has no vote to withhold
	}
	if r.orphans.Carry.Disputes(&report) {
		r.orphans.disputed = true
	}
	r.net.Complain(p, r.orphans.OnReport(p.Key, &report, r.now))
}

func (r *Replica) checkOrphans(check reports.Check) {
	p, fork := r.net.Find(check.From), r.fork
	r.verifyCertificates(p, check.Certificates, func(good []chain.Certificate) {
		for i := range good {
			r.learnOrphan(&good[i])
		}
		if r.fork == fork {
			r.orphans.Reports.Checked(check.From, len(good) == len(check.Certificates))
		}
	})
}

func (r *Replica) keepOrphan(cert *chain.Certificate) { r.orphans.Keep(cert) }
func (r *Replica) keepsOrphans() bool                 { return r.orphans.Fallback.Keeper.KeepsOrphans() }
func (r *Replica) abandoned(block chain.Header) bool  { return r.orphans.View.Abandoned(block) }

func (r *Replica) learnOrphan(cert *chain.Certificate) {
	if r.orphans.Keep(cert) {
		r.blockLog.SaveAside(cert)
	}
}

func (r *Replica) wantsProposedOrphan(cert *chain.Certificate) bool {
	return r.orphans.Carry.Demands.WantsProposed(cert)
}

func (r *Replica) learnProposedOrphan(cert *chain.Certificate) {
	r.learnOrphan(cert)
	r.orphans.Carry.Demands.Proposed(cert)
}

// ledgerAtTip reports that the pool has been pruned of all that the head settles, and of nothing else.
func (r *Replica) ledgerAtTip() bool {
	return r.chain.Published() == r.chain.Head() && r.ledger.RestsAt(r.chain.Head().Tip)
}
