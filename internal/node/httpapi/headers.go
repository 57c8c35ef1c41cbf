package httpapi

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/store"
)

// getHeaders lets a client walk a long carry once, for all the proofs that lead through it.
func (rd *reader) getHeaders(c *call) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	limit, err := c.count("limit", 1, maxPage)
	if err != nil {
		return err
	}
	return c.answer(func() (any, error) {
		headers, err := rd.headers(id, limit)
		return api.Headers{Headers: headers}, about("batch", id, err)
	})
}

func (rd *reader) headers(next chain.Hash, limit int) (page []chain.BatchHeader, err error) {
	for len(page) < limit {
		header, kept := rd.Store.BatchHeader(next)
		if !kept {
			header, kept = rd.History.CarriedHeader(next)
		}
		if !kept {
			older, err := archive.OrArchived(rd.past.Past, nil, store.ErrNotFound, func() ([]chain.BatchHeader, error) {
				return rd.past.Past.Headers(next, limit-len(page))
			})
			if page = append(page, older...); err != nil && (page == nil || !errors.Is(err, store.ErrNotFound)) {
				return nil, err
			}
			break
		}
		page, next = append(page, header), header.Parent
	}
	return page, nil
}
