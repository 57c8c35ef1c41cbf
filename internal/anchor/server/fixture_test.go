package server_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/keys"
)

const token = "operator's secret"

// A site is an anchor served on a loopback port, and one reader's copy of its log.
type site struct {
	testing.TB
	*anchortest.Chain
	url    string
	client *remote.Client
	log    *anchor.Log
	// stop ends the server and wait waits for it. Both return what Serve did.
	stop, wait func() error
}

func newSite(t testing.TB, epoch time.Duration) *site {
	return serve(t, anchortest.New(4, 8, epoch), disk.NewMemory())
}

func serve(t testing.TB, c *anchortest.Chain, dir disk.Dir, shapes ...func(*server.Config)) *site {
	s := serveUnread(t, c, dir, shapes...)
	s.sync()
	return s
}

func serveUnread(t testing.TB, c *anchortest.Chain, dir disk.Dir, shapes ...func(*server.Config)) *site {
	s := &site{TB: t, Chain: c, log: anchor.NewLog(c.Genesis)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	s.url = "http://" + listener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	cfg := server.Config{Genesis: c.Genesis, Key: c.Anchor, Token: token, Dir: dir, Alone: true, Log: slog.New(slog.DiscardHandler)}
	for _, shape := range shapes {
		shape(&cfg)
	}
	go func() { result <- server.Serve(ctx, listener, cfg) }()
	s.wait = sync.OnceValue(func() error { return <-result })
	s.stop = func() error { cancel(); return s.wait() }
	t.Cleanup(func() { _ = s.stop() })
	s.client = s.reader(chain.Key{})
	return s
}

func (s *site) reader(key chain.Key) *remote.Client {
	client := remote.NewClient(s.url+"/", key)
	s.Cleanup(client.Close)
	return client
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) extend(entries []anchor.Entry, err error) {
	s.Helper()
	s.must(err)
	_, err = s.log.Extend(keys.Verifier{}, entries)
	s.must(err)
}

func (s *site) sync() { s.extend(s.client.AllEntries(s.Context())) }

func (s *site) status() remote.Status {
	status, err := s.client.Status(s.Context())
	s.must(err)
	return status
}

func (s *site) register(validator int) remote.Posted {
	s.Helper()
	posted, err := s.client.Register(s.Context(), s.Registration(validator, 100, 0), token)
	s.must(err)
	return posted
}

func (s *site) setFaults(faults remote.Faults) {
	s.must(s.client.SetFaults(s.Context(), token, faults))
}

func (s *site) next(count int) []chain.Certificate {
	s.sync()
	return s.Run(s.log, s.log.Checkpoint(), s.log.Registrations(), count)
}

// raw sends a request as curl would.
func (s *site) raw(method, path, authorization, body string) (int, string) {
	s.Helper()
	request, err := http.NewRequest(method, s.url+path, strings.NewReader(body))
	s.must(err)
	request.Close = true
	request.Header.Set("Authorization", authorization)
	response, err := http.DefaultTransport.RoundTrip(request)
	s.must(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	s.must(err)
	return response.StatusCode, string(answer)
}

func wantCode(t testing.TB, err error, code api.Code) {
	t.Helper()
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != code {
		t.Fatalf("got %v, want the code %s", err, code)
	}
}

func (s *site) flood(count int) []chain.Registration {
	registrations := make([]chain.Registration, count)
	for i := range registrations {
		registrations[i] = s.Registration(1000+i, 1, 0)
	}
	return registrations
}

// postEach posts one registration a request, from several senders at once.
func (s *site) postEach(registrations []chain.Registration, senders int) []remote.Posted {
	posted := make([]remote.Posted, len(registrations))
	var wg sync.WaitGroup
	for sender := range senders {
		wg.Go(func() {
			for i := sender; i < len(registrations); i += senders {
				var err error
				if posted[i], err = s.client.Register(s.Context(), registrations[i], token); err != nil {
					s.Error(err)
				}
			}
		})
	}
	wg.Wait()
	return posted
}
