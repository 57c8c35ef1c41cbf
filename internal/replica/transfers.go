package replica

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/checker"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
)

// transfers are the machines that exchange data with peers.
type transfers struct {
	clock alarm.Alarm
	table *peers.Table
	net   *network.Network
	tree  *follow.Tree

	catchUp *catchup.Machine
	server  *catchup.Server
	lender  *catchup.Lender
	checker *checker.Checker
}

func (r *Replica) openTransfers() {
	r.clock.Set(r.now)
	r.table = peers.New(r.self, &r.clock, r.cfg.Seed)
	r.catchUp = catchup.New(catchup.Config{
		Clock: &r.clock, Peers: r.table, Chain: r.chain, Anchor: r.anchor,
		Relay: r.cfg.Relay, SnapshotEvery: r.cfg.SnapshotEvery, Log: r.cfg.Log,
		NewSnapshot: func(block chain.Header) catchup.Snapshot {
			return r.cfg.Store.NewDownload(block, r.anchor.Anchored()...).WithRoom(r.upkeep.UntilFull())
		},
	})
	r.lender = catchup.NewLender(&r.clock)
	r.openSpreading()
	r.openChecker()
	r.openNetwork()
	r.openTree()
	r.server = catchup.NewServer(catchup.ServerConfig{
		Clock: &r.clock, Jobs: r.jobs, Peers: r.table, Chain: r.chain, Store: r.cfg.Store, Log: r.cfg.Log, Send: r.net.Send,
	})
}
