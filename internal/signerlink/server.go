package signerlink

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/keys"
)

// ServerConfig is what a signer's process is built from.
type ServerConfig struct {
	Key     *keys.Private
	Genesis *chain.Genesis
	// These are as in signer.KeeperConfig.
	Dir, Memory             disk.Dir
	NeverRestored, Standbys bool
	// WantsHandover reports the operator's wish, and HandedOver ends it.
	WantsHandover func() bool
	HandedOver    func() error
	// Allows is asked at every call, so that a node is shut out at once.
	Allows func(node chain.Key) bool
	// PartnerOf is as signer.Grant's Partner.
	PartnerOf func(node chain.Key) chain.Key
	Log       *slog.Logger
}

type server struct {
	ServerConfig
	began time.Time
	// stop takes a failure of the disk, after which only a new process knows what the record is.
	stop     context.CancelCauseFunc
	stopped  <-chan struct{}
	refusing rate.Sometimes

	mu     sync.Mutex
	keeper *signer.Keeper
}

// Serve runs a signer until ctx ends, and then returns nil. It closes the listener.
func Serve(ctx context.Context, listener net.Listener, cfg ServerConfig) error {
	defer listener.Close()
	keeper, err := signer.OpenKeeper(signer.KeeperConfig{
		Dir: cfg.Dir, Memory: cfg.Memory, Genesis: cfg.Genesis, Key: cfg.Key, Verifier: keys.Verifier{}, NeverRestored: cfg.NeverRestored, Standbys: cfg.Standbys,
	}, 0)
	if err != nil {
		return err
	}
	if foreign := keeper.Foreign(); foreign != nil {
		cfg.Log.Error("found a foreign signing record", "cause", foreign)
	}
	running, stop := context.WithCancelCause(ctx)
	s := &server{ServerConfig: cfg, began: time.Now(), stop: stop, stopped: running.Done(), refusing: rate.Sometimes{Interval: 10 * time.Second}, keeper: keeper}
	routes := http.NewServeMux()
	routes.Handle("POST "+leasePath, route(s, s.lease))
	routes.Handle("POST "+writesPath, route(s, func(now chain.Time, _ chain.Key, w signer.Write) (any, error) { return keeper.Write(now, w) }))
	routes.Handle("POST "+statementsPath, route(s, func(now chain.Time, _ chain.Key, c statementsCall) (any, error) {
		return keeper.Attest(now, c.Known, c.Statements)
	}))
	routes.Handle("POST "+handshakesPath, route(s, s.handshake))
	web := &http.Server{Handler: routes, ReadTimeout: callTimeout, IdleTimeout: time.Minute, ErrorLog: slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug)}
	context.AfterFunc(running, func() { web.Close() })
	stop(web.Serve(tls.NewListener(listener, serverTLS(cfg.Key))))
	s.mu.Lock()
	defer s.mu.Unlock()
	if ctx.Err() != nil {
		return keeper.Close()
	}
	return errors.Join(context.Cause(running), keeper.Close())
}

func route[Call any](s *server, answer func(now chain.Time, node chain.Key, call Call) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		node := callerOf(r.TLS)
		if !s.Allows(node) {
			w.Header().Set("Connection", "close")
			s.refuse(w, node, http.StatusForbidden, fmt.Errorf("the signer does not allow this node; if it should, run 'kestrel signer allow %s' on its home", node))
			return
		}
		var call Call
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
		if err == nil {
			err = codec.Decode(body, &call)
		}
		if err != nil {
			s.refuse(w, node, http.StatusBadRequest, err)
			return
		}
		result, err := s.inTurn(func(now chain.Time) (any, error) { return answer(now, node, call) })
		if err != nil {
			s.refuse(w, node, statusOf(err), err)
			return
		}
		_, _ = w.Write(codec.Encode(result)) // the node asks again
	}
}

func (s *server) inTurn(decide func(chain.Time) (any, error)) (any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.stopped:
		return nil, errors.New("the signer is stopping")
	default:
	}
	result, err := decide(chain.Time(0).Add(time.Since(s.began)))
	if err != nil && statusOf(err) == http.StatusInternalServerError {
		s.stop(err)
	}
	return result, err
}

func statusOf(err error) int {
	for status, refusal := range refusals {
		if errors.Is(err, refusal) {
			return status
		}
	}
	return http.StatusInternalServerError
}

func (s *server) refuse(w http.ResponseWriter, node chain.Key, status int, err error) {
	// A statement that a write has overtaken is stale too, and only the node can tell that from trouble.
	if !errors.Is(err, signer.ErrStale) && !signer.IsStandingBy(err) {
		s.refusing.Do(func() { s.Log.Warn("refused a call", "node", node, "cause", err) })
	}
	http.Error(w, err.Error(), status)
}

func (s *server) lease(now chain.Time, node chain.Key, a signer.Application) (any, error) {
	s.keeper.HandOver = a.Standby != nil && s.WantsHandover()
	grant, err := s.keeper.Lease(now, a)
	if err != nil {
		return nil, err
	}
	s.Log.Info("granted the lease", "node", node, "takeover", a.Standby != nil, "record_trusted", !grant.Record.Recovering, "last_signed", grant.Record.Last.Position)
	if s.Standbys {
		grant.Partner = s.PartnerOf(node)
	}
	if s.keeper.HandOver {
		err = s.HandedOver()
	}
	return grant, err
}

func (s *server) handshake(now chain.Time, _ chain.Key, call handshakeCall) (any, error) {
	if !isTLSProof(call.Proof) {
		return nil, fmt.Errorf("%w: that is not what TLS 1.3 signs", signer.ErrRefused)
	}
	if err := s.keeper.Confirm(now, call.Known); err != nil {
		return nil, err
	}
	seed := s.Key.Seed()
	return ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), call.Proof), nil
}
