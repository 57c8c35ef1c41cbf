// Package trust knows what the anchor has signed: its terms, its newest key, and which batches lead to an anchored block.
// Every proof that a client believes is checked against it.
package trust

import (
	"context"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

// AnchorKey returns the newest key of the anchor that the checker has followed.
func (c *Checker) AnchorKey() chain.Key { return c.keys.now().Current() }

// RememberIn keeps the anchor's hand-overs in a folder, from one process to the next.
func (c *Checker) RememberIn(dir string) error { return c.keys.rememberIn(dir) }

// A Checker knows what the anchor has signed, and with which key. It is safe for concurrent use.
type Checker struct {
	*knowledge
	nodes *nodes.Set
}

// knowledge is what a Checker has in common with those that Through returns.
type knowledge struct {
	Anchor AnchorCalls
	// everyNode is asked about the anchor's key, since a node that is read alone may be the thief's.
	everyNode *nodes.Set
	// checker has the anchor's first key, so an anchored proof goes through CheckAnchored.
	checker receiptproof.Checker
	// terms are the newest that the anchor has signed for this client, or nil.
	terms    atomic.Pointer[anchor.Terms]
	keys     anchorKeys
	reissues reissues
	proven   proven
	walks    walks
}

// New believes no key of the anchor from before the trusted one.
func New(set *nodes.Set, calls AnchorCalls, trusted chain.Key) *Checker {
	return &Checker{&knowledge{
		Anchor:    calls,
		everyNode: set,
		checker:   receiptproof.NewChecker(set.Genesis, keys.Verifier{}),
		keys: anchorKeys{
			turn: make(chan struct{}, 1), known: anchor.FirstKeys(set.Genesis), trusted: []chain.Key{trusted}, shown: map[string][]chain.Handover{},
		},
		walks: walks{byTip: map[chain.BatchRef]*walk{}},
	}, set}
}

// Through returns a checker that asks other nodes.
func (c *Checker) Through(set *nodes.Set) *Checker { return &Checker{c.knowledge, set} }

// AnchorCalls are those of a remote.Client.
type AnchorCalls interface {
	Status(context.Context) (remote.Status, error)
	Terms(context.Context, anchor.Question) (*anchor.Terms, error)
	FirstProof(ctx context.Context, height chain.Height, seq uint64) (anchor.Entry, error)
	PassOver()
	Close()
}

// FloorNow adds the anchor's checkpoint to what proofs have shown. The anchor's word needs no signature
// here, since it can only make the client ask for more. Reads must go on while the anchor is down.
func (c *Checker) FloorNow(ctx context.Context) nodes.Floor {
	known, _ := c.AskFloor(ctx)
	return known
}

// AskFloor is FloorNow, and says whether the anchor has answered.
func (c *Checker) AskFloor(ctx context.Context) (known nodes.Floor, heard bool) {
	known = c.proven.now()
	ctx, cancel := context.WithTimeout(ctx, c.nodes.Grace())
	defer cancel()
	status, err := c.Anchor.Status(ctx)
	if heard = err == nil && status.ChainID == c.nodes.ChainID(); heard {
		known.Raise(nodes.Position{Fork: status.Fork, Height: status.Checkpoint.Height}, status.Checkpoint.Height)
	}
	return known, heard
}

// NoteProven raises the floor to a block whose proof has passed.
func (c *Checker) NoteProven(block *chain.Header, anchored bool) { c.proven.note(block, anchored) }

// ProvenFloor is floorNow without a call to the anchor.
func (c *Checker) ProvenFloor() nodes.Floor { return c.proven.now() }

// Signed reports whether a payment has its sender's signature.
func (c *Checker) Signed(p *chain.Payment) bool {
	return len(c.checker.Verifier.Forged([]chain.Claim{p.Claim(c.nodes.ChainID())})) == 0
}
