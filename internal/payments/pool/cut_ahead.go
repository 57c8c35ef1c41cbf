package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/warm"
)

// A foresight is the accounts of the senders of nonce payments that are next in line, as read without the lock.
type foresight struct {
	at       chain.BatchRef
	senders  []*sender
	accounts []chain.Account
}

// readAhead lets others have the lock while it warms the next stretch of a long line, and reads the ledger for it.
func (c *cut) readAhead() {
	if c.ready.len() < stretch {
		warmEntries(c.firstOrders(c.ready.peek(stretch)))
		return
	}
	if len(c.entries) > 0 {
		c.cuts.byNumber[c.number] = c.entries
	}
	places, readAt := c.ready.peek(min(stretch, c.most-len(c.entries))), c.noteHead()
	head, firsts := c.headNumber, c.firstOrders(places)
	c.unlock()
	senders, unread := nonceSenders(places), warmOrders(firsts, head)
	warmSenders(senders)
	c.foreseen = foresight{readAt, senders, c.accountsOf(senders)}
	standings := c.standingsOf(unread)
	c.mu.LockFirst(stretch)
	if c.noteHead() == readAt {
		for i, e := range unread {
			c.noteStanding(e, standings[i])
		}
	}
}

// firstOrders needs the lock.
func (p *Pool) firstOrders(places []*place) []*entry {
	if p.counts.Orders == 0 {
		return nil
	}
	for _, at := range places {
		warm.Value(at)
	}
	firsts := make([]*entry, 0, len(places))
	for _, at := range places {
		if at.orders != nil && at.orders.first != nil {
			firsts = append(firsts, at.orders.first)
		}
	}
	return firsts
}

// warmOrders warms some orders and the next in each one's queue, and returns those that were not seen ready at a head.
// It needs no lock, since what it reads decides only what else is read.
//
//go:norace
func warmOrders(firsts []*entry, head headNumber) (unread []*entry) {
	warmEntries(firsts)
	for _, e := range firsts {
		warm.Value(e.after)
	}
	for _, e := range firsts {
		if e.readyAt != head {
			unread = append(unread, e)
		}
	}
	return unread
}

func nonceSenders(places []*place) []*sender {
	senders := make([]*sender, 0, len(places))
	for _, at := range places {
		if at.orders == nil {
			senders = append(senders, at.sender)
		}
	}
	return senders
}

// presentAccounts returns some senders' accounts at the ledger's head.
func (c *cut) presentAccounts(senders []*sender) []chain.Account {
	if slices.Equal(senders, c.foreseen.senders) && c.headAt() == c.foreseen.at {
		return c.foreseen.accounts
	}
	warmSenders(senders)
	return c.accountsOf(senders)
}
