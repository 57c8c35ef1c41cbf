package startup

import (
	"maps"

	"harbor.example/kestrel/chain"
)

// Certified takes a verified certificate. The machine keeps each signer's
// newest vote, to show to it after a restart. Certificates are on disk, so a restart here loses none.
// last is the highest thing that this node's own record shows.
func (m *Machine) Certified(cert *chain.Certificate, last chain.Position) {
	ballot, set := cert.Ballot(), m.cfg.SetAt(cert.Header.SetCursor)
	if set.Hash() != cert.Header.SetHash {
		return // it was saved under another history of the anchor
	}
	for i, signer := range cert.Signers {
		key := set.At(int(signer)).Key
		if ballot.Compare(m.held[key].Position) > 0 {
			m.held[key] = chain.Vote{Ballot: ballot, Signature: cert.Signatures[i]}
		}
		if key == m.cfg.Self && m.isLost(ballot.Position, last) {
			m.foundLost(ballot.Position, last)
		}
	}
}

// dropSettledVotes forgets former validators' votes at anchored heights, where nobody can sign again.
func (m *Machine) dropSettledVotes(v *View) {
	if set := v.Set; len(m.held) > 2*set.Len() {
		maps.DeleteFunc(m.held, func(key chain.Key, vote chain.Vote) bool { return vote.Height <= v.Checkpoint && !set.Has(key) })
	}
}
