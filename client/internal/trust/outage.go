package trust

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// setLasts is how long an anchored set counts without the anchor's word. A reset may have replaced it at once, and the promises
// assume it to be honest for only 70 minutes after that. The rest is slack for the device's clock.
const setLasts = time.Hour

// unanswered is the error of a call for terms that brought none, good or bad.
type unanswered struct{ error }

func (u unanswered) Unwrap() error { return u.error }

// TermsFor returns terms that are newer than a node's certificate for a block, since a certificate outlives its fork.
func (c *Checker) TermsFor(ctx context.Context, node string, block *chain.Header) (*anchor.Terms, error) {
	terms, err := c.FreshTerms(ctx, block.SetCursor)
	if !errors.As(err, new(unanswered)) {
		return terms, err
	}
	terms, unproven := c.termsInOutage(ctx, node, block)
	if unproven != nil {
		return nil, fmt.Errorf("%w; and without it, %w", err, unproven)
	}
	return terms, nil
}

// termsInOutage goes by the fork and the set of the last anchored block, which no node can make up.
// That those still count is the witnesses' word, as it then is for the anchor's key.
func (c *Checker) termsInOutage(ctx context.Context, node string, block *chain.Header) (*anchor.Terms, error) {
	known := c.proven.now()
	if last := c.terms.Load(); last != nil {
		known.Raise(nodes.Position{Fork: last.Fork, Height: last.Checkpoint.Height}, last.Checkpoint.Height)
	}
	var proof receiptproof.Rules
	if err := c.nodes.Call(ctx, node+"/v1/rules/proof", 0, nil, &proof); err != nil {
		return nil, err
	}
	var anchored chain.Header
	switch err := c.CheckAnchored(ctx, proof.Anchored, func(checker receiptproof.Checker) (err error) {
		_, anchored, err = checker.VerifyRules(&proof, c.nodes.Genesis.LedgerRules())
		return err
	}); {
	case err != nil:
		return nil, err
	case anchored.Height < known.Final || anchored.Cursor != anchored.SetCursor || block.Fork != anchored.Fork || block.SetHash != anchored.SetHash:
		return nil, errors.New("the block is not of the fork and the set that were last anchored")
	case c.ageOf(&proof) > setLasts:
		return nil, errors.New("the last anchored block is over an hour old")
	case !c.witnessesHave(ctx, block, known):
		return nil, errors.New("too few nodes are up to date and have the block")
	}
	var listed struct {
		Validators []anchor.Member `json:"validators"`
	}
	if err := c.nodes.Call(ctx, node+"/v1/validators", 0, nil, &listed); err != nil {
		return nil, err
	}
	set := anchor.SetOf(listed.Validators)
	if set.Hash() != anchored.SetHash {
		return nil, errors.New("it lists another set of keys than was anchored")
	}
	cursor := block.SetCursor
	return &anchor.Terms{Fork: anchored.Fork, Checkpoint: anchored, Required: cursor, Registrations: cursor, Cursor: cursor, SetHash: anchored.SetHash, Set: set}, nil
}

// ageOf lets the nodes' clocks make an anchored block older, and never younger, since they may be the liars.
func (c *Checker) ageOf(proof *receiptproof.Rules) time.Duration {
	date := proof.Batch.Time
	if proof.Anchored != nil {
		date = proof.Anchored.Time
	}
	return max(chain.TimeOf(time.Now()), chain.TimeOf(c.nodes.Now())).Sub(date)
}

func (c *Checker) witnessesHave(ctx context.Context, block *chain.Header, known nodes.Floor) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var have []string
	enough := func() bool { return c.everyNode.Enough(have) }
	for node := range nodes.AskAll(c.everyNode, 0, enough, func(node string) string {
		var said api.Block
		covers, err := c.everyNode.Ask(ctx, fmt.Sprintf("%s/v1/blocks/%d?batches=1", node, block.Height), 0, nil, &said)
		if err != nil || known.Check(covers) != nil || said.Hash != block.Hash() {
			return ""
		}
		return node
	}) {
		if node != "" {
			have = append(have, node)
		}
	}
	return enough()
}
