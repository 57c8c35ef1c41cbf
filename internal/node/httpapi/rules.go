package httpapi

func (s *server) getRules(c *call) error {
	seen, err := s.look(c.r.Context())
	if err != nil {
		return err
	}
	return c.answer(func() (any, error) { return seen.rules, nil })
}
