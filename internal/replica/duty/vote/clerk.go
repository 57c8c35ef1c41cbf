package vote

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// A clerk acts on one height's evidence. It implements evidence.Node.
type clerk struct{ *Voter }

func (v clerk) Committed(cert *chain.Certificate) { v.Commit(*cert) }

func (v clerk) Complain(peer chain.Key, err error) { v.Net.Complain(v.Net.Peer(peer), err) }

func (v clerk) Send(to chain.Key, m *wire.Message) { v.Net.Send(to, m) }

func (v clerk) Checked(voter chain.Key, vote chain.Vote) bool {
	return v.Net.Gatherer.Checked(voter, vote)
}

func (v clerk) Gone(key chain.Key) bool { return v.Judge.IsGone(key) }

func (v clerk) Newest(peer chain.Key) *chain.Vote { return v.Net.Find(peer).Newest }

func (v clerk) Verify(from chain.Key, cert *chain.Certificate, done func(sound bool)) {
	v.Checks.Certificate(from, cert, done)
}

// Prevoted saves the best quorum ahead of the precommit that it leads to: after a crash
// it is needed to propose the locked block again, and after a reset to carry it.
func (v clerk) Prevoted(cert *chain.Certificate, best bool) {
	if best {
		v.BlockLog.SaveAside(cert)
		if v.Height.Set.Has(v.Self) {
			v.Signing.KeepQuorum(cert)
		}
	}
	v.Permit.NoteOwnSignature(cert)
}

func (v clerk) Equivocated(proof chain.Equivocation) { v.accuse(proof) }
