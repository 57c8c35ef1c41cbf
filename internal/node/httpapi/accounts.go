package httpapi

import (
	"strconv"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
)

const (
	defaultPage = 100
	maxPage     = 1000
)

func (s *server) getAccount(c *call) error {
	var address chain.Key
	if err := c.pathValue("address", &address); err != nil {
		return err
	}
	return s.whenSteady(c, func() error {
		return c.answer(func() (any, error) { return s.History.Account(address) })
	})
}

func (s *server) getNonce(c *call) error {
	var sender chain.Key
	if err := c.pathValue("address", &sender); err != nil {
		return err
	}
	nonce, err := strconv.ParseUint(c.r.PathValue("nonce"), 10, 64)
	if err != nil {
		return api.Refuse(api.CodeBadRequest, "nonce must be a whole number, not %.40q", c.r.PathValue("nonce"))
	}
	return s.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			user, err := s.History.ByNonce(sender, nonce)
			return user, about("nonce", nonce, err)
		})
	})
}

func (s *server) getAccountPayments(c *call) error {
	q := history.Query{Cursor: c.query("cursor"), Limit: defaultPage}
	if err := c.pathValue("address", &q.Account); err != nil {
		return err
	}
	status, err := c.choice("status", string(chain.StatusCommitted), string(chain.StatusFinal))
	if err != nil {
		return err
	}
	order, err := c.choice("order", "oldest", "newest")
	if err != nil {
		return err
	}
	q.FinalOnly, q.NewestFirst = status == string(chain.StatusFinal), order == "newest"
	if text := c.query("limit"); text != "" {
		if q.Limit, err = strconv.Atoi(text); err != nil || q.Limit < 1 || q.Limit > maxPage {
			return api.Refuse(api.CodeBadRequest, "limit must be a number from 1 to %d, not %.40q", maxPage, text)
		}
	}
	return s.whenSteady(c, func() error {
		return c.answer(func() (any, error) { return s.History.Payments(q) })
	})
}
