package vote

import "harbor.example/kestrel/chain"

// InheritLock takes the prevote quorum that a standby has had from its signer. Without it the node
// could not show its lock, and its reports would count only in part.
func (v *Voter) InheritLock() {
	cert, err := v.Signing.Signer.Quorum()
	if err != nil {
		v.Jobs.Fail(err)
	}
	if cert == nil || !v.mayMatter(cert) || cert.Verify(v.ChainID, v.Anchor.SetAt(cert.Header.SetCursor), v.Verifier) != nil {
		return
	}
	switch {
	case v.Orphans.View.Abandoned(cert.Header):
		v.Orphans.Keep(cert)
	case v.CheckNext(cert.Header) == nil:
		v.Height.Evidence.Restore(cert)
	default:
		return
	}
	v.BlockLog.SaveAside(cert)
	v.Permit.NoteOwnSignature(cert)
}

func (v *Voter) mayMatter(cert *chain.Certificate) bool {
	h := cert.Header
	return cert.Step == chain.Prevote && h.Fork <= v.Fork() && h.Height > v.SettledAt(h.Fork) &&
		v.Anchor.FirstCursor() <= h.SetCursor && max(h.SetCursor, h.Cursor) <= v.Anchor.Registrations()
}
