// Package server owns the anchor as a service: the HTTP server and the clock
// round an Authority, and its simulated faults.
package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/release"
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
	genesis    *chain.Genesis
	key        chain.Signer
	token      [sha256.Size]byte
	metrics    *metrics
	requests   *intake.Quota
	shelfTurns *intake.Turns
	// checks has sources take turns at the pages and requests that anyone may post, one at a time.
	checks    *intake.Turns
	registrar registrar
	chainID   chain.Hash
	// damage is a string that says what the last check of the files found.
	damage atomic.Value

	validators, public *proofDesk
	seats              seats
}

// Config is what an anchor is built from.
type Config struct {
	Genesis *chain.Genesis
	Key     chain.Signer
	// Token is the operator's, and allows every call.
	Token string
	// Proxies are those whose X-Forwarded-For names the client.
	Proxies intake.Proxies
	// Dir holds the log.
	Dir disk.Dir
	// Alone skips the roll call and the wait for notices, until a quorum is in touch. It is off because an
	// old copy of the log would then become a second history: see journal/ordinary-mistakes.md.
	Alone bool
	// ListenFor is how long the anchor listens for lost entries, though it is alone or all the stake has
	// answered. The only set that an old copy knows may have gone back with it.
	ListenFor time.Duration
	// Period is for tests. The zero value is anchor.DefaultPeriod.
	Period anchor.Period
	Log    *slog.Logger
	// Loaded, unless it is nil, is called once Dir has proved to be this chain's.
	Loaded func() error

	verifier chain.Verifier
	wall     func() time.Time
}

// Serve runs the anchor on listener. It returns nil when ctx ends, and an error
// if the log can't be loaded or saved, or turns out to be a second history.
func Serve(ctx context.Context, listener net.Listener, cfg Config) error {
	defer listener.Close()
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	cfg.verifier, cfg.wall = keys.Verifier{}, time.Now
	s, err := newServer(cfg, stop)
	if err != nil {
		return err
	}
	if cfg.Loaded != nil {
		if err := cfg.Loaded(); err != nil {
			return errors.Join(err, s.close())
		}
	}
	log := cfg.Log
	log.Info("anchor is serving", "address", listener.Addr().String(), "entries", s.authority.Log().Len())
	web := &intake.Server{Connections: maxConnections, ReadTimeout: remote.TransferTimeout, Proxies: cfg.Proxies, Log: log}
	var workers sync.WaitGroup
	workers.Go(func() { stop(web.Serve(running, listener, s.routes())) })
	workers.Go(func() { s.keepTime(running) })
	workers.Go(func() { s.watchFiles(running) })
	<-running.Done()
	if ctx.Err() == nil {
		err = context.Cause(running)
	}
	workers.Wait()
	return errors.Join(err, s.close())
}

func newServer(cfg Config, failed func(error)) (*server, error) {
	if strings.TrimSpace(cfg.Token) == "" {
		return nil, errors.New("the anchor's token is empty")
	}
	service, err := newService(cfg, failed)
	if err != nil {
		return nil, err
	}
	g := cfg.Genesis
	s := &server{
		service: service, genesis: g, key: cfg.Key, chainID: g.ChainID(),
		token:      hashToken(cfg.Token),
		shelfTurns: intake.NewTurns(shelfReaders),
		checks:     intake.NewTurns(1),
		requests:   intake.NewQuota(maxRequests, "requests at once"),
		validators: newProofDesk(g), public: newProofDesk(g),
		seats: seats{taken: map[chain.Key]bool{}, barred: map[chain.Key]time.Time{}},
	}
	s.metrics = newMetrics(s)
	return s, s.evenWaiting(func(*authority.Authority, chain.Time) error { return nil })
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
		{http.MethodGet, "/v1/head", s.onceSigning(s.getHead)},
		{http.MethodGet, termsPath, s.onceSigning(s.getTerms)},
		{http.MethodGet, firstProofPath, s.getFirstProof},
		{http.MethodGet, "/v1/keys/{key}", s.onceSigning(s.getKey)},
		{http.MethodGet, "/v1/registrations/{seq}", s.onceSigning(s.getRegistration)},
		{http.MethodPost, "/v1/registrations", s.onceSigning(s.postRegistrations)},
		{http.MethodPost, "/v1/tokens", s.forOperator(s.onceSigning(s.postToken))},
		{http.MethodGet, "/v1/candidates", s.forOperator(s.onceSigning(s.getCandidates))},
		{http.MethodPost, "/v1/removals", s.forOperator(s.onceSigning(s.postRemoval))},
		{http.MethodPost, "/v1/requests", s.onceSigning(s.postRequest)},
		{http.MethodPost, "/v1/proofs", s.onceSigning(s.postProof)},
		{http.MethodPut, "/v1/faults", s.forOperator(s.putFaults)},
	} {
		mux.Handle(route.method+" "+route.path, s.answer(route.handle))
		mux.HandleFunc(route.path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Allow", route.method)
			writeError(w, api.Refuse(api.CodeMethodNotAllowed, "%s takes %s, not %.20s", route.path, route.method, r.Method))
		})
	}
	mux.Handle("POST /v1/log", s.answer(s.postLog))
	s.routeHealth(mux)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		writeError(w, api.Refuse(api.CodeNotFound, "the anchor has no path %.80q; try /v1/status", r.URL.Path))
	})
	return mux
}

func (s *server) answer(handle handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == termsPath || r.URL.Path == firstProofPath { // wallets in browsers read these, and they are public
			w.Header().Set("Access-Control-Allow-Origin", "*")
		}
		hold, err := s.requests.Take(intake.ClientOf(r), 1)
		if err != nil {
			s.date(w)
			writeError(w, err)
			return
		}
		defer hold.Release()
		value, err := handle(r)
		s.metrics.count(r.Pattern, err)
		s.date(w)
		if err != nil {
			writeError(w, intake.Explain(w, r, err))
		} else {
			write(w, r.Header.Get("Accept") == remote.CBORType, value)
		}
	}
}

// date gives the steady clock's time, since nodes check their own against it.
func (s *server) date(w http.ResponseWriter) {
	w.Header().Set("Date", s.clock.now().UTC().Format(http.TimeFormat))
}

func (s *server) getStatus(*http.Request) (any, error) { return s.status() }

func (s *server) status() (status remote.Status, err error) {
	err = s.evenWaiting(func(a *authority.Authority, now chain.Time) error {
		status = describe(a.Log(), now)
		status.Key, status.HoldProofs, status.Waiting = s.genesis.Anchor, s.faults.HoldProofs, s.start.waiting(now)
		status.Release, status.TokenRevoked = release.Version(), s.operator.RevokedBy(a.Log())
		status.Stalled = s.stalled()
		status.Damage, _ = s.damage.Load().(string)
		return nil
	})
	return status, err
}

func (s *server) putFaults(r *http.Request) (any, error) {
	faults := new(remote.Faults)
	if err := readJSON(r, maxFaultsBytes, "faults", faults); err != nil {
		return nil, err
	}
	return faults, s.setFaults(faults)
}
