package trust

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/anchor"
)

// FreshTerms returns the anchor's terms as of now or later, for a certificate by the set at cursor.
func (c *Checker) FreshTerms(ctx context.Context, cursor uint64) (*anchor.Terms, error) {
	q := anchor.Question{Cursor: cursor, Handovers: c.keys.now().Handovers}
	_, _ = rand.Read(q.Challenge[:]) // documented never to fail
	last, asked := c.terms.Load(), time.Now()
	if last != nil {
		q.Since, q.Set = last.Log, last.Set
	}
	surveying, stopSurvey := context.WithCancel(ctx)
	awaitSurvey := c.surveyNodes(surveying)
	defer awaitSurvey()
	defer stopSurvey()
	ctx, cancel := context.WithTimeout(ctx, c.nodes.Patience)
	defer cancel()
	terms, err := c.Anchor.Terms(ctx, q)
	if nodes.HasCode(err, api.CodeGone) { // the anchor lost that part of its log, so this client starts as a new one does
		q.Since = anchor.Prefix{}
		terms, err = c.Anchor.Terms(ctx, q)
	}
	if err != nil {
		return nil, unanswered{err}
	}
	err = terms.Check(c.checker.ChainID, c.checker.Anchor, c.checker.Verifier, q)
	if errors.Is(err, anchor.ErrDiverged) && c.losesNothing(ctx, last, terms) {
		q.Since = anchor.Prefix{}
		err = terms.Check(c.checker.ChainID, c.checker.Anchor, c.checker.Verifier, q)
	}
	if err == nil {
		awaitSurvey()
		err = c.keys.follow(c.checker.Verifier, terms.Handovers, asked)
	}
	if err != nil {
		c.Anchor.PassOver()
		return nil, err
	}
	c.terms.CompareAndSwap(last, terms) // only terms that extend the ones held may replace them
	return terms, nil
}

// HearAnchor waits for the anchor's signed checkpoint, and raises the floor to it.
// An old proof holds as well as a new one, so nothing else can show that a right still stands.
func (c *Checker) HearAnchor(ctx context.Context) error {
	return nodes.Retry(ctx, func() error {
		terms, err := c.FreshTerms(ctx, 0)
		if err != nil {
			return fmt.Errorf("the anchor: %w", err)
		}
		c.NoteProven(&terms.Checkpoint, true)
		return nil
	})
}

// losesNothing reports whether a log that has changed still has every final batch of the last terms, and its fork.
// A restore keeps those, but may lose entries that no validator had yet, or log them anew.
func (c *Checker) losesNothing(ctx context.Context, last, next *anchor.Terms) bool {
	final := last.Checkpoint
	if next.Fork < final.Fork || next.Checkpoint.Height < final.Height {
		return false
	} else if next.Checkpoint.Tip == final.Tip || final.Tip.Seq == 0 {
		return true
	}
	proved, err := c.firstProof(ctx, final.Height, final.Tip.Seq)
	return err == nil && c.LeadsTo(ctx, final.Tip, proved.Proof.Tip)
}

// FirstTip returns the first batch from a seq on that the anchor has signed for. If it does not say, a later one will do.
func (c *Checker) FirstTip(ctx context.Context, seq uint64, later chain.BatchRef) chain.BatchRef {
	if seq < later.Seq {
		if entry, err := c.firstProof(ctx, 0, seq); err == nil && entry.Proof.Tip.Seq >= seq {
			return entry.Proof.Tip
		}
	}
	return later
}

// FirstBlock returns the first anchored block that has a batch.
func (c *Checker) FirstBlock(ctx context.Context, seq uint64) (*chain.Header, error) {
	entry, err := c.firstProof(ctx, 0, seq)
	if err != nil {
		return nil, err
	} else if entry.Proof.Tip.Seq < seq {
		return nil, fmt.Errorf("batch %d is not anchored", seq)
	}
	return entry.Proof, nil
}

// firstProof returns the anchor's entry for the first block that it accepted at or past both a height and a batch's seq.
func (c *Checker) firstProof(ctx context.Context, height chain.Height, seq uint64) (*anchor.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, c.nodes.Patience)
	defer cancel()
	entry, err := c.Anchor.FirstProof(ctx, height, seq)
	if err != nil {
		return nil, err
	} else if entry.Proof == nil {
		return nil, errors.New("its entry holds no proof")
	}
	keys, err := c.keys.newest() // each caller has confirmed them, or is doing so
	if !errors.Is(err, errKeyReplaced) && entry.Verify(c.nodes.ChainID(), keys.Current(), c.checker.Verifier) == nil {
		return &entry, nil
	}
	if _, err := c.FreshTerms(ctx, 0); err != nil {
		return nil, nodes.Plain(err)
	}
	return &entry, entry.Verify(c.nodes.ChainID(), c.AnchorKey(), c.checker.Verifier)
}
