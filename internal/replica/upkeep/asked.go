package upkeep

// AskedForSnapshot has a node take one if it serves none, since a joiner with no opening balances can start from nothing else.
func (m *Machine) AskedForSnapshot() {
	if !m.busy && m.saving == idle && len(m.cfg.Store.Snapshots()) == 0 && m.hasRoomForSnapshot() {
		m.snapshotAtRest()
	}
}
