package replica

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// catchUp pulls the parts of the block chain and the anchor's log that peers have.
type catchUp struct {
	entries, commits, headers request
	// gapTop is a known block whose parent is missing.
	gapTop chain.Height
}

func (r *Replica) pullChain() {
	if r.cfg.Relay {
		known := r.anchor.Len()
		r.pull(&r.catchUp.entries, wire.Want{Kind: wire.WantEntries, From: known}, 0,
			func(p *peer) bool { return p.status.Entries > known })
	}
	// Far behind, there is no point in waiting for votes that are on their way.
	patience := inFlightGrace
	if r.catchUp.commits.tries > 0 {
		patience = 0
	}
	r.pull(&r.catchUp.commits, wire.Want{Kind: wire.WantCommits, From: uint64(r.head.Height + 1)}, patience,
		func(p *peer) bool { return p.status.Fork == r.fork && p.status.Height > r.head.Height })
	r.fillGap()
}

func (r *Replica) onCommits(p *peer, certs []chain.Certificate) {
	if !p.answered(question{kind: wire.WantCommits}) && !p.answered(question{kind: wire.WantRound}) {
		return
	}
	var sets []*chain.Set
	certs = certs[:min(len(certs), maxCommits)]
	for len(certs) > 0 && certs[0].Header.Height <= r.head.Height {
		certs = certs[1:]
	}
	for _, cert := range certs {
		if cert.Step != chain.Precommit || cert.Header.Fork != r.fork || cert.Header.SetCursor > r.anchor.Registrations() {
			break
		}
		sets = append(sets, r.anchor.SetAt(cert.Header.SetCursor))
	}
	if len(sets) > 0 {
		r.verifyCertificates(p, certs[:len(sets)], sets, func(good []chain.Certificate) { r.commit(good...) })
	}
}

// verifyCertificates passes done the certificates up to the first bad one.
func (r *Replica) verifyCertificates(p *peer, certs []chain.Certificate, sets []*chain.Set, done func(good []chain.Certificate)) {
	r.cfg.Env.Run(Parallel, func() func() {
		var err error
		for i := range certs {
			if err = certs[i].Verify(r.chainID, sets[i], r.cfg.Verifier); err != nil {
				err, certs = fmt.Errorf("certificate at %s: %w", certs[i].Position(), err), certs[:i]
				break
			}
		}
		return func() {
			r.complain(p, err)
			done(certs)
		}
	})
}

// fillGap fetches the headers that a jump to the checkpoint skipped, downward by their hashes.
func (r *Replica) fillGap() {
	next, top := r.published.Height+1, &r.catchUp.gapTop
	if next > r.head.Height || r.blocks[next] != nil || r.downloading() {
		*top = 0
		return
	}
	if *top <= next || r.blocks[*top] == nil {
		for *top = next; r.blocks[*top] == nil; *top++ {
		}
	}
	want := wire.Want{Kind: wire.WantHeaders, From: uint64(*top - 1), Count: uint64(*top - next)}
	r.pull(&r.catchUp.headers, want, 0, func(p *peer) bool { return p.status.Height >= *top-1 })
}

func (r *Replica) onHeaders(headers []chain.Header) {
	top := r.blocks[r.catchUp.gapTop]
	if len(headers) == 0 || top == nil {
		return
	}
	var records []blockRecord
	child := top.header
	for _, header := range headers {
		if header.Hash() != child.Parent || header.Height <= r.published.Height || r.blocks[header.Height] != nil {
			break
		}
		records, child = append(records, blockRecord{Header: header}), header
	}
	if len(records) > 0 {
		r.keepBlocks(records)
		r.catchUp.gapTop = child.Height
	}
}
