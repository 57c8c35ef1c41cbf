package main

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/jobs"
)

// A member hosts one validator's ordinary node, and has the coalition censor all that it sends.
type member struct {
	// Env and Observer are the node's own.
	replica.Env
	replica.Observer
	world *world
	key   chain.Key
	node  replica.Config
	peers []chain.Validator
}

func (m *member) Wrap(cfg *replica.Config) {
	m.world.mu.Lock()
	defer m.world.mu.Unlock()
	m.Env, m.Observer, m.node = cfg.Env, cfg.Observer, *cfg
	cfg.Env, cfg.Observer = m, m
}

func (m *member) Heard(from chain.Key, message *wire.Message) { m.world.hear(m.key, from, message) }

func (m *member) Send(to chain.Key, message *wire.Message) { m.world.censor(m, to, message) }

func (m *member) Broadcast(message *wire.Message) {
	for _, peer := range m.peers {
		m.Send(peer.Key, message)
	}
}

func (m *member) Connect(peers []chain.Validator) {
	m.peers = peers
	m.Env.Connect(peers)
}

// Prove wastes the member's turns as prover.
func (m *member) Prove(_ []chain.Certificate, _ []anchor.Custodian, done func(error)) {
	m.Run(jobs.Parallel, func() func() { return func() { done(nil) } })
}

func (m *member) Committed(block chain.Header, added []chain.BatchHeader) {
	m.Observer.Committed(block, added)
	m.world.decide(block)
}
