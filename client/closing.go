package client

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// Worth returns a node's proof of all that an account had when the chain closed. Escrow gives the closing.
// If no node proves it, and one that has the closing's ledger says that there was no such account, the error is a *Refusal with the code not_found.
func (c *Client) Worth(ctx context.Context, closed *api.Closed, account chain.Key) (worth *tx.Worth, err error) {
	err = nodes.Retry(ctx, func() error {
		denied := false
		err := c.nodes.Sweep(ctx, func(node string) error {
			url, shown := node+"/v1/accounts/"+account.String()+"/worth", new(tx.Worth)
			covers, err := c.nodes.Ask(ctx, url, 0, nil, shown)
			if nodes.HasCode(err, api.CodeTooLarge) {
				shown, err = tx.GatherWorth(func(at tx.Cursor) (*tx.Worth, error) {
					page := new(tx.Worth)
					if err := c.nodes.Call(ctx, url+"?page="+at.String(), 0, nil, page); err != nil {
						return nil, nodes.Plain(err)
					}
					return page, checkSubject(page, closed, account)
				})
			}
			if nodes.HasCode(err, api.CodeNoProof) && covers.FinalHeight < closed.Block.Height {
				return fmt.Errorf("it is behind: the chain closed at block %d, and its final block is %d", closed.Block.Height, covers.FinalHeight)
			} else if denied = denied || nodes.HasCode(err, api.CodeNoProof); err != nil {
				return nodes.Plain(err)
			} else if err = checkWorth(shown, closed, account); err == nil {
				worth = shown
			}
			return err
		})
		if err != nil && denied { // a lie costs nothing but time, and few nodes may be left
			return anchorsRuling(api.Refuse(api.CodeNotFound, "the nodes know of no account %s", account))
		}
		return err
	})
	return worth, err
}

func checkWorth(worth *tx.Worth, closed *api.Closed, account chain.Key) error {
	if err := checkSubject(worth, closed, account); err != nil {
		return err
	}
	_, _, err := worth.Verify()
	return err
}

func checkSubject(worth *tx.Worth, closed *api.Closed, account chain.Key) error {
	if worth.Account != account {
		return errors.New("it proves another account")
	} else if worth.Batch.Ref() != closed.Block.Tip {
		return fmt.Errorf("its proof is of batch %d, and the chain closed at batch %d", worth.Batch.Seq, closed.Block.Tip.Seq)
	}
	return nil
}

// NewClaim returns the claim of a whole account for an address, signed by its controller's keys. An exit's needs none.
// For keys that lie elsewhere, make the claim's Warrant with tx.NewWarrant.
func (c *Client) NewClaim(closed *api.Closed, worth *tx.Worth, to chain.Key, signers ...chain.Signer) (*tx.Claim, error) {
	if err := errors.Join(keys.CheckPayee(to), checkWorth(worth, closed, worth.Account)); err != nil {
		return nil, err
	}
	claim := &tx.Claim{Worth: *worth, To: to}
	if worth.Account == chain.ExitOf(to) {
		return claim, nil
	}
	view, _, err := worth.Verify()
	if err == nil {
		claim.Warrant, err = warrantOf(view, claim.Hash(c.ChainID(), closed.ID), signers)
	}
	return claim, err
}

func warrantOf(view *tx.View, hash chain.Hash, signers []chain.Signer) (tx.Warrant, error) {
	controller, err := view.Controller()
	if err != nil {
		return nil, err
	}
	var signatures []tx.Signature
	for _, signer := range signers {
		signatures = append(signatures, tx.Signature{By: tx.Keyholder{Scheme: tx.Ed25519, Key: signer.Public()}, Value: signer.Sign(hash)})
	}
	return tx.NewWarrant(controller, signatures...)
}

// PayOut has the anchor of a closed chain pay a claim. However often it is called, the account is paid once.
func (c *Client) PayOut(ctx context.Context, claim *tx.Claim) (paid api.PaidOut, err error) {
	err = nodes.Retry(ctx, func() (err error) {
		for _, post := range claim.Posts() { // from the first, since a new leader has none of them
			if paid, err = c.escrow.PayOut(ctx, post); err != nil || !paid.More {
				return anchorsRuling(err)
			}
		}
		return anchorsRuling(api.Refuse(api.CodeBadProof, "%v", tx.ErrPageSkipped))
	})
	return paid, err
}
