package replicatest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
	"harbor.example/kestrel/keys"
)

// A Node is a replica, with a record of what it has done since it last started.
type Node struct {
	*replica.Replica
	ID    chain.Key
	Chain *chainstate.State
	Store *store.Store
	Pool  *pool.Pool
	// Sent has each message once, Told the news of blocks and resets for clients, and Proofs the runs for the anchor.
	Sent   []*wire.Message
	Told   []string
	Proofs [][]chain.Certificate
	// Killed, if set, says that the node's jobs no longer run. Restart clears it.
	Killed func() bool

	c                           *Cluster
	key                         *keys.Private
	books, data, signer, memory disk.Dir
	starts                      byte
}

func (n *Node) challenge() chain.Hash { return sha256.Sum256(append([]byte{n.starts}, n.ID[:]...)) }

func (n *Node) open() {
	c := n.c
	n.starts++
	n.Sent, n.Told, n.Proofs, n.Killed = nil, nil, nil, nil
	n.Store = must.Get(store.Open(n.books, c.Genesis, func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(c.opening)), nil }))
	n.Pool = pool.New(c.ID, n.Store, pool.DefaultLimit(c.Genesis.MaxBatch), c.Genesis.BlockInterval)
	n.Replica = must.Get(replica.Open(replica.Config{
		Genesis: c.Genesis, Key: n.key, Verifier: keys.Verifier{}, Challenge: n.challenge(), Seed: uint64(wire.TagOf(n.ID)),
		Relay: true, SnapshotEvery: 1000, SegmentBytes: 4096, Data: n.data, SignerDir: n.signer, Memory: n.memory,
		Store: n.Store, Pool: n.Pool, Env: env{n}, Observer: observer{n}, Log: slog.New(slog.DiscardHandler),
	}, c.Now))
	n.Chain = n.Height.Chain
	for _, other := range c.Others(n) {
		n.PeerUp(other.ID)
		other.PeerUp(n.ID)
	}
}

// Restart opens the node again from its disks. It then lacks a fresh head.
func (n *Node) Restart() {
	n.c.Settle()
	must.Do(errors.Join(n.Close(), n.Store.Close()))
	for _, other := range n.c.Others(n) {
		other.PeerDown(n.ID)
	}
	n.open()
}

// ReadAnchor gives the node the entries that it lacks.
func (n *Node) ReadAnchor() {
	must.Do(n.Poll.TakeEntries(&remote.Page{Entries: n.c.Log.Entries(n.Anchor().Len(), remote.MaxPage)}))
}

// ShowHead answers the node's challenge.
func (n *Node) ShowHead() {
	must.Do(n.Poll.Freshness.Head(n.c.Log.SignHead(n.c.Anchor, n.challenge())))
}

// Count returns how many of the sent messages match.
func (n *Node) Count(match func(*wire.Message) bool) (count int) {
	for _, m := range n.Sent {
		if match(m) {
			count++
		}
	}
	return count
}

type env struct{ n *Node }

func (e env) Send(to chain.Key, m *wire.Message) { e.SendAll([]chain.Key{to}, m) }
func (e env) Broadcast(m *wire.Message)          { e.send(m, func(chain.Key) bool { return true }) }
func (e env) Run(_ jobs.Lane, job jobs.Job) {
	e.n.c.queue.Beside(func() func() {
		if e.n.Killed != nil && e.n.Killed() {
			return func() {}
		}
		if done := job(); done != nil {
			return done
		}
		return func() {}
	})
}

func (env) Connect([]chain.Validator)            {}
func (env) HeardThroughOthers(chain.Key, uint64) {}
func (env) Acknowledge(remote.Holding)           {}

func (e env) SendAll(to []chain.Key, m *wire.Message) {
	e.send(m, func(key chain.Key) bool { return slices.Contains(to, key) })
}

func (e env) send(m *wire.Message, isFor func(chain.Key) bool) {
	from, c := e.n, e.n.c
	from.Sent = append(from.Sent, m)
	for _, to := range c.Others(from) {
		if isFor(to.ID) && (c.Loses == nil || !c.Loses(from, to, m)) {
			c.post(func() { to.Receive(from.ID, m) })
		}
	}
}

// Request is granted only for a start.
func (e env) Request(r anchor.Request) {
	if c := e.n.c; r.Need == anchor.NeedStart && c.Log.AwaitsStart(r.Key, r.Record) {
		c.Write(c.Log, c.Now, anchor.Entry{Started: &r.Key, Record: &r.Record})
		c.post(c.ReadAnchor)
	}
}

func (e env) Prove(run []chain.Certificate, _ []anchor.Custodian, done func(error)) {
	e.n.Proofs = append(e.n.Proofs, run)
	e.n.c.post(func() { done(errors.New("this anchor takes no proofs")) })
}

type observer struct{ n *Node }

func (o observer) tell(format string, args ...any) {
	o.n.Told = append(o.n.Told, fmt.Sprintf(format, args...))
}

func (o observer) Committed(b chain.Header, _ []chain.BatchHeader) {
	o.tell("block %d/%d", b.Fork, b.Height)
}

func (o observer) Doubted(cut chain.Header)                   { o.tell("doubt above %d", cut.Height) }
func (o observer) Reset(old, fork chain.Fork, _ chain.Header) { o.tell("reset %d to %d", old, fork) }
func (observer) Retained(uint64)                              {}
func (observer) Kept(chain.Header, []chain.BatchHeader)       {}
func (observer) Rebased(chain.Header)                         {}
func (observer) Stored(*chain.Batch)                          {}
func (observer) Finalized(chain.Header)                       {}
func (observer) Orphaned([]chain.BatchHeader)                 {}
func (observer) Pruned(chain.Header)                          {}
func (observer) Decided(chain.Header, chain.Round, chain.Key) {}
func (observer) Equivocated(chain.Equivocation)               {}
