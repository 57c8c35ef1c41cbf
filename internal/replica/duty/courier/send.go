package courier

import (
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/spread"
)

// Planner returns the present choice of relays.
func (c *Courier) Planner() spread.Planner {
	return spread.Planner{Relays: c.Peers.Relays(c.Progress.Own()), DirectBytes: c.DirectBytes}
}

// SendEach sends each message to its one peer.
func (c *Courier) SendEach(sends []spread.Send) {
	for _, send := range sends {
		c.Net.Send(send.To, send.Message)
	}
}

// SendToAll takes nil for nothing to send.
func (c *Courier) SendToAll(m *wire.Message) {
	if m != nil {
		c.Net.Broadcast(m)
	}
}

// RunBeside takes nil for nothing to do.
func (c *Courier) RunBeside(job spread.Job) {
	if job != nil {
		c.Jobs.Beside(job)
	}
}

// RunAndSend runs a job, if there is one, and sends what comes of it.
func (c *Courier) RunAndSend(job spread.SendJob) {
	if job == nil {
		return
	}
	c.Jobs.Beside(func() func() {
		done := job()
		return func() {
			out := done()
			c.SendToAll(out.ToAll)
			c.SendEach(out.ToEach)
		}
	})
}
