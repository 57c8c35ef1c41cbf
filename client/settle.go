package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
)

// settle closes what the anchored chain has decided of the book's open payments. It only reads, so it can't make one pay.
// What no node proves stays open, and is named in v.unproven.
func (w *Wallet) settle(ctx context.Context, v *view) error {
	if err := w.passCheckpoint(ctx); err != nil {
		return err
	}
	var used []uint64
	mayExpire, now := false, chain.TimeOf(w.client.now())
	err := w.shelf.use(ctx, func(b *book) {
		b.dateUnsure(now)
		for nonce, block := range b.open() {
			switch current := block != nil && block.Fork >= v.at.fork; {
			case nonce < max(b.Floor, v.Final.Nonce), !current && block != nil && nonce < v.Committed.Nonce:
				used = append(used, nonce)
			case !current:
				mayExpire = true
			}
		}
		for nonce := range b.unproven {
			mayExpire = mayExpire || nonce >= v.Committed.Nonce
		}
	})
	if err != nil {
		return err
	}
	slices.Sort(used)
	slices.Reverse(used)
	lost, err := w.learnUsers(ctx, used, func(ctx context.Context, nonce uint64) (*Outcome, error) {
		user, _, err := w.client.findUser(ctx, w.key.Public(), nonce, v)
		if errors.Is(err, errPruned) {
			return nil, nil
		} else if err != nil {
			return nil, unprovenError{err}
		}
		return user, nil
	})
	if lost > 0 {
		err = w.passFormerForks(ctx, lost)
	}
	if mayExpire && (err == nil || errors.As(err, new(unprovenError))) {
		err = errors.Join(err, w.passExpiries(ctx, v))
	}
	if errors.As(err, new(unprovenError)) && ctx.Err() == nil {
		v.unproven, err = err, nil
	}
	return err
}

// An unprovenError is a failure to learn something, which leaves the book as true as it was.
type unprovenError struct{ error }

// passCheckpoint settles the committed payments that the anchor has passed since.
func (w *Wallet) passCheckpoint(ctx context.Context) error {
	waiting := false
	err := w.shelf.use(ctx, func(b *book) {
		waiting = slices.ContainsFunc(slices.Collect(maps.Values(b.open())), func(block *Certified) bool { return block != nil })
	})
	if err != nil || !waiting {
		return err
	}
	terms, err := w.client.freshTerms(ctx, 0)
	if err != nil {
		return nil //nolint:nilerr // payments must go on while the anchor is down
	}
	return w.shelf.use(ctx, func(b *book) {
		if terms.Fork != b.Fork {
			b.write(page{Fork: new(terms.Fork)})
		}
		b.learnAnchored(w.client.ChainID(), func(c *Certified) bool { return c.within(&terms.Checkpoint) })
	})
}

// passFormerForks settles the payments below a nonce that were committed before a reset, and that nodes have pruned.
// The anchor keeps every proof, so it can show that their blocks were anchored, or that their batches were carried.
func (w *Wallet) passFormerForks(ctx context.Context, below uint64) error {
	c := w.client
	var blocks []Certified
	err := w.shelf.use(ctx, func(b *book) {
		open := b.open()
		for _, nonce := range slices.Backward(slices.Sorted(maps.Keys(open))) {
			if nonce < below && open[nonce] != nil {
				blocks = append(blocks, *open[nonce])
			}
		}
	})
	anchored := map[Certified]bool{}
	var proved *chain.Header
	for _, block := range slices.Compact(blocks) {
		if proved == nil || !block.within(proved) {
			if proved, err = c.firstAnchored(ctx, block.Height, block.Batch.Seq); err != nil {
				err = unprovenError{fmt.Errorf("ask the anchor about block %d: %w", block.Height, plain(err))}
				break
			}
		}
		anchored[block] = block.within(proved) || c.leadsTo(ctx, block.Batch, proved.Tip)
	}
	if len(anchored) == 0 {
		return err
	}
	return errors.Join(err, w.shelf.use(ctx, func(b *book) { b.learnAnchored(c.ChainID(), func(c *Certified) bool { return anchored[*c] }) }))
}

// firstAnchored returns the first block that the anchor accepted at or past both a height and a batch's seq.
func (c *Client) firstAnchored(ctx context.Context, height chain.Height, seq uint64) (*chain.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	entry, err := c.anchor.FirstProof(ctx, height, seq)
	if err != nil {
		return nil, err
	} else if entry.Proof == nil {
		return nil, errors.New("its entry holds no proof")
	}
	return entry.Proof, entry.Verify(c.ChainID(), c.checker.Anchor, c.checker.Verifier)
}

func (c *Client) leadsTo(ctx context.Context, batch, tip chain.BatchRef) bool {
	return !batch.ID.IsZero() && batch.Seq <= tip.Seq && c.sweep(ctx, func(node string) error { return c.checkAncestor(ctx, node, batch, tip) }) == nil
}

// passExpiries goes by the anchored ledger's time, since any clock may be fast.
func (w *Wallet) passExpiries(ctx context.Context, v *view) error {
	proven, err := w.client.proveAccount(ctx, w.key.Public(), v.finalHeight)
	at := anchoredAccount{proven.Account, proven.Block, proven.Time}
	if errors.Is(err, errRefused) {
		// An account's absence has no proof, so this is the witnesses' word. If they lie, the nonce is not accounted
		// for: the order's next payment either takes it again, or is held for the payment that used it.
		at, err = w.client.anchoredAccount(ctx, w.key.Public())
	}
	if err != nil {
		return unprovenError{fmt.Errorf("prove the wallet's account: %w", plain(err))}
	}
	return w.shelf.use(ctx, func(b *book) { b.learnTime(at.Nonce, at.time, w.client.ChainID()) })
}

// proveNeighbours learns the outcomes of the payments that no call is waiting for: those that went before an
// errand's own, and those that waited just behind them. The nodes may have pruned them when the wallet next runs.
func (e *errand) proveNeighbours(ctx context.Context, tasks []*task) {
	var after uint64
	for _, t := range tasks {
		if t.proof != nil && !t.proof.Receipt.Batch.IsZero() {
			after = max(after, t.proof.payment.Nonce+1)
		}
	}
	if after == 0 {
		return
	}
	var ahead, behind []uint64
	_ = e.shelf.use(ctx, func(b *book) { // what is not proven stays open
		open := b.open()
		unknown := func(nonce uint64) bool {
			block, isOpen := open[nonce]
			return isOpen && block == nil && !slices.ContainsFunc(b.holders(nonce), e.attends)
		}
		for nonce := range open {
			if nonce < after && nonce >= e.finalNonce.Load() && unknown(nonce) {
				ahead = append(ahead, nonce)
			}
		}
		posted := func(entry *Entry) bool { return entry.State != Signed }
		for nonce := after; unknown(nonce) && (b.gaps[nonce].Void != nil || slices.ContainsFunc(b.holders(nonce), posted)); nonce++ {
			behind = append(behind, nonce)
		}
	})
	for _, nonces := range [][]uint64{ahead, behind} {
		_, _ = e.learnUsers(ctx, nonces, func(ctx context.Context, nonce uint64) (*Outcome, error) {
			user, _, _ := e.client.findUser(ctx, e.key.Public(), nonce, new(view))
			return user, nil
		})
	}
}
