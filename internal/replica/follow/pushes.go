package follow

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// A node that has more news than this at once is catching up, and its followers pull at their own pace.
	pushedEntries, pushedCommits = 256, 4
	// feedWithin is how far behind a follower may say it is, and still be fed.
	feedWithin = 32 * time.Second
	// A batch comes ahead of its certificate, so nothing proves it yet. These bound what a liar can make its branch check.
	takenAhead, takenEach, takenInAll = 3, 2, 8
	// pushTime is what one payment of a pushed batch may take to arrive, at 320 Mbit/s.
	pushTime = 4 * time.Microsecond
)

// Pushes send news down unasked, since a pull would cost each level three round trips.
type Pushes struct {
	*Tree
	// entries is how much of the anchor's log has been pushed, and commits have yet to be.
	entries uint64
	commits []chain.Certificate
	// taken are the unpublished batches that were pushed to this node, and sent the last that it pushed on.
	taken, sent []chain.BatchRef
}

// Committed takes certificates that have extended the head.
func (p *Pushes) Committed(certs []chain.Certificate) {
	p.commits = append(p.commits, certs...)
}

func (p *Pushes) pushNews() {
	from, commits := p.entries, p.commits
	p.entries, p.commits = p.view.Entries, nil
	p.taken = slices.DeleteFunc(p.taken, func(ref chain.BatchRef) bool { return ref.Seq < p.view.needs() })
	if len(p.downstreams) == 0 || (from == p.entries && len(commits) == 0) {
		return
	}
	news := wire.News{Status: p.cfg.Node.Status()}
	if p.entries-from <= pushedEntries {
		news.Entries = p.cfg.Node.Entries(from, pushedEntries)
	}
	if len(commits) > pushedCommits {
		commits = nil
	}
	p.cfg.Node.SendAll(p.downstreamKeys(func(*downstream) bool { return true }), news.With(wire.Commits(commits)))
}

// Push sends a new batch to the followers that this node feeds. A validator has it two votes before it commits.
func (p *Pushes) Push(whole *chain.Batch) {
	seq := whole.Header.Seq
	fed := func(d *downstream) bool {
		return d.plea.Feed && seq >= d.plea.Needs && seq-d.plea.Needs < p.view.Tempo.In(feedWithin)
	}
	ref := whole.Header.Ref()
	if !slices.ContainsFunc(p.downstreams, fed) || seq+p.view.Tempo.In(peers.InStepFor) < p.view.Head.Tip.Seq || slices.Contains(p.sent, ref) {
		return
	}
	p.sent = append(p.sent[max(len(p.sent)-takenInAll, 0):], ref)
	send := func(to []chain.Key, body []byte) {
		p.cfg.Node.SendAll(to, wire.About(wire.Pushed{Whole: &chain.Batch{Header: whole.Header, Body: body, Attached: whole.Attached}}))
	}
	known := p.cfg.Node.KnownAccounts()
	unpacks := func(d *downstream) bool { return whole.Len() > 0 && int(d.plea.Accounts) >= max(known, 1) }
	send(p.downstreamKeys(func(d *downstream) bool { return fed(d) && !unpacks(d) }), whole.Body)
	if readers := p.downstreamKeys(func(d *downstream) bool { return fed(d) && unpacks(d) }); len(readers) > 0 {
		p.cfg.Jobs.Beside(func() func() {
			body := p.cfg.Packer.ShortestBody(whole, known)
			return func() { send(readers, body) }
		})
	}
}

// onPushed passes a batch on once its hashes are right, so that all levels check its signatures at the same time.
func (p *Pushes) onPushed(from chain.Key, pushed *chain.Batch) {
	ref, rivals := pushed.Header.Ref(), 0
	for _, other := range p.taken {
		if other.Seq == ref.Seq {
			rivals++
		}
	}
	timely := ref.Seq >= p.view.needs() && ref.Seq <= max(p.view.Head.Tip.Seq, p.view.CarryEnd)+takenAhead
	if !p.IsUpstream(from) || !timely || rivals >= takenEach || len(p.taken) >= takenInAll || p.Expects(ref) || int(pushed.Header.Count) > chain.LargestReplay(p.cfg.MaxBatch()) {
		return
	}
	p.taken = append(p.taken, ref)
	p.cfg.Jobs.Beside(func() func() {
		body, err := p.cfg.Packer.WholeBody(pushed.Body, int(pushed.Header.Count))
		whole := &chain.Batch{Header: pushed.Header, Body: body, Attached: pushed.Attached}
		if err == nil {
			err = whole.VerifyHashes(p.cfg.ChainID)
		}
		return func() {
			if err != nil {
				p.taken = slices.DeleteFunc(p.taken, func(other chain.BatchRef) bool { return other == ref })
				p.Lied(from, err)
				return
			}
			p.Push(whole)
			p.cfg.Node.TakeBatch(whole)
		}
	})
}

// Expects reports that a batch was pushed, and may yet commit.
func (p *Pushes) Expects(ref chain.BatchRef) bool { return slices.Contains(p.taken, ref) }

// Awaits reports that the batch of a block which committed at some time may still be on its way unasked.
func (p *Pushes) Awaits(batch chain.BatchHeader, committed chain.Time) bool {
	return p.role == Follower && p.Current() && !p.cfg.Clock.Reached(committed.Add(peers.InFlight+time.Duration(batch.Count)*pushTime))
}
