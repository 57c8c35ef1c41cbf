package server

import (
	"net/http"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

const maxRequestBytes = 2 << 10

// pageDecoder's limit stops a small body from swelling in memory.
var pageDecoder = must.Get(cbor.DecOptions{MaxArrayElements: max(remote.MaxPage, chain.MaxSetSize)}.DecMode())

func (s *server) postLog(r *http.Request) (any, error) {
	q := query{request: r}
	holding, at, size := readHolding(&q), q.number("at", 0), q.number("size", 0)
	if q.err != nil {
		return nil, q.err
	}
	if !s.isSigned(&holding) {
		if size > 0 {
			return nil, api.Refuse(api.CodeBadRequest, "a page in parts needs its reader's signature")
		}
		holding = remote.Holding{}
	} else if err := s.with(r.Context(), func(s *service.Service) error { s.HearOffer(&holding); return nil }); err != nil {
		return nil, err
	}
	body, release, err := s.uploads.read(intake.ClientOf(r), holding.Reader, r.Body, at, size)
	if body == nil {
		return remote.HandedBack{}, err
	}
	defer release()
	if _, err := s.fresh(r.Context()); err != nil { // before the turn, so that a restore's many pages share it
		return nil, err
	}
	if s.checks.Enter(r.Context(), intake.ClientOf(r)) != nil {
		return nil, errStopping
	}
	defer s.checks.Leave()
	var page remote.HandBack
	if err := pageDecoder.Unmarshal(body, &page); err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "want a page of entries in CBOR: %v", err)
	}
	checked, err := service.CheckHandBack(s.genesis, s.chainID, keys.Verifier{}, holding, page)
	if err != nil {
		return nil, err
	}
	return call(r.Context(), s.shared, func(s *service.Service, done func(remote.HandedBack, error)) { s.HandBack(checked, done) })
}

func (s *server) postRequest(r *http.Request) (any, error) {
	var request anchor.Request
	if err := readJSON(r, maxRequestBytes, "request", &request); err != nil {
		return nil, err
	}
	if s.checks.Enter(r.Context(), intake.ClientOf(r)) != nil {
		return nil, errStopping
	}
	checked, err := authority.CheckRequest(s.chainID, keys.Verifier{}, request)
	if s.checks.Leave(); err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "%v", err)
	}
	return struct{}{}, s.run(r.Context(), func(s *service.Service, done func(error)) { s.Desk().Request(checked, done) })
}
