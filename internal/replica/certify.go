package replica

import "harbor.example/kestrel/chain"

// certifyQuorums checks the signatures of each quorum that the tally has found,
// as one batch. Votes that arrive after their quorum are never checked at all.
func (r *Replica) certifyQuorums() {
	h := r.height
	for _, ballot := range h.tally.Quorums() {
		block, known := h.candidates[ballot.Value]
		outdone := ballot.Step == chain.Prevote && (h.machine == nil || uint64(ballot.Round) < h.validRank())
		if !known || outdone || h.certifying[ballot] {
			continue
		}
		h.certifying[ballot] = true
		cert := h.tally.Certificate(ballot, block)
		var forged []int
		r.jobs.Run(Parallel, "gather a certificate", func() error {
			claims, err := cert.Claims(r.chainID, h.set)
			forged = r.cfg.Verifier.Forged(claims)
			return err
		}, func() {
			switch {
			case r.height != h:
			case len(forged) > 0:
				for _, i := range forged {
					r.cfg.Log.Warn("a validator sent a vote with a bad signature", "validator", h.set.At(int(cert.Signers[i])).Key)
					h.tally.Ban(int(cert.Signers[i]))
				}
				delete(h.certifying, ballot)
			case cert.Step == chain.Precommit:
				r.commit(*cert)
			default:
				r.learnValid(cert)
			}
		})
	}
}

// learnValid takes a verified prevote quorum at this height. The best one is
// saved ahead of the precommit that it leads to: after a crash it is needed to
// propose the locked block again, and after a reset to carry it.
func (r *Replica) learnValid(cert *chain.Certificate) {
	if uint64(cert.Round) >= r.height.validRank() {
		r.blockLog.SaveAside(cert)
		if r.height.set.Has(r.self) {
			r.jobs.Run(Durable, "signer", func() error { return r.signer.KeepQuorum(cert) }, nil)
		}
	}
	r.noteOwnSignature(cert)
	r.holdValid(cert)
}

func (r *Replica) holdValid(cert *chain.Certificate) {
	h, ballot := r.height, cert.Ballot()
	if h.machine == nil {
		return
	}
	h.candidates[ballot.Value] = cert.Header
	h.machine.NotePrevoteQuorum(ballot)
	if uint64(cert.Round) >= h.validRank() {
		h.valid = cert
	}
}
