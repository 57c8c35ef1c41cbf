package recorder

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/audit/guest"
	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// meshListener records what one node signs, until the link ends.
func (r *Recorder) meshListener(ctx context.Context, listener *guest.Guest, node int) func() {
	peer := r.Net.Nodes[node]
	count := 0
	// The nodes take turns to show their newest certificates, about one a second between them.
	wanted := func() uint64 {
		if int(record.Now()/record.Second)%len(r.Net.Nodes) != node {
			return 0
		}
		return max(r.LastPoll(node).Height, 17) - 16
	}
	return func() {
		err := listener.Listen(ctx, peer.Address, peer.Key, wanted, func(m guest.Message) {
			if count++; r.Lies(node) {
				m = r.validVotes(m, peer.Key)
			}
			r.addMessage(m, record.Vote{Signer: peer.Key, Message: count, Seen: record.Now()})
		})
		if errors.Is(err, guest.ErrMalformed) && !r.Lies(node) {
			r.Surprise("node %d: %v", node, err)
		}
	}
}

func (r *Recorder) addMessage(m guest.Message, arrival record.Vote) {
	for _, vote := range m.Votes {
		arrival.Vote = vote
		addOnce(r, vote, &r.record.Votes, arrival)
	}
	if m.Status.Entries > 0 {
		r.mu.Lock()
		r.entries[arrival.Signer] = m.Status.Entries
		r.mu.Unlock()
	}
	if custody := m.Status.Custody; custody != nil {
		custody.Key = arrival.Signer
		addOnce(r, *custody, &r.record.Words, record.Word{Custodian: *custody, Fork: m.Status.Fork, Message: arrival.Message, Seen: arrival.Seen})
	}
	for _, c := range m.Certificates {
		addOnce(r, fmt.Sprint(c.Vote(), c.Signers), &r.record.Certificates, c)
	}
	if p := m.Proposal; p != nil {
		addOnce(r, p.Header, &r.record.Headers, p.Header)
		if p.Batch != nil {
			addOnce(r, *p.Batch, &r.record.BatchHeaders, *p.Batch)
		}
		if arrival.Vote = p.Vote(); r.firstTime(arrival.Vote) {
			add(r, &r.record.Votes, r.attribute(arrival))
		}
	}
}

// attribute finds the signer of a proposal, which may have come with a shard from another node.
// If no node signed it, it stays the sender's and the checker objects.
func (r *Recorder) attribute(vote record.Vote) record.Vote {
	digest := vote.Digest(r.Chain)
	for _, node := range r.Net.Nodes {
		if spec.Verify(node.Key, digest, vote.Signature) {
			vote.Relayed, vote.Signer = node.Key != vote.Signer, node.Key
			break
		}
	}
	return vote
}

func (r *Recorder) firstTime(key any) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := !r.heard[key]
	r.heard[key] = true
	return first
}

func addOnce[T any](r *Recorder, key any, list *[]T, item T) {
	if r.firstTime(key) {
		add(r, list, item)
	}
}
