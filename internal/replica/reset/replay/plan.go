package replay

import (
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/view"
)

// maxHeaders go in one answer.
const maxHeaders = 1024

// A Body is an orphan's. Read has its payments from when it was checked, until a Reading takes them.
type Body struct {
	*chain.Batch
	Read *ledger.Orphan
}

// A parted batch is an orphan that can no longer be carried.
type parted struct {
	id     chain.Hash
	header chain.BatchHeader
	// stored says that it is on disk, and body is one that has come from a peer and been checked.
	stored bool
	body   *Body
	// size is the bytes of its content. Until it is in hand, that leaves out its transactions' own.
	size int
	// open is nil until it is read, and reviewed says that a ledger has since found payments in it that may yet enter.
	open     *ledger.Orphan
	reviewed bool
	// restated are the fees of one that is itself a replay's.
	restated *chain.Fees
	// settled says that nothing in it can enter, and owed that the ledger's arrears list it.
	settled, owed bool
	// guarded says that it is owed, and that an instalment has read it. So a quorum has, and proposers can get it.
	guarded bool
	// evicted says that it was read, and that there was then no room for it.
	evicted bool
	// traced is the last pass of trace that led to it, and fitted the last stock that memory has counted it in.
	traced, fitted int
	request
}

// unread is about the room that it will take once it is read.
func (b *parted) unread() int { return b.size / chain.EntrySize }

func (b *parted) isRead() bool { return b.settled || b.open != nil }

func (b *parted) isInHand() bool { return b.isRead() || b.stored || b.body != nil }

// A plan follows the hashes of certificates and arrears to the batches that are off the chain.
type plan struct {
	view *view.View
	book *orphan.Book
	in   Input
	// ledger is as it last rested.
	ledger Ledger
	// proposed are the certificates of the last few proposals.
	proposed []*chain.Certificate

	// lines has the arrears' first, and then the newest fork's best.
	lines []*line
	known map[chain.Hash]*parted
	// headers are those that came from peers, and lacks those that must come before a line is whole.
	headers map[chain.Hash]chain.BatchHeader
	lacks   []chain.BatchRef
	// onChain has the batches at which lines have met the chain, and on which fork. The node may since have pruned that far.
	onChain map[chain.BatchRef]chain.Fork
	traces  int
	// replan says that certificates or headers have come, and unmatched that the lines have yet to be held against the arrears.
	replan, unmatched bool
	// version rises whenever a proposer may have more to try, and changed says that the node may have less to keep.
	version int
	changed bool
	// stock rises when the orphans, or what the node has of them, have changed. All of them are then looked at again.
	stock int
	// tally is as of a stock.
	tally tally

	// What is settled is so after the batch settledAt. unsure says that a reset may since have undone that.
	settledAt chain.BatchRef
	unsure    bool
	// The chain's batches from before a node's history are unknown to it, so orphans among them may well have been
	// carried. It reads those in silence until it is sure: one brings a payment that is open, or a peer offers them.
	sure bool
	// untold counts the batches that were found meanwhile.
	untold int
}

func (p *plan) restock() { p.stock, p.version = p.stock+1, p.version+1 }

// trace works the lines out again, as far as their headers are known.
func (p *plan) trace() {
	p.replan, p.unmatched, p.lines, p.lacks = false, true, nil, nil
	p.traces++
	p.restock()
	for _, a := range slices.Backward(p.ledger.Owed) {
		if a.Fork < p.view.Fork && !p.book.Expired(a.Fork) {
			p.lines = append(p.lines, p.lineTo(a.Fork, a.Tip))
		}
	}
	for _, o := range slices.Concat(p.book.Certs(), p.book.Offers()) {
		if o.Stage != orphan.Done && !p.book.Expired(o.Header.Fork) {
			l := p.addLine(o.Certificate)
			o.Parted = o.Parted || l.at(o.Header.Tip.Seq) != nil
			o.Stage = orphan.Unplanned
			if l.whole {
				o.Stage = orphan.Planned
			}
		}
	}
	for _, cert := range p.proposed {
		p.addLine(cert)
	}
	maps.DeleteFunc(p.known, func(_ chain.Hash, b *parted) bool { return b.traced != p.traces })
}

