package rules

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// A grant has what was spent of its hold, or of its limit in its latest period.
type grant struct {
	tx.Grant
	spent, latest uint64
}

func (g grant) hold() uint64 {
	if g.Period > 0 {
		return 0
	}
	return g.Amount - g.spent
}

func same(a, b tx.Keyholders) bool { return a.Need == b.Need && slices.Equal(a.Keys, b.Keys) }

// signaturesWeight is that of the dearest keys that could sign, since no choice of signatures may change a fee.
func signaturesWeight(k tx.Keyholders) (weight int) {
	left := k.Need
	for _, holder := range k.Keys {
		if holder.Scheme != tx.Ed25519 && left > 0 {
			weight, left = weight+8, left-1
		}
	}
	return weight + left
}

// grantOf returns the one that a party signs under.
func (h *hearing) grantOf(p *party) (id OrderID, g grant, under bool) {
	id = IDOf(p.Account, p.Grant)
	return id, h.grants[id], p.Grant != chain.OrderKey{}
}

func (h *hearing) authorize() error {
	for _, p := range h.parties {
		controller, replaced := h.controllers[p.Account]
		switch _, g, under := h.grantOf(p); {
		case !under && (replaced && !same(controller, p.Keyholders) || !replaced && p.Keyholders.Address() != p.Account):
			return fmt.Errorf("%w: they do not control %s", ErrNoRight, p.Account)
		case !under:
		case !same(g.Keyholders, p.Keyholders) || h.e.Expiry > g.End:
			return fmt.Errorf("%w: they have no such grant from %s, or it outlasts that", ErrNoRight, p.Account)
		case p != h.payer && g.Payee != chain.Key{}, p == h.payer && !h.withinScope(g):
			return fmt.Errorf("%w: it does what its grant does not allow", ErrNoRight)
		}
	}
	if c := h.step.Control; c != nil {
		h.then(func() { h.controllers[h.id.Payer] = c.Keyholders })
	}
	return nil
}

func (h *hearing) withinScope(g grant) bool {
	s := h.step
	return h.e.Space == g.Payee && s.Grant == nil && s.Control == nil && s.Migrate == nil && len(s.Imports) == 0 &&
		!slices.ContainsFunc(s.Transfers, func(t tx.Transfer) bool { return g.Payee != chain.Key{} && t.To != g.Payee }) &&
		!slices.ContainsFunc(s.Ends, func(end tx.End) bool { return end.Grant != h.payer.Grant })
}

func (h *hearing) makeGrant() error {
	if h.step.Grant != nil {
		g := grant{Grant: *h.step.Grant}
		h.payer.held, h.openings = plus(h.payer.held, g.hold()), h.openings+1
		h.then(func() { h.grants[h.id] = g })
	}
	return nil
}

// spend counts each party's fee against its grant, and the order's total with its first step.
func (h *hearing) spend() error {
	for _, p := range h.parties {
		id, g, under := h.grantOf(p)
		if !under {
			continue
		}
		cost, before := p.fee, g.hold()
		if p == h.payer && h.begins {
			cost = plus(cost, h.e.Total)
		}
		if g.Period > 0 && h.e.Since/g.Period > g.latest {
			g.spent, g.latest = 0, h.e.Since/g.Period
		}
		if g.spent = plus(g.spent, cost); g.spent > g.Amount {
			return errors.New("it costs more than is left of its grant")
		}
		if p == h.payer && len(h.step.Ends) > 0 {
			p.freed = plus(p.freed, before)
			continue
		}
		p.freed = plus(p.freed, before-g.hold())
		h.then(func() { h.grants[id] = g })
	}
	return nil
}

func (h *hearing) endGrants() error {
	for _, end := range h.step.Ends {
		id := IDOf(h.id.Payer, end.Grant)
		switch g, exists := h.grants[id]; {
		case h.payer.Grant == end.Grant: // spend has freed its hold
		case !exists:
			return errors.New("it ends a grant that does not exist")
		case g.Period == 0 && h.e.Since <= g.End:
			return errors.New("it frees a grant's hold before that grant's end")
		default:
			h.payer.freed = plus(h.payer.freed, g.hold())
		}
		h.then(func() { delete(h.grants, id) })
	}
	return nil
}

// Granted returns an account's grants as a proof must show them.
func (l *Transactions) Granted(account chain.Key) map[chain.OrderKey]tx.Granted {
	keys, _ := l.Grants(account)
	all := map[chain.OrderKey]tx.Granted{}
	for _, key := range keys {
		g := l.grants[IDOf(account, key)]
		all[key] = tx.Granted{Grant: g.Grant, Spent: g.spent, Latest: g.latest}
	}
	return all
}
