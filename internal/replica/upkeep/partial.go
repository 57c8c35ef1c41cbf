package upkeep

import "harbor.example/kestrel/internal/replica/jobs"

// dropPartial deletes what a download has left, once the node has passed it or needs the room.
func (m *Machine) dropPartial(in Input) {
	height := m.cfg.Store.PartialSnapshot()
	if height == 0 || m.busy || in.Downloading || (height > m.cfg.Chain.Published().Height && m.HasRoomToJump() && !m.status.Full) {
		return
	}
	m.busy = true
	m.cfg.Jobs.Run(jobs.Final, "delete a partly fetched snapshot", m.cfg.Store.DropPartialSnapshot, func() { m.busy = false })
}
