package httpapi

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/store"
)

// getHeaders lets a client walk a long carry once, for all the proofs that lead through it.
func (s *server) getHeaders(c *call) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	limit, err := c.count("limit", 1, maxPage)
	if err != nil {
		return err
	}
	return c.answer(func() (any, error) {
		var page api.Headers
		for next := id; len(page.Headers) < limit; {
			header, kept := s.Store.BatchHeader(next)
			if !kept {
				header, kept = s.History.CarriedHeader(next)
			}
			if !kept {
				older, err := archive.OrArchived(s.past.Past, nil, store.ErrNotFound, func() ([]chain.BatchHeader, error) {
					return s.past.Past.Headers(next, limit-len(page.Headers))
				})
				if page.Headers = append(page.Headers, older...); err != nil && (page.Headers == nil || !errors.Is(err, store.ErrNotFound)) {
					return nil, about("batch", id, err)
				}
				break
			}
			page.Headers, next = append(page.Headers, header), header.Parent
		}
		return page, nil
	})
}
