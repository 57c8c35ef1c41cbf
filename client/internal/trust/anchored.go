package trust

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// newestKeys asks before it believes the key of genesis, which a lying node may have stolen.
func (c *Checker) newestKeys(ctx context.Context) (anchor.Keys, error) {
	if keys, err := c.keys.newest(); err == nil {
		return keys, nil
	}
	select { // callers share an answer
	case c.keys.turn <- struct{}{}:
		defer func() { <-c.keys.turn }()
	case <-ctx.Done():
		return anchor.Keys{}, ctx.Err()
	}
	if keys, err := c.keys.newest(); err == nil {
		return keys, nil
	}
	if _, err := c.FreshTerms(ctx, 0); err != nil {
		if asked := time.Now(); c.everyNode.Enough(c.askNodesForHandovers(ctx, true)) {
			c.keys.confirm(asked)
		}
	}
	return c.keys.newest()
}

func (c *Checker) VerifyBalance(ctx context.Context, p *receiptproof.Balance, address chain.Key) (account chain.Account, block chain.Header, err error) {
	err = c.CheckAnchored(ctx, p.Anchored, func(checker receiptproof.Checker) (err error) {
		account, block, err = checker.VerifyBalance(p, address)
		return err
	})
	return account, block, err
}

// CheckAnchored runs a check of a proof against the anchor's newest key. If a retired key signed the proof's entry,
// it first puts the anchor's own in its place. The entry is nil for a proof that rests on none.
func (c *Checker) CheckAnchored(ctx context.Context, entry *anchor.Entry, check func(receiptproof.Checker) error) error {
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
		c.keys.noteSurvey(time.Time{})
		if _, failure := c.FreshTerms(ctx, 0); failure != nil || c.AnchorKey() == keys.Current() {
			return err
		}
		return c.CheckAnchored(ctx, entry, check)
	}
	again := c.reissues.find(keys.Current(), entry.Proof.Height)
	if again == nil {
		if again, err = c.firstProof(ctx, entry.Proof.Height, 0); err != nil {
			return fmt.Errorf("it is %w, and the anchor did not confirm it: %w", anchor.ErrRetired, nodes.Plain(err))
		}
		c.reissues.keep(keys.Current(), entry.Proof.Height, again)
	}
	*entry, checker.Anchor = *again, c.AnchorKey()
	return check(checker)
}
