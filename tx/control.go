package tx

// A Control gives an account another controller. Its address and its grants stay.
type Control struct{ Keyholders Keyholders }

func (c *Control) check() error {
	if c == nil {
		return nil
	}
	return c.Keyholders.check()
}

func (c *Control) append(buf []byte) []byte { return c.Keyholders.append(buf) }

func (r *reader) control() *Control { return &Control{r.keyholders()} }
