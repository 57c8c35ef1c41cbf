package refill

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/internal/replica/peers"
)

// A round is small, so that the node's own traffic goes first. It has at least one batch, however large.
const (
	roundHeaders  = 512
	roundBodies   = 8
	roundPayments = 20_000
	tries         = 4
)

// A round is the requests that are under way together.
type round struct {
	*Filler
	*walk
	batches []*chain.Batch
	// brought says that something has come.
	brought bool
}

func (f *Filler) ask(w *walk) {
	r := &round{Filler: f, walk: w}
	w.waiting++
	if w.lacksBlock() {
		r.askBlocks()
	}
	if w.lacksBatch() {
		r.askBatches()
	}
	r.finishOne()
}

// finishOne ends the round after its last request, once its batches are on disk.
func (r *round) finishOne() {
	r.waiting--
	if r.waiting > 0 {
		return
	}
	if batches := r.batches; len(batches) > 0 {
		r.waiting, r.batches, r.gained, r.brought = 1, nil, true, true
		r.Jobs.Run(jobs.Ledger, "store old batches", func() error { return r.Store.PutBack(batches) }, r.finishOne)
		return
	}
	if r.brought {
		r.failures = 0
	} else {
		r.failures, r.restsUntil = r.failures+1, r.Now().Add(askAgainAfter)
	}
	r.Clock.WakeAt(max(r.restsUntil, r.Now()))
}

// request asks the peers whose history reaches a batch. take must end with a call of finishOne.
func (r *round) request(want wire.Want, seq uint64, bytes int, answers func(*wire.Message) bool, take func(chain.Key, *wire.Message)) {
	keeps := func(p *peers.Peer) bool {
		return seq <= p.Status.Archived || (p.Status.Oldest > 0 && p.Status.Oldest <= seq+1 && seq <= p.Status.Held)
	}
	r.waiting++
	r.Peers.Run(&peers.Errand{Want: want, From: peers.Sources{Claims: keeps, Bytes: bytes}, Tries: tries, Answers: answers, Done: func(from chain.Key, m *wire.Message) {
		if m == nil {
			r.finishOne()
		} else {
			take(from, m)
		}
	}})
}

func (r *round) askBlocks() {
	child := r.block
	want := wire.Want{Kind: wire.WantHeaders, From: uint64(child.Height - 1), Count: min(uint64(child.Height-r.walk.floor.height), roundHeaders)}
	answers := func(m *wire.Message) bool { return len(m.Headers) > 0 && m.Headers[0].Hash() == r.block.Parent }
	r.request(want, max(child.Tip.Seq, 1), 0, answers, func(_ chain.Key, m *wire.Message) {
		var lacked []blocklog.Record
		// The walk may start at a checkpoint that only the anchor's log has, and which would be the next hole.
		if b, _ := r.Chain.Block(child.Height); child == r.start && b.Ref.Segment == 0 {
			lacked = append(lacked, blocklog.Record{Header: child})
		}
		for _, header := range m.Headers[:min(uint64(len(m.Headers)), want.Count)] {
			if header.Hash() != child.Parent {
				break
			}
			child = header
			if r.blocks[header.Height] != header {
				r.blocks[header.Height], lacked = header, append(lacked, blocklog.Record{Header: header})
			}
		}
		r.gained, r.brought = true, true
		r.BlockLog.PutBack(lacked, r.finishOne)
	})
}

// askBatches asks for the next that are lacking, as far as their headers are known.
func (r *round) askBatches() {
	bodies, payments := 0, 0
	for ref, n := r.batch, 0; ref.Seq >= r.walk.floor.seq && n < roundHeaders && bodies < roundBodies && payments < roundPayments; n++ {
		header, known := r.Store.BatchHeader(ref.ID)
		if !known {
			header, known = r.headers[ref.ID]
		}
		switch {
		case !known:
			r.askHeaders(ref)
			return
		case r.Store.HasBody(ref.ID):
		case header.Count == 0:
			r.batches = append(r.batches, &chain.Batch{Header: header})
		default:
			r.askBody(header)
			bodies, payments = bodies+1, payments+int(header.Count)
		}
		ref = header.ParentRef()
	}
}

func (r *round) askHeaders(top chain.BatchRef) {
	want := wire.Want{Kind: wire.WantBatchHeaders, ID: top.ID, From: top.Seq, Count: min(top.Seq-r.walk.floor.seq+1, roundHeaders)}
	answers := func(m *wire.Message) bool { return len(m.BatchHeaders) > 0 && m.BatchHeaders[0].Ref() == top }
	r.request(want, top.Seq, 0, answers, func(_ chain.Key, m *wire.Message) {
		next := top
		for _, header := range m.BatchHeaders[:min(uint64(len(m.BatchHeaders)), want.Count)] {
			if header.Ref() != next {
				break
			}
			r.headers[next.ID], next = header, header.ParentRef()
		}
		r.brought = true
		r.finishOne()
	})
}

func (r *round) askBody(header chain.BatchHeader) {
	want := wire.Want{Kind: wire.WantBatch, ID: header.ID(), From: header.Seq}
	answers := func(m *wire.Message) bool { return m.Batch != nil && m.Batch.Header == header }
	r.request(want, header.Seq, int(header.Count)*chain.EntrySize, answers, func(from chain.Key, m *wire.Message) {
		whole := *m.Batch
		r.Jobs.Beside(func() func() {
			err := whole.VerifyHashes(r.ChainID)
			return func() {
				if err == nil {
					r.batches = append(r.batches, &whole)
				} else {
					r.Peers.Blame(from)
				}
				r.finishOne()
			}
		})
	})
}
