package scenario

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/lab/check"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/keys"
)

// An eavesdropper joins the mesh as a guest and keeps every signed message that it is
// sent. It dials the nodes past the proxies, so it sees all sides of a partition.
type eavesdropper struct {
	mesh *mesh.Mesh

	mu        sync.Mutex
	highest   chain.Position                // the best commit that a node has reported
	repeated  map[chain.Key]chain.Signature // the last proposal from each peer
	sightings []sighting
	// switches holds each peer's first status on each fork, in order.
	switches []forkSwitch
}

type forkSwitch struct {
	at   time.Time
	node chain.Key
	fork chain.Fork
}

type sighting struct {
	at     time.Time
	sender chain.Key
	vote   chain.Vote
	// setCursor tells who signed a proposal, which any peer may pass on.
	setCursor uint64
}

func newEavesdropper(plan *testnet.Plan) (*eavesdropper, error) {
	m, err := mesh.Start(mesh.Config{
		Key: mesh.Identity(keys.Generate()), ChainID: plan.Genesis.ChainID(), MaxBatch: plan.MaxBatch, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	peers := make([]chain.Validator, len(plan.Nodes))
	for i, node := range plan.Nodes {
		peers[i] = chain.Validator{Key: node.Key.Public(), Address: node.Peers.Listen}
	}
	m.Connect(peers)
	return &eavesdropper{mesh: m, repeated: map[chain.Key]chain.Signature{}}, nil
}

// listen records until ctx ends.
func (w *eavesdropper) listen(ctx context.Context) {
	defer w.mesh.Close()
	for {
		select {
		case <-w.mesh.Ready():
			w.mesh.Drain(w.record)
		case <-ctx.Done():
			return
		}
	}
}

func (w *eavesdropper) record(event mesh.Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if event.Kind != mesh.Received {
		return
	}
	m, seen := event.Message, sighting{at: time.Now(), sender: event.Peer}
	if m.Status != nil {
		if at := (chain.Position{Fork: m.Status.Fork, Height: m.Status.Height}); at.Compare(w.highest) > 0 {
			w.highest = at
		}
		if !slices.ContainsFunc(w.switches, func(s forkSwitch) bool { return s.node == event.Peer && s.fork == m.Status.Fork }) {
			w.switches = append(w.switches, forkSwitch{seen.at, event.Peer, m.Status.Fork})
		}
	}
	if p := m.Proposal; p != nil && w.repeated[event.Peer] != p.Signature {
		w.repeated[event.Peer] = p.Signature
		seen.vote, seen.setCursor = p.Vote(), p.Header.SetCursor
		w.sightings = append(w.sightings, seen)
	}
	for _, seen.vote = range m.Votes {
		w.sightings = append(w.sightings, seen)
	}
}

// top returns the highest fork that any node has reported, and its greatest height there.
func (w *eavesdropper) top() chain.Position {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.highest
}

func (w *eavesdropper) seen() []sighting {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sightings
}

// signedVotes puts each sighting down to its signer. A peer's connections never
// overlap, so all count as one link, and order is checked across its restarts. A
// proposal that another peer passed on has no order, so it gets a link of its own.
func signedVotes(sightings []sighting, log *anchor.Log) (votes []check.SeenVote) {
	proposers := map[chain.Signature]chain.Key{}
	for _, s := range sightings {
		seen := check.SeenVote{Signer: s.sender, Vote: s.vote}
		if s.vote.Step == chain.Propose && s.setCursor <= log.Registrations() && s.vote.Fork <= log.Fork() {
			proposer, known := proposers[s.vote.Signature]
			if !known {
				proposer = proposerOf(s, log)
				proposers[s.vote.Signature] = proposer
			}
			if proposer != s.sender && known {
				continue
			}
			if proposer != s.sender {
				seen.Link, seen.Signer = len(proposers), proposer
			}
		}
		votes = append(votes, seen)
	}
	return votes
}

// proposerOf tries the whole set if the usual draw does not fit, since the turns can depend on blocks that it has not seen.
func proposerOf(s sighting, log *anchor.Log) chain.Key {
	signed := func(key chain.Key) bool { return keys.Verifier{}.Verify(s.vote.Claim(log.ChainID(), key)) }
	drawn := log.Rota(s.vote.Fork, s.setCursor, s.vote.Height).Proposer(s.vote.Round)
	if signed(drawn) {
		return drawn
	}
	for _, v := range log.SetAt(s.setCursor).Members() {
		if signed(v.Key) {
			return v.Key
		}
	}
	return drawn
}

// split returns how long neither a fork nor the one before had a quorum: from when the old set could no longer make
// one until the new set could. It goes by statuses, since nobody signs on the new fork until a quorum is there.
func (w *eavesdropper) split(log *anchor.Log, fork chain.Fork, hostile map[chain.Key]bool) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	block, _ := log.ForkBlock(fork)
	oldSet, newSet := log.SetAt(log.Base(fork).Cursor), log.SetAt(block.Cursor)
	switched := map[chain.Key]bool{}
	var began time.Time
	for _, s := range w.switches {
		if s.fork != fork || hostile[s.node] {
			continue
		}
		switched[s.node] = true
		if began.IsZero() && !oldSet.IsQuorum(oldSet.StakeOf(func(k chain.Key) bool { return !switched[k] })) {
			began = s.at
		}
		if !began.IsZero() && newSet.IsQuorum(newSet.StakeOf(func(k chain.Key) bool { return switched[k] })) {
			return s.at.Sub(began)
		}
	}
	return 0
}
