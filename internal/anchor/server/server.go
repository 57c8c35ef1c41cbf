// Package server owns the anchor as a service: the HTTP server and the clock
// round an Authority, and its simulated faults.
package server

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/keys"
)

const (
	// maxRequests leaves room for a read, a head and a proof from each member of the largest set.
	maxRequests = 4 * chain.MaxSetSize
	// maxConnections leaves as many again idle.
	maxConnections = 2 * maxRequests
	maxFaultsBytes = 1 << 20
)

type server struct {
	*service
	genesis   *chain.Genesis
	tokenHash [sha256.Size]byte
	requests  *intake.Quota
	registrar registrar
	chainID   chain.Hash

	validators, public *proofDesk
	seats              seats
}

// Serve runs the anchor on listener, with its log in dir. It returns nil when
// ctx ends, and an error if the log can't be loaded or saved.
func Serve(ctx context.Context, listener net.Listener, g *chain.Genesis, key chain.Signer, token string, dir disk.Dir, log *slog.Logger) error {
	defer listener.Close()
	if token = strings.TrimSpace(token); token == "" {
		return errors.New("the anchor's token is empty")
	}
	authority, err := authority.Open(g, key, keys.Verifier{}, dir, chain.TimeOf(time.Now()))
	if err != nil {
		return err
	}
	state := authority.Log()
	log.Info("anchor is serving", "address", listener.Addr().String(), "epoch", state.Epoch().Number,
		"fork", state.Fork(), "checkpoint", state.Checkpoint().Height)

	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	s := newServer(g, token, newService(authority, log, stop))
	web := &intake.Server{Connections: maxConnections, ReadTimeout: remote.TransferTimeout, Log: log}
	var workers sync.WaitGroup
	workers.Go(func() { stop(web.Serve(running, listener, s.routes())) })
	workers.Go(func() { s.keepTime(running) })
	<-running.Done()
	if ctx.Err() == nil {
		err = context.Cause(running)
	}
	workers.Wait()
	return errors.Join(err, s.close())
}

func newServer(g *chain.Genesis, token string, service *service) *server {
	return &server{
		service: service, genesis: g, chainID: g.ChainID(), tokenHash: sha256.Sum256([]byte(token)),
		requests:   intake.NewQuota(maxRequests, "requests at once"),
		validators: newProofDesk(g), public: newProofDesk(g),
		seats: seats{taken: map[chain.Key]bool{}, barred: map[chain.Key]time.Time{}},
	}
}

// A handler returns the answer to send, or why there is none.
type handler func(r *http.Request) (any, error)

func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	for _, route := range []struct {
		method, path string
		handle       handler
	}{
		{http.MethodGet, "/v1/status", s.getStatus},
		{http.MethodGet, "/v1/log", s.getLog},
		{http.MethodGet, "/v1/head", s.getHead},
		{http.MethodGet, "/v1/keys/{key}", s.getKey},
		{http.MethodGet, "/v1/registrations/{seq}", s.getRegistration},
		{http.MethodPost, "/v1/registrations", s.operatorOnly(s.postRegistrations)},
		{http.MethodPost, "/v1/proofs", s.postProof},
		{http.MethodPut, "/v1/faults", s.operatorOnly(s.putFaults)},
	} {
		mux.Handle(route.method+" "+route.path, s.answer(route.handle))
		mux.HandleFunc(route.path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Allow", route.method)
			writeError(w, api.Refuse(api.CodeMethodNotAllowed, "%s takes %s, not %.20s", route.path, route.method, r.Method))
		})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		writeError(w, api.Refuse(api.CodeNotFound, "the anchor has no path %.80q; try /v1/status", r.URL.Path))
	})
	return mux
}

func (s *server) answer(handle handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		hold, err := s.requests.Take(intake.ClientOf(r), 1)
		if err != nil {
			writeError(w, err)
			return
		}
		defer hold.Release()
		if value, err := handle(r); err != nil {
			writeError(w, intake.Explain(w, r, err))
		} else {
			write(w, r.Header.Get("Accept") == remote.CBORType, value)
		}
	}
}

// operatorOnly compares hashes, so that timing gives away not even the token's length.
func (s *server) operatorOnly(handle handler) handler {
	return func(r *http.Request) (any, error) {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		given := sha256.Sum256([]byte(strings.TrimSpace(token)))
		if subtle.ConstantTimeCompare(given[:], s.tokenHash[:]) != 1 || !strings.EqualFold(scheme, "Bearer") {
			return nil, api.Refuse(api.CodeUnauthorized, "this call needs the anchor operator's token, as Authorization: Bearer <token>")
		}
		return handle(r)
	}
}

func (s *server) getStatus(*http.Request) (any, error) {
	var status remote.Status
	err := s.with(func(a *authority.Authority, now chain.Time) error {
		status = describe(a.Log(), now)
		status.Key, status.HoldProofs = s.genesis.Anchor, s.faults.HoldProofs
		return nil
	})
	return status, err
}

func (s *server) putFaults(r *http.Request) (any, error) {
	body, err := readBody(r.Body, maxFaultsBytes)
	if err != nil {
		return nil, err
	}
	faults := new(remote.Faults)
	if err := decodeJSON(body, faults); err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "malformed faults: %v", err)
	}
	return faults, s.setFaults(faults)
}
