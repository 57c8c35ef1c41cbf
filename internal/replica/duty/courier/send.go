package courier

import (
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/spread"
)

// Planner returns the present choice of relays.
func (c *Courier) Planner() spread.Planner {
	return spread.Planner{Relays: c.Peers.Relays(c.Progress.Own()), DirectBytes: c.DirectBytes, Sites: c.Net.Sites()}
}

// Deal sends a proposal's shards on their way, and returns what goes straight to all.
func (c *Courier) Deal(plan spread.Plan, proposal *wire.Proposal) wire.Round {
	shards, toAll := plan.Messages(proposal)
	c.SendEach(shards)
	if c.Net.Gatherer.InUse() && len(shards) == 0 {
		toAll.Tracks = proposal.Tracks()
	}
	return toAll
}

// SendEach sends each message to its one peer, or on its tracks.
func (c *Courier) SendEach(sends []spread.Send) {
	for _, send := range sends {
		if m := send.Message; m.Tracks != 0 {
			c.Net.SendShare(m)
		} else {
			c.Net.Send(send.To, m)
		}
	}
}

// SendToAll takes nil for nothing to send. What came on tracks goes only to this node's audience.
func (c *Courier) SendToAll(m *wire.Message) {
	switch {
	case m == nil:
	case m.Tracks != 0:
		c.Net.Gatherer.PassOn(m)
	case len(m.Run) > 0 && c.Net.Gatherer.PostRun(m.AsRun(), c.Net.SendOn):
	default:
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