// addLine returns the line that has a certificate's tip.
func (p *plan) addLine(cert *chain.Certificate) *line {
	l := p.lineThrough(cert.Header.Fork, cert.Header.Tip)
	if l == nil {
		l = p.lineTo(cert.Header.Fork, cert.Header.Tip)
		p.lines = append(p.lines, l)
	}
	if l.tip == cert.Header.Tip && l.cert == nil {
		l.cert = cert
	}
	return l
}

func (p *plan) lineThrough(fork chain.Fork, tip chain.BatchRef) *line {
	if i := slices.IndexFunc(p.lines, func(l *line) bool { return l.fork == fork && l.has(tip) }); i >= 0 {
		return p.lines[i]
	}
	return nil
}

func (p *plan) lineTo(fork chain.Fork, tip chain.BatchRef) *line {
	tip.Seq = min(tip.Seq, 1<<62) // so that no number overflows
	l := &line{fork: fork, tip: tip, whole: true, anchored: p.view.Anchor.Base(fork + 1).Tip.Seq}
	for ref := tip; ref.Seq > l.anchored && len(l.batches) < chain.MostOrphans; {
		b, lacked := p.partedAt(ref)
		if lacked && !slices.Contains(p.lacks, ref) {
			p.lacks = append(p.lacks, ref)
		}
		l.whole = !lacked
		if b == nil {
			break
		}
		b.traced, l.batches, ref = p.traces, append(l.batches, b), b.header.ParentRef()
	}
	slices.Reverse(l.batches)
	p.sure = p.sure || (len(l.batches) > 0 && tip.Seq > p.in.Oldest)
	return l
}

// partedAt returns nil for a batch that is on the chain, or can't be, or whose header is lacked.
func (p *plan) partedAt(ref chain.BatchRef) (_ *parted, lacked bool) {
	if known := p.known[ref.ID]; known != nil && known.header.Seq == ref.Seq {
		return known, false
	}
	b, found := p.find(ref.ID)
	if b.Published && b.Header.Seq == ref.Seq {
		p.onChain[ref] = p.view.Fork
	}
	if _, met := p.onChain[ref]; met || !found || b.Header.Seq != ref.Seq {
		return nil, !met && !found && len(p.headers) < chain.MostOrphans
	}
	p.known[ref.ID], p.untold = &parted{id: ref.ID, header: b.Header, size: b.Size(), stored: b.Stored, settled: b.Header.Count == 0}, p.untold+1
	return p.known[ref.ID], false
}

func (p *plan) forgetMeetings() {
	maps.DeleteFunc(p.onChain, func(ref chain.BatchRef, of chain.Fork) bool {
		return p.book.Expired(of) || ref.Seq > p.view.Anchor.Base(of+1).Tip.Seq
	})
}

// certifies reports that this node has verified a certificate for a tip.
func (p *plan) certifies(fork chain.Fork, tip chain.BatchRef) bool {
	names := func(cert *chain.Certificate) bool { return cert.Header.Fork == fork && cert.Header.Tip == tip }
	return slices.ContainsFunc(p.proposed, names) ||
		slices.ContainsFunc(slices.Concat(p.book.Certs(), p.book.Offers()), func(o *orphan.Cert) bool { return o.Stage != orphan.Done && names(o.Certificate) })
}

// arrearsOf returns nil unless the ledger's arrears have the line's tip.
func (p *plan) arrearsOf(l *line) *chain.Arrears {
	if a := p.ledger.Owed.Of(l.fork); a != nil && a.Tip == l.tip {
		return a
	}
	return nil
}

// settleByArrears lets go of the orphans that the ledger no longer lists.
func (p *plan) settleByArrears() {
	if !p.unmatched {
		return
	}
	p.unmatched, p.changed = false, true
	p.noteSettled(p.ledger.Tip)
	p.restock()
	for _, b := range p.known {
		b.guarded, b.owed = b.guarded && b.owed, false
	}
	for _, l := range p.lines {
		a := p.arrearsOf(l)
		for _, b := range l.batches {
			if a == nil || b.header.Seq < a.From {
				continue
			}
			p.sure = true
			if a.Owes(b.header.Seq) {
				b.owed, b.guarded = true, b.header.Seq < a.Next && (b.guarded || b.header.Seq >= a.Passed)
			} else {
				b.settled, b.open, b.body = true, nil, nil
			}
		}
	}
}

func (p *plan) noteSettled(after chain.BatchRef) {
	p.version++
	if after.Seq >= p.settledAt.Seq {
		p.settledAt = after
	}
}

// find takes a deleted orphan for a stored one, in which a read finds nothing.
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
