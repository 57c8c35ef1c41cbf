package vote

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/blocklog"
)

// Commit extends the head by verified commit certificates, as far as they follow it.
func (v *Voter) Commit(certs ...chain.Certificate) {
	var adopted []blocklog.Record
	for _, cert := range certs {
		if v.CheckNext(cert.Header) != nil {
			continue
		}
		v.Permit.NoteOwnSignature(&cert)
		v.countCommit(&cert)
		if len(certs) == 1 && v.Height.Rounds != nil {
			v.Net.Gatherer.Committed(cert.Ballot())
		}
		if cert.Header.Height == v.Height.Number && cert.Header.Tip != v.Chain.Head().Tip {
			v.Start.Renewals.TurnEnded(v.Height.ProposerOf(cert.Round), true)
		}
		v.Orphans.Committed(cert.Header, v.Now())
		v.Chain.Commit(&cert)
		adopted = append(adopted, cert)
	}
	if len(adopted) > 0 {
		v.BlockLog.Keep(adopted...)
		v.Tree.Pushes.Committed(adopted)
		v.EnterHeight()
	}
}

func (v *Voter) countCommit(cert *chain.Certificate) {
	v.ExtraRounds += uint64(cert.Round)
	if v.Permit.Voting() && v.Signing.Record().Lock.Value != cert.Header.Hash() && !v.cast.precommit {
		v.MissedBlocks++
	}
	if cert.Header.Height == v.Height.Number && v.Height.Rounds != nil {
		v.countTurns(cert)
	}
	v.Log.Debug("committed", "fork", cert.Header.Fork, "height", cert.Header.Height, "round", cert.Round, "tip", cert.Header.Tip.Seq)
}

// countTurns looks no further than this node's own round, since a certificate can name any.
func (v *Voter) countTurns(cert *chain.Certificate) {
	for round := range min(cert.Round, v.Height.Round()+1) {
		if v.Height.ProposerOf(round) == v.Self {
			v.Turns, v.LostTurns = v.Turns+1, v.LostTurns+1
		}
	}
	proposer := v.Height.ProposerOfCommit(cert)
	if proposer == v.Self {
		v.Turns++
	}
	v.Decided(cert.Header, cert.Round, proposer)
}
