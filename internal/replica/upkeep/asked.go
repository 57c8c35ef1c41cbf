package upkeep

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

// askedEvery bounds the snapshots that peers can have a node take.
const askedEvery = time.Minute

// ExpectBorrowers brings the snapshots up to the checkpoint, if that is cheap. All lenders then serve the same, with nothing to replay but the orphans.
func (m *Machine) ExpectBorrowers() {
	if m.savesChanges() && m.cfg.Store.NewestSnapshot() > 0 {
		m.snapshotIfFree()
	}
}

// AskedForSnapshot has a node take one if it serves none that is so new. A joiner with no opening balances can start from
// nothing else, and a node with damaged files takes none that is older than those.
func (m *Machine) AskedForSnapshot(height chain.Height) {
	served := m.cfg.Store.Snapshots()
	if len(served) == 0 {
		m.snapshotIfFree()
	} else if slices.Max(served) < height && height <= m.cfg.Chain.Final().Height && m.isFree() && m.cfg.Clock.Every(&m.askedAt, askedEvery) {
		m.snapshotAtRest()
	}
}

func (m *Machine) isFree() bool { return !m.busy && m.saving == idle }

func (m *Machine) snapshotIfFree() {
	if m.isFree() {
		m.snapshotAtRest()
	}
}
