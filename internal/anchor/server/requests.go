package server

import (
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/keys"
)

const maxRequestBytes = 1 << 10

func (s *server) postRequest(r *http.Request) (any, error) {
	body, err := readBody(r.Body, maxRequestBytes)
	if err != nil {
		return nil, err
	}
	var request anchor.Request
	if err := decodeJSON(body, &request); err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "malformed request: %v", err)
	}
	checked, err := authority.CheckRequest(s.chainID, keys.Verifier{}, request)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "%v", err)
	}
	return struct{}{}, s.with(func(a *authority.Authority, now chain.Time) error { return a.Consider(now, checked) })
}
