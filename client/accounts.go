package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// An Account is a wallet's balance and next nonce. Only Final can't be rolled back.
type Account struct {
	Committed chain.Account `json:"committed"`
	Final     chain.Account `json:"final"`
}

// Account returns the newest figures that Config.Witnesses nodes give. A node doesn't count while it
// is cut off, or behind the anchor's checkpoint or an outcome that this client has checked.
func (c *Client) Account(ctx context.Context, address chain.Key) (Account, error) {
	committed, final, err := c.account(ctx, address)
	return Account{Committed: committed.figure, Final: final.figure}, err
}

func (c *Client) account(ctx context.Context, address chain.Key) (committed, final sighting, err error) {
	known := c.trust.FloorNow(ctx)
	// Answers count across tries: a node that lags gives a busy account's figures late, but gives the same ones.
	heads, finals := tally{enough: c.nodes.Enough}, tally{enough: c.nodes.Enough}
	agreed := func() bool { return heads.agreed() != nil && finals.agreed() != nil }
	began := time.Now()
	err = nodes.Retry(ctx, func() error {
		var failed nodes.Failures
		var refusals []error
		for a := range nodes.AskAll(c.nodes, c.nodes.Grace(), agreed, func(node string) accountAnswer {
			a := accountAnswer{node: node}
			a.covers, a.err = c.nodes.Ask(ctx, node+"/v1/accounts/"+address.String(), 0, nil, &a.Account)
			return a
		}) {
			if a.err == nil {
				a.err = known.Check(a.covers)
			}
			if a.err == nil {
				heads.add(sighting{a.node, a.Committed.Account, nodes.Position{Fork: a.covers.Fork, Height: a.Committed.Height}, a.Committed.Exists})
				finals.add(sighting{a.node, a.Final.Account, nodes.Position{Height: a.Final.Height}, a.Final.Exists})
				a.err = fmt.Errorf("it says %+v", Account{a.Committed.Account, a.Final.Account})
			} else {
				heads.forget(a.node)
				finals.forget(a.node)
			}
			failed.Add(a.node, a.err)
			if nodes.Refused(a.err) {
				refusals = append(refusals, a.err)
			}
		}
		switch {
		case len(refusals) == len(c.nodes.URLs):
			return fmt.Errorf("%w: %w", nodes.ErrRefused, nodes.Commonest(refusals))
		case !agreed():
			return fmt.Errorf("fewer than %d nodes that are up to date gave the same balance:\n%w", c.nodes.Witnesses, failed)
		// If a lone node is truly ahead, the others catch up or find themselves cut off within this time. If not, it lies.
		case (heads.outdated() || finals.outdated()) && time.Since(began) < c.nodes.Patience:
			return fmt.Errorf("one node has a newer balance than the others:\n%w", failed)
		}
		return nil
	})
	if err != nil {
		return sighting{}, sighting{}, err
	}
	return *heads.agreed(), *finals.agreed(), nil
}

type accountAnswer struct {
	api.Account
	covers api.Coverage
	node   string
	err    error
}

// A sighting is the figure that a node gave for one block.
type sighting struct {
	node   string
	figure chain.Account
	at     nodes.Position
	exists bool
}

// A tally finds the newest figure that enough different nodes have given.
type tally struct {
	enough func(nodes []string) bool
	seen   []sighting
}

func (t *tally) add(s sighting) {
	if !slices.Contains(t.seen, s) {
		t.seen = append(t.seen, s)
	}
}

// forget drops the word of a node that has turned out not to be up to date.
func (t *tally) forget(node string) {
	t.seen = slices.DeleteFunc(t.seen, func(s sighting) bool { return s.node == node })
}

// agreed returns nil if there is no such figure. Its position is the latest that enough of
// its givers have reached, so that no one of them can pass an old figure off as new.
func (t *tally) agreed() *sighting {
	newestFirst := slices.SortedStableFunc(slices.Values(t.seen), func(a, b sighting) int { return b.at.Compare(a.at) })
	givers := map[chain.Account][]string{}
	for _, s := range newestFirst {
		if !slices.Contains(givers[s.figure], s.node) {
			givers[s.figure] = append(givers[s.figure], s.node)
		}
		if t.enough(givers[s.figure]) {
			return &s
		}
	}
	return nil
}

// outdated reports whether some node's first answer was another figure, from a later block than the agreed one.
// Later answers don't count, or a busy account would never stand still for long enough.
func (t *tally) outdated() bool {
	agreed, heard := t.agreed(), map[string]bool{}
	return slices.ContainsFunc(t.seen, func(s sighting) bool {
		first := !heard[s.node]
		heard[s.node] = true
		return first && s.figure != agreed.figure && s.at.Compare(agreed.at) > 0
	})
}
