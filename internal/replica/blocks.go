package replica

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/replica/chainstate"
)

// A blockRecord is one record of the block log: a commit, a prevote quorum, an
// orphan's certificate, or with no step just the header of an anchored block.
type blockRecord = chain.Certificate

// checkNext says why a header can't follow the head, if it can't.
func (r *Replica) checkNext(header chain.Header) error {
	if r.chain.Head().Fork == r.fork {
		return r.anchor.CheckChild(r.chain.Head(), header)
	}
	if forkBlock, _ := r.anchor.ForkBlock(r.fork); header != forkBlock {
		return errors.New("only the fork block can follow the checkpoint")
	}
	return nil
}

// commit extends the head by verified commit certificates, as far as they follow it.
func (r *Replica) commit(certs ...chain.Certificate) {
	var adopted []blockRecord
	for _, cert := range certs {
		if r.checkNext(cert.Header) != nil {
			continue
		}
		r.noteOwnSignature(&cert)
		r.countCommit(&cert)
		r.countCarryBlock(cert.Header)
		r.chain.Commit(&cert)
		adopted = append(adopted, cert)
	}
	if len(adopted) > 0 {
		r.keepBlocks(adopted)
		r.enterHeight()
	}
}

func (r *Replica) countCommit(cert *chain.Certificate) {
	r.counters.ExtraRounds += uint64(cert.Round)
	if r.voting() && r.record.Lock.Value != cert.Header.Hash() && !r.height.signing {
		r.counters.MissedBlocks++
	}
	r.cfg.Log.Debug("committed", "fork", cert.Header.Fork, "height", cert.Header.Height, "round", cert.Round, "tip", cert.Header.Tip.Seq)
}

// keepBlocks adds blocks to the chain. The Durable lane syncs them before any later signature.
func (r *Replica) keepBlocks(records []blockRecord) {
	for _, record := range records {
		r.chain.Keep(chainstate.Block{Header: record.Header, Certified: record.Step == chain.Precommit})
	}
	r.saveRecords(records, func(refs []reclog.Ref) {
		for i, record := range records {
			r.chain.Saved(record.Header, refs[i])
		}
	})
}

func (r *Replica) saveRecords(records []blockRecord, done func([]reclog.Ref)) {
	refs := make([]reclog.Ref, len(records))
	r.jobs.Run(Durable, "save blocks", func() (err error) {
		for i := range records {
			if refs[i], err = r.blockLog.Append(codec.Encode(&records[i])); err != nil {
				return err
			}
		}
		return r.blockLog.Sync()
	}, func() {
		if done != nil {
			done(refs)
		}
	})
}

// commitReader returns a job that reads up to limit commit certificates, and how many it will read.
func (r *Replica) commitReader(from chain.Height, limit int) (read func() ([]chain.Certificate, error), count int) {
	var refs []reclog.Ref
	for b, _ := r.chain.Block(from); b.Saved && b.Certified && len(refs) < limit; b, _ = r.chain.Block(b.Header.Height + 1) {
		refs = append(refs, b.Ref)
	}
	return func() ([]chain.Certificate, error) {
		certs := make([]chain.Certificate, len(refs))
		for i, ref := range refs {
			data, err := r.blockLog.Read(ref)
			if err == nil {
				err = codec.Decode(data, &certs[i])
			}
			if err != nil {
				return nil, err
			}
		}
		return certs, nil
	}, len(refs)
}

// Certificate returns a function, to be called off the loop, that reads a
// block's commit certificate. A block learned from the anchor has none.
func (r *Replica) Certificate(height chain.Height) (read func() (*chain.Certificate, error), ok bool) {
	readRun, count := r.commitReader(height, 1)
	return func() (*chain.Certificate, error) {
		certs, err := readRun()
		if len(certs) == 0 {
			return nil, errors.Join(errors.New("no certificate could be read"), err)
		}
		return &certs[0], nil
	}, count > 0
}
