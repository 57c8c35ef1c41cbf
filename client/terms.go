package client

import (
	"context"
	"crypto/rand"
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor"
)

// freshTerms returns the anchor's terms as of now or later, for a certificate by the set at cursor.
func (c *Client) freshTerms(ctx context.Context, cursor uint64) (*anchor.Terms, error) {
	q := anchor.Question{Cursor: cursor, Handovers: c.keys.now().Handovers}
	_, _ = rand.Read(q.Challenge[:]) // documented never to fail
	last := c.terms.Load()
	if last != nil {
		q.Since, q.Set = last.Log, last.Set
	}
	surveying, stopSurvey := context.WithCancel(ctx)
	awaitSurvey := c.surveyNodes(surveying)
	defer awaitSurvey()
	defer stopSurvey()
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	terms, err := c.anchor.Terms(ctx, q)
	if hasCode(err, api.CodeGone) { // the anchor lost that part of its log, so this client starts as a new one does
		q.Since = anchor.Prefix{}
		terms, err = c.anchor.Terms(ctx, q)
	}
	if err != nil {
		return nil, err
	}
	err = terms.Check(c.checker.ChainID, c.checker.Anchor, c.checker.Verifier, q)
	if errors.Is(err, anchor.ErrDiverged) && c.losesNothing(ctx, last, terms) {
		q.Since = anchor.Prefix{}
		err = terms.Check(c.checker.ChainID, c.checker.Anchor, c.checker.Verifier, q)
	}
	if err == nil {
		awaitSurvey()
		err = c.keys.follow(c.checker.Verifier, terms.Handovers)
	}
	if err != nil {
		c.anchor.PassOver()
		return nil, err
	}
	c.terms.CompareAndSwap(last, terms) // only terms that extend the ones held may replace them
	return terms, nil
}

// losesNothing reports whether a log that has changed still has every final batch of the last terms, and its fork.
// A restore keeps those, but may lose entries that no validator had yet, or log them anew.
func (c *Client) losesNothing(ctx context.Context, last, next *anchor.Terms) bool {
	final := last.Checkpoint
	if next.Fork < final.Fork || next.Checkpoint.Height < final.Height {
		return false
	} else if next.Checkpoint.Tip == final.Tip || final.Tip.Seq == 0 {
		return true
	}
	proved, err := c.firstAnchored(ctx, final.Height, final.Tip.Seq)
	return err == nil && c.leadsTo(ctx, final.Tip, proved.Tip)
}
