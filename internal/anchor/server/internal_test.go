package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/keys"
)

// sameSource is where the tests' requests come from.
var sameSource = intake.ClientOf(httptest.NewRequest(http.MethodGet, "/", nil))

func configOf(c *anchortest.Chain, dir disk.Dir) Config {
	return Config{Genesis: c.Genesis, Key: c.Anchor, Token: "t", Dir: dir, Log: slog.New(slog.DiscardHandler), verifier: keys.Verifier{}, wall: time.Now}
}

// launch runs a member with no listener, and returns the call that stops it and gives its error.
func launch(t *testing.T, cfg Config, stopped func(error)) (_ *server, stop func()) {
	s := must.Get(newServer(cfg))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { stopped(s.work(ctx)) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return s, stop
}

func openServer(t *testing.T, c *anchortest.Chain, v chain.Verifier) *server {
	cfg := configOf(c, disk.NewMemory())
	cfg.Alone, cfg.verifier = true, v
	s, _ := launch(t, cfg, func(err error) { must.Pass(t, err) })
	for v := s.latest.Load(); !v.Stage.Signs(); v = s.latest.Load() {
		<-v.stale
	}
	for r := s.reign.Load(); !r.leads(); r = s.reign.Load() {
		<-r.over.Done() // or the wait below could move the fake clock
	}
	s.awaitFirstTurn(t.Context())
	return s
}

func (s *server) setFaults(faults *remote.Faults) error {
	return s.run(context.Background(), func(s *service.Service, done func(error)) { s.Desk().SetFaults(faults, done) })
}

func (s *server) prove(ctx context.Context, run []chain.Certificate) (remote.Checkpoint, error) {
	answer, err := s.judge(ctx, func() {}, run)
	if err != nil {
		return remote.Checkpoint{}, err
	}
	return answer()
}

func (s *server) send(ctx context.Context, method, path, mediaType string, body []byte) *httptest.ResponseRecorder {
	return sendTo(ctx, s.routes(fromClient), method, path, mediaType, body)
}

func sendTo(ctx context.Context, routes http.Handler, method, path, mediaType string, body []byte) *httptest.ResponseRecorder {
	request := httptest.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer t")
	request.Header.Set("Content-Type", mediaType)
	answer := httptest.NewRecorder()
	routes.ServeHTTP(answer, request)
	return answer
}

func (s *server) postAs(t *testing.T, voucher string, body io.Reader) int {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/proofs", body)
	request.Header.Set("Content-Type", remote.CBORType)
	request.Header.Set(remote.ProverHeader, voucher)
	answer := httptest.NewRecorder()
	s.routes(fromClient).ServeHTTP(answer, request)
	return answer.Code
}

// slowVerifier takes a minute over a quorum's signatures.
type slowVerifier struct{ keys.Verifier }

func (v slowVerifier) Forged(claims []chain.Claim) []int {
	if len(claims) > 1 {
		time.Sleep(time.Minute)
	}
	return v.Verifier.Forged(claims)
}

// These run on a fake clock, so the times are exact.
func TestASlowProofHoldsUpNoEpochAndNoReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, 10*time.Second)
		s, began := openServer(t, c, slowVerifier{}), time.Now()
		if _, err := s.register(t.Context(), []chain.Registration{c.Registration(4, 100, 0)}); err != nil {
			t.Fatal(err)
		}
		log := anchor.NewLog(c.Genesis)
		run := c.Run(log, log.Checkpoint(), 0, 1)
		proved := make(chan int)
		go func() {
			proved <- s.send(t.Context(), http.MethodPost, "/v1/proofs", remote.CBORType, codec.Encode(run)).Code
		}()

		for i, path := range []string{"/v1/log?from=3&wait=1m", "/v1/log?from=4&wait=1m"} {
			s.send(t.Context(), http.MethodGet, path, "", nil)
			if got, want := time.Since(began), time.Duration(i+1)*c.Genesis.Epoch; got != want {
				t.Errorf("epoch %d was read after %s, want %s", i+1, got, want)
			}
		}
		if code := <-proved; code != http.StatusConflict || s.latest.Load().Log().Fork() != 1 {
			t.Errorf("a proof that outlasted the deadline got %d", code)
		}
	})
}

func TestAProofBeingCheckedIsLostToAHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, time.Hour)
		s, log := openServer(t, c, slowVerifier{}), anchor.NewLog(c.Genesis)
		time.AfterFunc(time.Second, func() { _ = s.setFaults(&remote.Faults{HoldProofs: true}) })
		if _, err := s.prove(t.Context(), c.Run(log, log.Checkpoint(), 0, 1)); !errors.Is(err, service.ErrHeld) {
			t.Errorf("got %v, want the proof held", err)
		}
	})
}

func TestBadProofsDoNotHoldUpAValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, time.Hour)
		s, log := openServer(t, c, slowVerifier{}), anchor.NewLog(c.Genesis)
		run := c.Run(log, log.Checkpoint(), 0, 1)
		good := codec.Encode(run)
		run[0].Signatures[0][0]++
		bad := codec.Encode(run)
		post := func(voucher string, body []byte) int { return s.postAs(t, voucher, bytes.NewReader(body)) }
		// Nobody can take validator 0's seat with its name alone.
		outsider, faulty := remote.Vouch(c.ID, statement.Local(c.Key(9)), bad), remote.Vouch(c.ID, statement.Local(c.Key(1)), bad)
		for _, forged := range []string{"junk", c.Key(0).Public().String() + outsider[64:], remote.Vouch(chain.Hash{}, statement.Local(c.Key(0)), bad)} {
			if code := post(forged, bad); code != http.StatusBadRequest {
				t.Fatalf("the voucher %q got %d", forged, code)
			}
		}
		if code := post(faulty, bad); code != http.StatusUnprocessableEntity {
			t.Fatalf("a bad proof got %d", code)
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 5 {
			for _, voucher := range []string{"", outsider, faulty, remote.Vouch(c.ID, statement.Local(c.Key(2)), bad)} {
				flood.Go(func() { post(voucher, bad) })
			}
		}
		synctest.Wait()
		// Each check takes a minute. Only validator 2's first bad proof is ahead.
		began := time.Now()
		if code := post(remote.Vouch(c.ID, statement.Local(c.Key(0)), good), good); code != http.StatusOK || time.Since(began) != 2*time.Minute {
			t.Errorf("a good proof got %d after %s", code, time.Since(began))
		}
	})
}

func TestABrokenUploadDoesNotCostAValidatorItsSeat(t *testing.T) {
	c := anchortest.New(4, 8, time.Hour)
	s, log := openServer(t, c, keys.Verifier{}), anchor.NewLog(c.Genesis)
	good := codec.Encode(c.Run(log, log.Checkpoint(), 0, 1))
	cut := io.MultiReader(bytes.NewReader(good[:100]), iotest.ErrReader(io.ErrUnexpectedEOF))
	for _, body := range []io.Reader{cut, strings.NewReader("another body")} {
		if code := s.postAs(t, remote.Vouch(c.ID, statement.Local(c.Key(0)), good), body); code != http.StatusBadRequest {
			t.Fatalf("got %d", code)
		}
	}
	must.Get(s.public.waiting.Take(sameSource, maxWaitingBytes))
	if code := s.postAs(t, remote.Vouch(c.ID, statement.Local(c.Key(0)), good), bytes.NewReader(good)); code != http.StatusOK {
		t.Errorf("with the public desk full, the validator's next proof got %d", code)
	}
}

