package replica

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/blocklog"
)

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
	var adopted []blocklog.Record
	for _, cert := range certs {
		if r.checkNext(cert.Header) != nil {
			continue
		}
		r.noteOwnSignature(&cert)
		r.countCommit(&cert)
		if cert.Header.Height == r.height.number {
			r.noteOwnBatch(r.height.round(), cert.Round == r.height.round())
			if cert.Header.Tip != r.chain.Head().Tip {
				r.start.TurnEnded(r.proposerOf(cert.Round), true)
			}
		}
		r.countCarryBlock(cert.Header)
		r.chain.Commit(&cert)
		adopted = append(adopted, cert)
	}
	if len(adopted) > 0 {
		r.blockLog.Keep(adopted...)
		r.tree.Committed(adopted)
		r.enterHeight()
	}
}

func (r *Replica) countCommit(cert *chain.Certificate) {
	r.counters.ExtraRounds += uint64(cert.Round)
	if r.voting() && r.signing.Record().Lock.Value != cert.Header.Hash() && !r.height.signing {
		r.counters.MissedBlocks++
	}
	r.cfg.Log.Debug("committed", "fork", cert.Header.Fork, "height", cert.Header.Height, "round", cert.Round, "tip", cert.Header.Tip.Seq)
}

// Certificate returns a function, to be called off the loop, that reads a
// block's commit certificate. A block learned from the anchor has none.
func (r *Replica) Certificate(height chain.Height) (read func() (*chain.Certificate, error), ok bool) {
	if !r.chainIsOpen() {
		return nil, false
	}
	readRun, count := r.blockLog.Commits(height, 1)
	return func() (*chain.Certificate, error) {
		certs, err := readRun()
		if len(certs) == 0 {
			return nil, errors.Join(errors.New("no certificate could be read"), err)
		}
		return &certs[0], nil
	}, count > 0
}
