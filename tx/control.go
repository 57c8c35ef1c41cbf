package tx

import "harbor.example/kestrel/chain"

// ControllersSpace is the Space for an order that ends a grant or replaces the controller. In the account's
// own space, a thief with a grant could see the order's ID on its way and cancel it first.
var ControllersSpace = chain.Key(HashID("kestrel/controller/v1"))

// A Control gives an account another controller. Its address and its grants stay.
type Control struct{ Keyholders Keyholders }

// Revokes reports that the account's controller only ends grants or replaces itself. No thief may hold that up.
func (t *Signed) Revokes() bool {
	return !t.envelope.Payer.HasGrant() && t.step.Len() == len(t.step.Ends)+count(t.step.Control != nil)
}

func (c *Control) check() error {
	if c == nil {
		return nil
	}
	return c.Keyholders.check()
}

func (c *Control) append(buf []byte) []byte { return c.Keyholders.append(buf) }

func (r *reader) control() *Control { return &Control{r.keyholders()} }
