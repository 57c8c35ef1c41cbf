package upkeep

// ExpectBorrowers brings the snapshots up to the checkpoint, if that is cheap. All lenders then serve the same, with nothing to replay but the orphans.
func (m *Machine) ExpectBorrowers() {
	if m.savesChanges() && m.cfg.Store.NewestSnapshot() > 0 {
		m.snapshotIfFree()
	}
}

// AskedForSnapshot has a node take one if it serves none, since a joiner with no opening balances can start from nothing else.
func (m *Machine) AskedForSnapshot() {
	if len(m.cfg.Store.Snapshots()) == 0 {
		m.snapshotIfFree()
	}
}

func (m *Machine) snapshotIfFree() {
	if !m.busy && m.saving == idle {
		m.snapshotAtRest()
	}
}