func TestSeatsWithSlowUploadsLeaveRoomForAProof(t *testing.T) {
	const seats, each = 70, 1 << 16
	c := anchortest.New(seats+1, seats+1, time.Hour)
	s, log := openServer(t, c, keys.Verifier{}), anchor.NewLog(c.Genesis)
	s.validators.waiting = intake.NewQuota(seats*each, "bytes of proofs")
	var uploads sync.WaitGroup
	defer uploads.Wait()
	for seat := range seats {
		body, slow := io.Pipe()
		defer slow.Close()
		uploads.Go(func() { s.postAs(t, remote.Vouch(c.ID, statement.Local(c.Key(1+seat)), nil), body) })
		must.Get(slow.Write(make([]byte, each)))
		must.Get(slow.Write(nil)) // it returns once the bytes before it are counted
	}
	if used := s.validators.waiting.Used(); used != seats*each {
		t.Fatalf("the seats hold %d bytes", used)
	}
	good := codec.Encode(c.Run(log, log.Checkpoint(), 0, 1))
	if code := s.postAs(t, remote.Vouch(c.ID, statement.Local(c.Key(0)), good), bytes.NewReader(good)); code != http.StatusOK {
		t.Errorf("the proof got %d", code)
	}
}

func TestLimitsOnWaitingWork(t *testing.T) {
	s := openServer(t, anchortest.New(1, 1, time.Hour), keys.Verifier{})
	prove := func() int {
		return s.send(t.Context(), http.MethodPost, "/v1/proofs", remote.JSONType, []byte("[]")).Code
	}
	requests := must.Get(s.requests.Take(sameSource, maxRequests))
	tooMany := prove()
	requests.Release()
	waiting := must.Get(s.public.waiting.Take(sameSource, maxWaitingBytes))
	tooLarge := prove()
	waiting.Release()
	if tooMany != http.StatusTooManyRequests || tooLarge != http.StatusTooManyRequests || prove() != http.StatusUnprocessableEntity {
		t.Errorf("got %d, %d and then %d", tooMany, tooLarge, prove())
	}
	if s.requests.Used() != 0 || s.public.waiting.Used() != 0 {
		t.Error("finished requests still count")
	}
}

func TestWhatAnyoneMayPostIsCheckedOnlyInItsSourcesTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openServer(t, anchortest.New(1, 1, time.Hour), keys.Verifier{})
		for _, path := range []string{"/v1/log", "/v1/requests"} {
			must.Do(s.checks.Enter(t.Context(), intake.Client{Source: "another"}))
			time.AfterFunc(time.Second, s.checks.Leave)
			began := time.Now()
			if got := s.send(t.Context(), http.MethodPost, path, remote.JSONType, []byte("{}")); got.Code != http.StatusBadRequest || time.Since(began) < time.Second {
				t.Fatalf("%s got %d after %s", path, got.Code, time.Since(began))
			}
		}
	})
}

func FuzzRequests(f *testing.F) {
	c := anchortest.New(2, 4, time.Hour)
	log := anchor.NewLog(c.Genesis)
	run := c.Run(log, log.Checkpoint(), 0, 2)
	routes := [][3]string{
		{http.MethodPost, "/v1/proofs", remote.CBORType}, {http.MethodPost, "/v1/proofs"},
		{http.MethodPost, "/v1/registrations"}, {http.MethodPut, "/v1/faults"},
		{http.MethodGet, "/v1/log"}, {http.MethodGet, "/v1/head"},
	}
	f.Add(uint8(0), codec.Encode(run))
	for i, value := range []any{run, []chain.Registration{c.Registration(2, 1, 0)}, remote.Faults{Lag: map[chain.Key]time.Duration{{1}: 1}}} {
		body, _ := json.Marshal(value)
		f.Add(uint8(i+1), body)
	}
	f.Add(uint8(4), []byte("from=0&limit=1&reader="+c.ID.String()))
	f.Add(uint8(5), []byte("challenge="+c.ID.String()))
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		synctest.Test(t, func(t *testing.T) {
			s, route := openServer(t, c, keys.Verifier{}), routes[int(which)%len(routes)]
			before := s.latest.Load()
			query, _ := url.ParseQuery(string(data))
			answer := s.send(t.Context(), route[0], route[1]+"?"+query.Encode(), route[2], data)
			if answer.Code == http.StatusOK {
				return
			}
			var failure api.Failure
			if err := json.Unmarshal(answer.Body.Bytes(), &failure); err != nil || failure.Error == nil || answer.Code/100 != 4 || s.latest.Load() != before {
				t.Fatalf("got %d %s, or the state changed", answer.Code, answer.Body)
			}
		})
	})
}
