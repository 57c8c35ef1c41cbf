package server

import (
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
)

const termsPath = "/v1/terms"

// getTerms works out the set on a frozen copy of the log, since anyone may ask for any cursor.
func (s *server) getTerms(r *http.Request) (any, error) {
	var have chain.Hash
	q := query{request: r}
	challenge, cursor, since := q.challenge(), q.number("cursor", 0), q.number("since", 0)
	if q.hex("have", &have); q.err != nil {
		return nil, q.err
	}
	var log *anchor.Log
	if err := s.with(func(a *authority.Authority, _ chain.Time) error {
		a.Log().SetAt(a.Log().Required()) // nearly everyone asks for this one, and the copy takes the cache along
		log = a.Log().Frozen()
		return nil
	}); err != nil {
		return nil, err
	}
	terms := log.Terms(cursor)
	since = min(since, log.Len())
	hash, err := s.hashAt(r, log, since)
	if err != nil && refusalOf(err).Code == api.CodeInternal { // a wallet goes on from gone as a new one does
		return nil, api.Refuse(api.CodeGone, "%s", refusalOf(err).Message)
	} else if err != nil {
		return nil, err
	}
	terms.Challenge, terms.Since = challenge, anchor.Prefix{Len: since, Hash: hash}
	terms.Signature = s.key.Sign(terms.Digest(s.chainID))
	if have != terms.SetHash {
		terms.ListValidators()
	}
	return terms, nil
}
