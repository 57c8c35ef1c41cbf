package replica

import (
	"encoding/binary"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/spread"
)

// transfers are the machines that exchange data with peers.
type transfers struct {
	clock alarm.Alarm
	table *peers.Table
	// followed are the cursors of the sets whose stake the table counts.
	followed *[4]uint64
	// joining says that the registrations read so far give this node a seat.
	joining bool

	catchUp *catchup.Machine
	budget  *catchup.Budget
	waiting catchup.Waiting
	backlog backlog

	receiver  *spread.Receiver
	streamer  *spread.Streamer
	forwarder *spread.Forwarder
}

func (r *Replica) openTransfers() {
	r.proposals, r.peers = map[chain.Position]*proposal{}, map[chain.Key]*peer{}
	r.clock.Set(r.now)
	r.table = peers.New(r.self, &r.clock, binary.BigEndian.Uint64(r.cfg.Challenge[:]))
	r.catchUp = catchup.New(catchup.Config{
		Clock: &r.clock, Peers: r.table, Chain: r.chain, Anchor: r.anchor,
		Relay: r.cfg.Relay, SnapshotEvery: r.cfg.SnapshotEvery, NewSnapshot: r.newSnapshot, Log: r.cfg.Log,
	})
	r.budget = catchup.NewBudget(&r.clock)
	shared := spread.Config{
		Genesis: r.cfg.Genesis, ChainID: r.chainID, Self: r.self, Verifier: r.cfg.Verifier,
		Clock: &r.clock, Peers: r.table, Chain: r.chain, Turns: turns{r},
	}
	r.receiver = spread.NewReceiver(shared, r.catchUp.Needs)
	r.streamer = spread.NewStreamer(shared, r.cfg.Key, r.cfg.Pool, r.planner)
	r.forwarder = spread.NewForwarder(shared, r.cfg.Pool)
	r.openOverlay()
	r.openGatherer()
}
