package fallback

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/view"
)

const (
	// mostHeaders are fetched, newest first, since a hostile old set can make any number. At 30 batches
	// a second they reach back over an hour, and all payments before that have expired.
	mostHeaders = 1 << 17
	// maxHeaders go in one answer.
	maxHeaders = 1024
)

// A plan follows the certificates' hashes to the batches that are off the chain, and puts those in a backlog.
type plan struct {
	backlog
	view *view.View
	book *orphan.Book
	in   Input
	// replan says that certificates or headers have come.
	replan bool
	// headers are those that came from peers.
	headers map[chain.Hash]chain.BatchHeader
	onDisk  span
	// onChain has the batches at which orphans have met the chain, and on which fork. The node may since have pruned that far.
	onChain map[chain.BatchRef]chain.Fork
	// The chain's batches from before a node's history are unknown to it, so orphans among them may well have been
	// carried. It reads those in silence until it is sure: one brings a payment that is owed, or a peer offers them.
	sure bool
	// untold counts the batches that were queued meanwhile.
	untold int
}

// extend queues the batches that lead from the chain to each orphan's tip, as far as their headers are known.
func (p *plan) extend() {
	p.replan, p.lacks = false, nil
	for _, o := range slices.Concat(p.book.Certs(), p.book.Offers()) {
		if o.Stage != orphan.Unplanned || p.book.Expired(o.Header.Fork) {
			continue
		}
		run, lacks := p.partedUpTo(o)
		if lacks.ID.IsZero() {
			o.Stage = orphan.Planned
		} else if !slices.Contains(p.lacks, lacks) {
			p.lacks = append(p.lacks, lacks)
		}
		p.add(run, len(run) > 0 && run[0].header.Seq < o.Header.Tip.Seq)
		for _, b := range run {
			if b.stored {
				p.onDisk = p.onDisk.with(b.header.Seq)
			}
		}
		o.Parted = o.Parted || len(run) > 0
		p.sure = p.sure || (len(run) > 0 && o.Header.Tip.Seq > p.in.Oldest)
		p.untold += len(run)
	}
}

// partedUpTo returns an orphan's batches that are off the chain and new here, newest first, and any header that it lacks.
func (p *plan) partedUpTo(o *orphan.Cert) (run []*parted, lacks chain.BatchRef) {
	for ref, anchored := o.Header.Tip, p.view.Anchor.Base(o.Header.Fork+1).Tip.Seq; ref.Seq > anchored; {
		if known := p.known[ref.ID]; known != nil && known.header.Seq == ref.Seq {
			ref = known.header.ParentRef()
			continue
		}
		b, found := p.find(ref.ID)
		if b.Published && b.Header.Seq == ref.Seq {
			p.onChain[ref] = p.view.Fork
		}
		if _, met := p.onChain[ref]; met {
			break
		}
		if !found && len(p.headers) < mostHeaders {
			return run, ref
		}
		if !found || b.Header.Seq != ref.Seq {
			break
		}
		next := &parted{header: b.Header, fork: o.Header.Fork, stored: b.Stored}
		if b.Stored || b.Header.Count == 0 {
			next.stage = inHand
		}
		run = append(run, next)
		ref = b.Header.ParentRef()
	}
	return run, chain.BatchRef{}
}

// find takes a settled orphan for a stored one, in which a read finds nothing.
func (p *plan) find(id chain.Hash) (view.Batch, bool) {
	b, found := p.view.Batches.Find(id)
	if header, settled := p.in.Settled[id]; settled {
		b.Header, b.Stored, found = header, true, true
	}
	if found {
		return b, true
	}
	if known := p.known[id]; known != nil {
		return view.Batch{Header: known.header}, true
	}
	header, found := p.headers[id]
	return view.Batch{Header: header}, found
}

// learn takes batch headers, newest first. Only those that a certificate's hashes lead to are kept.
func (p *plan) learn(headers []chain.BatchHeader) (answered bool) {
	if len(headers) == 0 || len(p.lacks) == 0 {
		return false
	}
	// Known ones may come first, or a liar could spoil each answer by sending its first header sooner.
	headers = headers[:min(len(headers), maxHeaders)]
	id, taken := headers[0].ID(), 0
	for !slices.ContainsFunc(p.lacks, func(ref chain.BatchRef) bool { return ref.ID == id }) {
		if _, known := p.find(id); !known || len(headers) == 1 {
			return false
		}
		headers = headers[1:]
		id = headers[0].ID()
	}
	for ; taken < len(headers) && headers[taken].ID() == id; taken++ {
		p.headers[id], id = headers[taken], headers[taken].Parent
	}
	p.replan = true
	_, placed := p.find(id)
	return placed || taken == maxHeaders // a short answer counts as none, or a liar could keep every try to itself
}

// walk goes down from some certificates' tips. The last of a run may be unknown, or on the chain.
func (p *plan) walk(certs []*chain.Certificate, visit func(chain.BatchRef, view.Batch)) {
	for _, cert := range certs {
		for ref, anchored := cert.Header.Tip, p.view.Anchor.Base(cert.Header.Fork+1).Tip.Seq; ref.Seq > anchored; {
			b, found := p.find(ref.ID)
			visit(ref, b)
			if !found || b.Published {
				break
			}
			ref = b.Header.ParentRef()
		}
	}
}
