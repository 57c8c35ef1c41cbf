package replica

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/replica/signer"
)

// Open rebuilds a replica from its disk. There is no rollback to finish: what
// the anchor's log says is abandoned is simply not replayed.
func Open(cfg Config, now chain.Time) (*Replica, error) {
	r := &Replica{
		cfg: cfg, chainID: cfg.Genesis.ChainID(), self: cfg.Key.Public(), now: now,
		anchor:  anchor.NewLog(cfg.Genesis),
		blocks:  map[chain.Height]*block{},
		batches: map[chain.Hash]*batch{},
	}
	r.start = startUp{began: now, challenge: cfg.Challenge}
	r.openTransfers()
	var err error
	if r.signer, err = signer.Open(cfg.SignerDir, r.chainID, cfg.Key); err != nil {
		return nil, err
	}
	r.record = r.signer.Record()
	if err := r.loadAnchorLog(); err != nil {
		return nil, err
	}
	r.openReset()
	for _, header := range cfg.Books.Stored() {
		r.batches[header.ID()] = &batch{header: header, state: stored}
	}
	valid, err := r.loadBlocks()
	if err != nil {
		return nil, err
	}
	r.announceHistory()
	last := r.record.Last
	r.start.lostData = r.record.Recovering || last.Fork > r.fork || (last.Fork == r.fork && last.Height > r.head.Height+1)
	r.enterHeight()
	if valid != nil && valid.Header.Height == r.head.Height+1 && r.checkNext(valid.Header) == nil {
		r.holdValid(valid)
	}
	return r, r.err
}

func (r *Replica) loadAnchorLog() (err error) {
	var entries []anchor.Entry
	r.anchorLog, err = reclog.Open(r.cfg.Data, "anchor", r.cfg.SegmentBytes, func(_ reclog.Ref, record []byte) error {
		var entry anchor.Entry
		err := codec.Decode(record, &entry)
		entries = append(entries, entry)
		return err
	})
	if err != nil {
		return err
	}
	if _, err := r.anchor.Extend(r.cfg.Verifier, entries); err != nil {
		return fmt.Errorf("the saved copy of the anchor's log is not this chain's: %w", err)
	}
	r.fork = r.anchor.Fork()
	return nil
}

// loadBlocks restores the chain and the orphans, and returns the best saved prevote quorum.
func (r *Replica) loadBlocks() (valid *chain.Certificate, err error) {
	r.blockLog, err = reclog.Open(r.cfg.Data, "blocks", r.cfg.SegmentBytes, func(ref reclog.Ref, data []byte) error {
		var record blockRecord
		if err := codec.Decode(data, &record); err != nil {
			return err
		}
		switch header := record.Header; {
		case header.Fork > r.fork || header.Cursor > r.anchor.Registrations():
			// The anchor's log lost its tail, so this is fetched again.
		case r.abandoned(header):
			r.keepOrphan(&record)
		case record.Step == chain.Prevote:
			if valid == nil || record.Position().Compare(valid.Position()) > 0 {
				valid = &record
			}
		default:
			certified := record.Step == chain.Precommit
			r.blocks[header.Height] = &block{header: header, ref: ref, saved: true, certified: certified}
			if certified {
				r.headCert = &record
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	r.head = r.anchor.Checkpoint()
	for _, anchored := range []chain.Header{r.head, r.cfg.Books.Base()} {
		if r.blocks[anchored.Height] == nil {
			r.blocks[anchored.Height] = &block{header: anchored, saved: true}
		}
	}
	for b := r.blocks[r.head.Height+1]; b != nil && b.certified && r.checkNext(b.header) == nil; b = r.blocks[r.head.Height+1] {
		r.head = b.header
	}
	for height := range r.blocks {
		if height > r.head.Height && height != r.cfg.Books.Base().Height {
			delete(r.blocks, height)
		}
	}
	if r.headCert != nil && r.headCert.Header != r.head {
		r.headCert = nil
	}
	return valid, nil
}

// announceHistory tells the observer of the anchored blocks that are still
// kept, and of the batches that abandoned forks had committed.
func (r *Replica) announceHistory() {
	base := r.cfg.Books.Base()
	oldest := base
	// History stops at a fetched snapshot, whose tip has only a header here.
	for oldest.Height > 0 && (oldest.Tip.Seq == 0 || r.cfg.Books.HasBody(oldest.Tip.ID)) {
		parent := r.cfg.Genesis.Header()
		if oldest.Height > 1 {
			b := r.blocks[oldest.Height-1]
			if b == nil {
				break
			}
			parent = b.header
		}
		if _, found := r.between(parent.Tip, oldest.Tip); found != linked || r.batches[parent.Tip.ID] == nil {
			break
		}
		oldest = parent
	}
	r.rebase(oldest)
	for r.published.Height < base.Height && r.publishNext() {
	}
	if oldest != base {
		r.final = base
		r.cfg.Observer.Finalized(base)
	}
	if r.head.Fork < r.fork && base.Height <= r.head.Height {
		r.cfg.Observer.Reset(r.fork-1, r.fork, r.head) // no block of the new fork will say so yet
	}
	r.counters = Counters{}
	r.cfg.Observer.Orphaned(r.orphanedBatches(chain.Precommit))
}
