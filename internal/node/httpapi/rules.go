package httpapi

func (con *console) getRules(c *call) error {
	seen, err := con.look(c.r.Context())
	if err != nil {
		return err
	}
	return c.answer(func() (any, error) { return seen.rules, nil })
}
