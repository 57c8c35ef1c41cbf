package ledger

import "harbor.example/kestrel/chain"

// Conversions are what a batch shows of the keys that have paid by nonce, and now pay by orders.
type Conversions struct {
	// Made are the keys that it converts.
	Made map[chain.Key]bool
	// Needed are the keys of its other orders. Some may repeat.
	Needed []chain.Key
}

// Conversions returns the batch's. A replay's orders need none, since they have entered before.
func (c *Change) Conversions() Conversions {
	if c.replay != nil {
		return Conversions{Made: c.conversions.Made}
	}
	return c.conversions
}

// note takes a plain order, void or stop of a key that has paid by nonce, whose account was as given.
func (c *Conversions) note(from chain.Key, account chain.Account) {
	if !account.Converted() {
		if c.Made == nil {
			c.Made = map[chain.Key]bool{}
		}
		c.Made[from] = true
	} else if last := len(c.Needed) - 1; last < 0 || c.Needed[last] != from {
		c.Needed = append(c.Needed, from)
	}
}
