package wire

import "harbor.example/kestrel/chain"

// Weight estimates a message's size without encoding it.
func (m *Message) Weight() int {
	const item, piece = 400, 1 << 20
	size := len(m.Payments) + item*(1+len(m.Votes)+len(m.Entries)+len(m.Headers)+len(m.BatchHeaders))
	certificates := func(list ...chain.Certificate) {
		for i := range list {
			size += item + len(list[i].Signatures)*len(chain.Signature{})
		}
	}
	certificates(m.Commits...)
	if m.Valid != nil {
		certificates(*m.Valid)
	}
	if m.Report != nil {
		certificates(m.Report.Orphans...)
	}
	if m.Proposal != nil {
		size += 2 * item
		if m.Proposal.Evidence != nil {
			certificates(*m.Proposal.Evidence)
		}
	}
	if m.Shard != nil {
		size += item + len(m.Shard.Data)
	}
	if m.Batch != nil {
		size += item + len(m.Batch.Body)
	}
	if e := m.Envelope; e != nil {
		size += len(e.Content) + 9*(len(e.For)+len(e.Served))
	}
	for i := range m.Bulletins {
		size += m.Bulletins[i].Weight()
	}
	if m.Piece != nil {
		size += piece
	}
	return size
}
