package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// Only an anchored proof tells a book who used a nonce. Any signed payment, from any node, may hold an order.

const (
	// lookBack is the most nonces that a book is compared over. It is one payroll's worth.
	lookBack = MaxPayroll
	// lookupsPerSave lets a long comparison go on where it was cut short.
	lookupsPerSave = 1000
)

var (
	errPruned = errors.New("the nodes have pruned it")
	// errStale means that the survey must begin again.
	errStale = errors.New("the account's payments that are not yet anchored can't be listed")
)

// compare shows the book each payment of its key that it may not know. Of the anchored ones it goes back to one that no node has.
// It names the nodes that gave no list of waiting payments.
func (w *Wallet) compare(ctx context.Context, v, last *view) (unheard []string, err error) {
	var unknown []uint64
	from := v.Committed.Nonce
	err = w.shelf.use(ctx, func(b *book) {
		v.met = b
		open := b.open()
		for next := v.Committed.Nonce; next > b.Compared && v.unseen == 0; next-- {
			// Only a reset changes a block, so a nonce that is not anchored is looked at once for each fork.
			switch nonce := next - 1; {
			case b.knows(nonce) || (open[nonce] != nil && open[nonce].Fork == v.at.fork):
			case nonce >= v.Final.Nonce:
				if last.met != b || last.at.fork != v.at.fork || nonce >= last.Committed.Nonce {
					from = nonce
				}
			case len(unknown) == lookBack:
				v.unseen = next
			default:
				unknown = append(unknown, nonce)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	asked := time.Now()
	unheard, err = w.meetUnanchored(ctx, v, from)
	if err != nil {
		return nil, err
	}
	hung := time.Since(asked) >= w.client.patience
	absent := make(chan []string, 1)
	lost, err := w.learnUsers(ctx, unknown, func(ctx context.Context, nonce uint64) (user *Outcome, err error) {
		began := time.Now()
		err = retry(ctx, func() error {
			var silent []string
			user, silent, err = w.client.findUser(ctx, w.key.Public(), nonce, v)
			if !errors.Is(err, errPruned) || (silent != nil && time.Since(began) < w.client.absence()) {
				return err
			}
			select {
			case absent <- silent:
			default:
			}
			return nil
		})
		return user, err
	})
	if err != nil {
		return nil, err
	} else if lost > 0 {
		v.unseen, v.silent = lost, <-absent
	}
	v.waitedOut = hung || v.silent != nil
	return unheard, nil
}

// absence is how long a node that may be an archive is waited for, when the others have pruned something.
func (c *Client) absence() time.Duration { return 4 * c.patience }

// learnUsers saves the proven users of some nonces, newest first. It stops at one for which find gives none, and returns the nonce after that.
func (w *Wallet) learnUsers(ctx context.Context, nonces []uint64, find func(context.Context, uint64) (*Outcome, error)) (lost uint64, err error) {
	// A node that has pruned one has pruned all before it, so it is asked for few at first.
	for size := 1; len(nonces) > 0 && lost == 0 && err == nil; size = min(8*size, lookupsPerSave) {
		users := make([]*Outcome, min(size, len(nonces)))
		lookups, looking := errgroup.WithContext(ctx)
		lookups.SetLimit(callsAtOnce)
		for i := range users {
			lookups.Go(func() (err error) {
				users[i], err = find(looking, nonces[i])
				return err
			})
		}
		err = lookups.Wait()
		var proofs []proof
		for i, user := range slices.Backward(users) {
			if user != nil {
				proofs = append(proofs, proof{user.Payment, *user})
			} else if err == nil {
				lost = nonces[i] + 1
			}
		}
		if err := w.learn(ctx, proofs); err != nil {
			return 0, err
		}
		nonces = nonces[len(users):]
	}
	return lost, err
}

// findUser asks each node once for a proof of the payment that used a nonce. It must be anchored, if the view says that the nonce is.
// With errPruned it names the nodes that have not said so.
func (c *Client) findUser(ctx context.Context, sender chain.Key, nonce uint64, v *view) (user *Outcome, silent []string, err error) {
	anchored := nonce < v.Final.Nonce
	err = c.sweep(ctx, func(node string) error {
		outcome, covers, err := c.provenUserAt(ctx, node, sender, nonce)
		switch {
		case err == nil && (outcome.Receipt.Status.Settled() || !anchored):
			user = &outcome
			return nil
		case err == nil:
			err = fmt.Errorf("it is behind: nonce %d is anchored, and not yet final there", nonce)
		case hasCode(err, api.CodeGone) || (lacks(err) && anchored && covers.FinalHeight >= v.finalHeight):
			return plain(err)
		}
		silent = append(silent, api.Redact(node))
		return plain(err)
	})
	if err != nil && ctx.Err() == nil && len(c.nodes)-len(silent) >= c.witnesses {
		return nil, silent, fmt.Errorf("nonce %d: %w:\n%w", nonce, errPruned, err)
	}
	return user, nil, err
}

// meetUnanchored takes in what any node has of the key's payments from a nonce on, and names the nodes that were not heard.
func (w *Wallet) meetUnanchored(ctx context.Context, v *view, from uint64) (unheard []string, err error) {
	c := w.client
	found, unheard, err := w.listUnanchored(ctx, v, from)
	if err != nil || len(found) == 0 {
		return unheard, err
	}
	now := chain.TimeOf(c.now())
	return unheard, w.shelf.use(ctx, func(b *book) {
		for p := range found {
			switch {
			case p.From != w.key.Public() || p.Nonce < from || b.expired(&p, v.Committed.Nonce):
			case b.lacks(&p) && c.signed(&p):
				b.meet(stranger{Payment: p, Time: now})
			case b.unsureUntil != undated && b.lacksVoid(&p) && c.signed(&p):
				b.becomeUnsure()
			}
		}
	})
}

// listUnanchored returns what the nodes say are the key's payments from a nonce on: in blocks, reverted or waiting.
// Enough nodes must be on the view's fork and done with its reset, before which they may lack payments that it will bring back.
// A payment is true if one of those lists it. It names the nodes that gave no list, or only a part.
func (w *Wallet) listUnanchored(ctx context.Context, v *view, from uint64) (found map[chain.Payment]bool, unheard []string, err error) {
	c, whole, heard := w.client, 0, map[string]bool{}
	type listing struct {
		node     string
		payments []chain.Payment
		err      error
	}
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	var failed failures
	found = map[chain.Payment]bool{}
	// A payment may wait at one node alone, so each gets its full patience.
	for l := range askAll(c, c.patience, func() bool { return whole >= c.witnesses }, func(node string) listing {
		payments, err := c.unanchoredAt(asking, node, w.key.Public(), from, v.at)
		return listing{node, payments, err}
	}) {
		for _, p := range l.payments {
			found[p] = found[p] || l.err == nil
		}
		if heard[l.node] = l.err == nil || errors.As(l.err, new(behindError)); l.err != nil {
			failed.add(l.node, l.err)
		} else {
			whole++
		}
	}
	if whole < c.witnesses {
		return nil, nil, fmt.Errorf("%w:\n%w", errStale, failed)
	}
	return found, c.allBut(heard), nil
}

// A behindError comes with all that a node has, which may be less than the chain has.
type behindError struct{ error }

// unanchoredAt returns one node's list, even with the error that says why it may not be whole.
func (c *Client) unanchoredAt(ctx context.Context, node string, sender chain.Key, from uint64, at position) (all []chain.Payment, doubt error) {
	for began := time.Now(); ; {
		var said api.Unanchored
		covers, err := c.ask(ctx, fmt.Sprintf("%s/v1/accounts/%s/unanchored?from=%d", node, sender, from), 0, nil, &said)
		if overload(err) != nil && ctx.Err() == nil && time.Since(began) < c.patience {
			pause(ctx, c.grace())
			continue
		} else if err != nil {
			return all, plain(err)
		}
		all = append(all, said.Payments...)
		if said.Resetting || covers.Fork > at.fork {
			doubt = errors.New("a reset is under way, and may bring payments back")
		} else if doubt == nil {
			doubt = floor{head: at}.check(covers)
		}
		if said.Next == nil && doubt != nil {
			return all, behindError{doubt}
		} else if said.Next == nil {
			return all, nil
		} else if *said.Next <= from || len(all) > lookBack || time.Since(began) > 2*c.longestStay(ctx) {
			return all, errors.New("its list does not end")
		}
		from = *said.Next
	}
}

// WaiveUnseen gives up comparing orders with the account's past payments that no node shows, for good. It returns how many
// nonces that covers. An order that one of them has paid will pay again, so call it only once no such order can be asked for.
func (w *Wallet) WaiveUnseen(ctx context.Context) (waived uint64, err error) {
	v, err := w.survey(ctx, true)
	if err != nil {
		return 0, err
	} else if v.silent != nil {
		return 0, fmt.Errorf("nothing was waived, since %s gave no answer, and may have those payments; ask again, or leave it out of the nodes", strings.Join(v.silent, " and "))
	}
	err = w.shelf.use(ctx, func(b *book) {
		if v.unseen > b.Compared {
			waived = v.unseen - b.Compared
			for nonce := range b.accounted {
				if nonce < v.unseen {
					waived--
				}
			}
			b.write(page{marks: marks{Compared: v.unseen}})
		}
	})
	return waived, err
}
