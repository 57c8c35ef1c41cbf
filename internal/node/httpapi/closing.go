package httpapi

import (
	"errors"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/tx/trie"
)

// closingNotice is how long a standstill lasts before it is more than the outage that other warnings tell of.
const closingNotice = 10 * time.Minute

// getWorth answers while the node is not ready, since one that starts without the anchor never will be. The anchor checks the proof.
func (pr *prover) getWorth(c *call) error {
	var address chain.Key
	if err := c.address(&address); err != nil {
		return err
	}
	page, err := c.pageOfGrants()
	if err != nil {
		return err
	}
	return c.answer(func() (any, error) {
		if last := pr.Store.ClosedAt(); last != nil {
			if _, _, final := pr.Store.Final(address); final != last.Tip {
				return nil, api.Refuse(api.CodeNotReady, "this node lacks the ledger of block %d, at which the chain closed; try another node", last.Height)
			}
			c.seen.FinalHeight = max(c.seen.FinalHeight, last.Height) // any blocks that it lacks have no batch
		}
		switch worth, err := pr.Store.ProveWorth(address, trie.MaxProofBytes, page); {
		case errors.Is(err, store.ErrNotFound):
			return nil, errNoAccount(address)
		case errors.Is(err, store.ErrBusy):
			return nil, history.ErrBusy
		case errors.Is(err, trie.ErrTooLarge):
			return nil, errManyRecords
		default:
			return worth, err
		}
	})
}

func (b *backend) whileOpen(handle func(*call) error) func(*call) error {
	return func(c *call) error {
		if b.Store.Closed() {
			return anchor.ErrClosed
		}
		return handle(c)
	}
}

// judgeClosing reports that the chain has closed, which explains all else that is wrong.
func (o *Overview) judgeClosing(v verdict) (closed bool) {
	lasted, left := time.Duration(o.Standstill.LastedMS)*time.Millisecond, time.Duration(o.Standstill.LeftMS)*time.Millisecond
	v.warn(lasted > min(closingNotice, left/3), "closing_near", "The anchor closes the chain for good in about %s, since for %s %s.",
		left.Round(time.Second), lasted.Round(time.Second), o.Standstill.Cause.Meaning())
	v.warn(o.Closed != nil, "closed", "The chain has closed for good. Keep the node and its disk, since users need its proofs for 'kestrel wallet claim'.")
	return o.Closed != nil
}
