package reset

import "harbor.example/kestrel/chain"

// Spared returns the batches that pruning must leave: the orphans, and the batch at which each run of them meets the chain.
func (m *Machine) Spared() map[chain.Hash]bool {
	if !m.KeepsOrphans() {
		return nil
	}
	spared := map[chain.Hash]bool{}
	for ref := range m.orphanedBatches {
		spared[ref.ID] = true
	}
	for id := range m.fallback.known {
		spared[id] = true
	}
	return spared
}

// SettledAfter returns the fallback's batches, if a block above a height may have settled any of their payments.
func (m *Machine) SettledAfter(height chain.Height) map[chain.Hash]bool {
	if m.fallback.outcomes.settledBy <= height {
		return nil
	}
	batches := map[chain.Hash]bool{}
	for id := range m.fallback.known {
		batches[id] = true
	}
	return batches
}

// Unsettled returns the certificates that a restart would need, to find the spared batches again.
func (m *Machine) Unsettled() (certs []*chain.Certificate) {
	if !m.KeepsOrphans() {
		return nil
	}
	for _, o := range m.orphans {
		if !o.done {
			certs = append(certs, o.Certificate)
		}
	}
	return certs
}

// orphanedBatches walks down from each unsettled tip. The last of a run may be unknown, or on the chain.
func (m *Machine) orphanedBatches(yield func(chain.BatchRef, Batch) bool) {
	for _, cert := range m.Unsettled() {
		for ref, anchored := cert.Header.Tip, m.cfg.Anchor.Base(cert.Header.Fork+1).Tip.Seq; ref.Seq > anchored; {
			b, found := m.find(ref.ID)
			if !yield(ref, b) {
				return
			}
			if !found || b.Published {
				break
			}
			ref = b.Header.ParentRef()
		}
	}
}

// offerUnread is for a node that has no room to reach the head, and so can't tell which of its orphans were carried. Its peers can.
func (m *Machine) offerUnread() {
	f := &m.fallback
	if !m.in.Full || !f.replan {
		f.unread = span{}
		return
	}
	if m.in.Now < f.unreadAt.Add(repeatEvery) {
		return
	}
	f.unread, f.unreadAt = span{}, m.in.Now
	for ref, b := range m.orphanedBatches {
		if b.Stored && !b.Published {
			f.unread = f.unread.with(ref.Seq)
		}
	}
}
