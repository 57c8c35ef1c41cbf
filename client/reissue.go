package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// reissuesKept spares the anchor a call for each row of a payroll or a statement.
const reissuesKept = 1024

// reissues holds the anchor's new entries for old blocks, by height.
type reissues struct {
	mu       sync.Mutex
	key      chain.Key
	byHeight map[chain.Height]*anchor.Entry
}

func (r *reissues) find(key chain.Key, height chain.Height) *anchor.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.key != key {
		return nil
	}
	return r.byHeight[height]
}

func (r *reissues) keep(key chain.Key, height chain.Height, e *anchor.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.key != key || len(r.byHeight) == reissuesKept {
		r.key, r.byHeight = key, map[chain.Height]*anchor.Entry{}
	}
	r.byHeight[height] = e
}

// checkAnchored runs a check of a proof against the anchor's newest key. If a retired key signed the proof's entry,
// it first puts the anchor's own in its place. The entry is nil for a proof that rests on none.
func (c *Client) checkAnchored(ctx context.Context, entry *anchor.Entry, check func(receiptproof.Checker) error) error {
	checker := c.checker
	if entry == nil {
		return check(checker)
	}
	keys, err := c.newestKeys(ctx)
	if err != nil {
		return err
	}
	checker.Anchor = keys.Current()
	if err = check(checker); !errors.Is(err, anchor.ErrUnsigned) {
		return err
	}
	if _, unknown := keys.SignerOf(checker.Verifier, entry); unknown != nil {
		c.keys.surveyed.Store(false)
		if _, failure := c.freshTerms(ctx, 0); failure != nil || c.AnchorKey() == keys.Current() {
			return err
		}
		return c.checkAnchored(ctx, entry, check)
	}
	again := c.reissues.find(keys.Current(), entry.Proof.Height)
	if again == nil {
		if again, err = c.firstProof(ctx, entry.Proof.Height, 0); err != nil {
			return fmt.Errorf("it is %w, and the anchor did not confirm it: %w", anchor.ErrRetired, plain(err))
		}
		c.reissues.keep(keys.Current(), entry.Proof.Height, again)
	}
	*entry, checker.Anchor = *again, c.AnchorKey()
	return check(checker)
}

// firstProof returns the anchor's entry for the first block that it accepted at or past both a height and a batch's seq.
func (c *Client) firstProof(ctx context.Context, height chain.Height, seq uint64) (*anchor.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	entry, err := c.anchor.FirstProof(ctx, height, seq)
	if err != nil {
		return nil, err
	} else if entry.Proof == nil {
		return nil, errors.New("its entry holds no proof")
	}
	keys, err := c.keys.settle(false)
	if err == nil && entry.Verify(c.ChainID(), keys.Current(), c.checker.Verifier) == nil {
		return &entry, nil
	}
	if _, err := c.freshTerms(ctx, 0); err != nil {
		return nil, plain(err)
	}
	return &entry, entry.Verify(c.ChainID(), c.AnchorKey(), c.checker.Verifier)
}
