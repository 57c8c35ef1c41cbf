package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/keys"
)

// ErrEscrowClosed refuses a withdrawal that nobody could claim under the present rules.
var ErrEscrowClosed = errors.New("the anchor pays no claims, since its escrow is not open or the rule max_outflow is 0")

// ErrNeedsTo refuses a withdrawal that would go by default to a key which may have been replaced.
var ErrNeedsTo = errors.New("the withdrawal needs a To, since the key of the account's address is not the one that signs")

// Withdraw is Pay for an order that takes money out of the chain, to its To or else to the wallet's own address. It pays
// that address's exit, and waits until that is final. Client.Claim then has the anchor pay it out, at once or at any later time.
func (w *Wallet) Withdraw(ctx context.Context, order Order) (Outcome, error) {
	to := cmp.Or(order.To, w.Address())
	if err := keys.CheckPayee(to); err != nil {
		return Outcome{}, err
	}
	order.To, order.withdrawsTo, order.toOwnKey = chain.ExitOf(to), to, order.To == chain.Key{}
	return w.pay(ctx, order, Final, func(ctx context.Context, _ *sight) error {
		books, err := w.client.Escrow(ctx)
		if err == nil && (!books.On || books.MaxOutflow == 0) {
			return fmt.Errorf("this call has sent nothing: %w", ErrEscrowClosed)
		}
		return err
	})
}

// Claim has the anchor pay out all final withdrawals to an address, as far as its cap allows: see the answer's Left.
// It needs no key, and however often it is called, each withdrawal is paid once. It fails if none was ever made.
func (c *Client) Claim(ctx context.Context, to chain.Key) (claimed api.Claimed, err error) {
	err = nodes.Retry(ctx, func() error {
		terms, err := c.trust.FreshTerms(ctx, 0)
		if err != nil {
			return nodes.Plain(err)
		}
		var deniers []string
		var failure error
		err = c.nodes.Sweep(ctx, func(node string) error {
			proof, err := c.exitAt(ctx, node, to, terms.Checkpoint)
			if err != nil {
				return err
			} else if proof != nil {
				if claimed, failure = c.escrow.Claim(ctx, proof); blamesProof(failure) {
					return fmt.Errorf("the anchor refuses its proof: %w", nodes.Plain(failure))
				}
				return nil
			}
			deniers = append(deniers, node)
			if !c.nodes.Enough(deniers) {
				return errors.New("too few others bear out its word that nothing was withdrawn to the address")
			}
			claimed, failure = api.Claimed{}, api.Refuse(api.CodeNotFound, "the nodes know of no final withdrawal to %s", to)
			return nil
		})
		return cmp.Or(err, anchorsRuling(failure))
	})
	return claimed, err
}

// blamesProof reports whether the anchor has refused a node's bytes, and not the claim.
func blamesProof(err error) bool {
	return nodes.HasCode(err, api.CodeBadProof) || nodes.HasCode(err, api.CodeTooLarge) || nodes.HasCode(err, api.CodeBadRequest)
}

// exitAt has one node prove an exit at the checkpoint or later. It returns nil if the node says that there is none.
func (c *Client) exitAt(ctx context.Context, node string, to chain.Key, checkpoint chain.Header) (*chain.ExitProof, error) {
	proof := new(chain.ExitProof)
	switch covers, err := c.nodes.Ask(ctx, node+"/v1/accounts/"+to.String()+"/exit", 0, nil, proof); {
	case nodes.HasCode(err, api.CodeNoProof):
		return nil, nodes.Floor{Final: checkpoint.Height}.Check(covers)
	case err != nil:
		return nil, err
	case proof.To != to:
		return nil, errors.New("it proves the exit of another address")
	case proof.Batch.Seq < checkpoint.Tip.Seq:
		return nil, fmt.Errorf("it is behind: block %d is anchored, and not yet final there", checkpoint.Height)
	}
	if _, err := proof.Verify(); err != nil {
		return nil, fmt.Errorf("its proof does not hold: %w", err)
	}
	return proof, nil
}

// Deposit has an account credited, and waits until that is proven so firm. It takes the token of the anchor's operator.
// After any error, call it again with the same deposit, which is credited once.
// The outcome has no status if every node has pruned the block that credited it.
func (c *Client) Deposit(ctx context.Context, token string, d api.Deposit, want Firmness) (Outcome, error) {
	if err := errors.Join(want.check(), keys.CheckPayee(d.To)); err != nil {
		return Outcome{}, err
	}
	if err := nodes.Retry(ctx, func() error {
		_, err := c.escrow.Deposit(ctx, token, d)
		return anchorsRuling(err)
	}); err != nil {
		return Outcome{}, err
	}
	id := d.PaymentID(c.ChainID())
	outcome, err := nodes.Persist(ctx, c.nodes, func(ctx context.Context, turn *nodes.Turn) (Outcome, error) {
		if err := c.hearFirm(ctx, turn.Node, id, want, turn.Hold); nodes.HasCode(err, api.CodeGone) {
			return Outcome{}, nodes.Pruned{Cause: ErrNeedsArchive}
		} else if err != nil {
			return Outcome{}, nodes.Plain(err)
		}
		outcome, err := c.proveFirm(ctx, turn.Node, id, want)
		if nodes.HasCode(err, api.CodeGone) {
			return Outcome{}, nodes.Pruned{Cause: ErrNeedsArchive}
		}
		return outcome, nodes.Plain(err)
	})
	if errors.Is(err, ErrNeedsArchive) {
		return Outcome{Receipt: chain.Receipt{ID: id}}, nil
	}
	return outcome, err
}

// Escrow returns the anchor's books, on its unsigned word.
func (c *Client) Escrow(ctx context.Context) (books api.Escrow, err error) {
	err = nodes.Retry(ctx, func() (err error) {
		books, err = c.escrow.Escrow(ctx)
		return anchorsRuling(err)
	})
	return books, err
}

// Supply returns the final ledger's, which is proven. It fails if the same number of movements left the escrow with any other.
func (c *Client) Supply(ctx context.Context) (chain.Supply, error) {
	book, err := c.provenBook(ctx, c.trust.FloorNow(ctx).Final)
	if err != nil {
		return chain.Supply{}, err
	}
	var page api.Movements
	err = nodes.Retry(ctx, func() (err error) {
		page, err = c.escrow.Movements(ctx, book.Supply.Movements, 0)
		return anchorsRuling(err)
	})
	if err == nil && page.Before != book.Supply {
		err = fmt.Errorf("the books don't balance: the ledger's supply is %+v, and the escrow's %+v", book.Supply, page.Before)
	}
	return book.Supply, err
}

// anchorsRuling ends a retry at a refusal that will stand.
func anchorsRuling(err error) error {
	if nodes.Refused(err) {
		return fmt.Errorf("%w: %w", nodes.ErrRefused, err)
	}
	return err
}
