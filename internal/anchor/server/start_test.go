package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

// The waits are spelled out, so that a change to the service's own shows here.
const (
	testEpoch    = 10 * time.Second
	startPoll    = 50 * time.Millisecond
	settleTime   = time.Minute
	minorityTime = 15 * time.Second
	entryCredit  = 20 * time.Millisecond
)

// A restart is an anchor that has just started on a fake clock, and the log that its four validators hold.
type restart struct {
	*testing.T
	*anchortest.Chain
	*server
	held    *anchor.Log
	wallOff atomic.Int64
	stopped error
	stop    func()
	mux     http.Handler
	cfg     Config
}

// lived returns a log with two proofs, and copies of its disk from before the second and after it.
func lived(c *anchortest.Chain) (log *anchor.Log, old, whole *disk.Memory) {
	whole, now := disk.NewMemory(), chain.TimeOf(time.Now())
	a := must.Get(authority.Open(c.Genesis, c.Anchor, keys.Verifier{}, whole, now))
	log = a.Log()
	must.Do(a.Direct().Prove(now, c.Run(log, log.Checkpoint(), 0, 1)))
	old = whole.Clone()
	must.Get(a.Direct().Register(now, c.Registration(0, 100, 0)))
	must.Do(a.Direct().Prove(now, c.Run(log, log.Checkpoint(), 1, 1)))
	return log, old, whole
}

func startOn(t *testing.T, c *anchortest.Chain, dir disk.Dir, held *anchor.Log) *restart {
	return startWith(t, c, "t", dir, held)
}

func startWith(t *testing.T, c *anchortest.Chain, token string, dir disk.Dir, held *anchor.Log) *restart {
	r := &restart{T: t, Chain: c, held: held, cfg: configOf(c, dir)}
	r.cfg.Token, r.cfg.wall = token, func() time.Time { return time.Now().Add(time.Duration(r.wallOff.Load())) }
	r.launch()
	return r
}

func (r *restart) launch() {
	r.server, r.stop = launch(r.T, r.cfg, func(err error) { r.stopped = err })
	r.mux = r.routes(fromClient)
	synctest.Wait()
}

func (r *restart) roll() chain.Hash { return r.latest.Load().Roll() }

func (r *restart) isSigning() bool { return r.latest.Load().Stage.Signs() }

// send, register and prove return once the group has done all that follows.
func (r *restart) send(ctx context.Context, method, path, mediaType string, body []byte) *httptest.ResponseRecorder {
	defer synctest.Wait()
	return sendTo(ctx, r.mux, method, path, mediaType, body)
}

func (r *restart) register(registrations []chain.Registration) ([]remote.Reply, error) {
	defer synctest.Wait()
	return r.server.register(r.Context(), registrations)
}

func (r *restart) prove(run []chain.Certificate) (remote.Checkpoint, error) {
	defer synctest.Wait()
	return r.server.prove(r.Context(), run)
}

// pathOf is where validator i reads the log.
func (r *restart) pathOf(i int) string {
	h := remote.Holding{Len: r.held.Len(), Saved: r.held.Len(), Hash: r.held.Hash(), Roll: r.roll()}.SignedBy(r.ID, r.Key(i))
	return h.Path()
}

// show reads the log as validator i, or hands entries back.
func (r *restart) show(i int, entries ...anchor.Entry) int {
	path := r.pathOf(i)
	if entries == nil {
		return r.get(path).Code
	}
	return r.send(r.Context(), http.MethodPost, path, remote.CBORType, codec.Encode(remote.HandBack{Entries: entries, Lineage: r.held.Lineage()})).Code
}

func (r *restart) get(path string) *httptest.ResponseRecorder {
	return r.send(r.Context(), http.MethodGet, path, "", nil)
}

func (r *restart) signsAfter(wait time.Duration, want bool) {
	r.Helper()
	time.Sleep(wait)
	synctest.Wait()
	probe := r.get("/readyz")
	if probe.Code != http.StatusOK {
		r.Fatalf("a balancer would keep the validators out: %s", probe.Body)
	}
	if waits := strings.Contains(probe.Body.String(), `"waiting"`); waits == want || r.isSigning() != want {
		r.Fatalf("it says %s, though signing should be %v", probe.Body, want)
	}
}

func TestAnAnchorThatLostEntriesGetsThemBackBeforeItSigns(t *testing.T) {
	for name, spoil := range map[string]func(old *disk.Memory) *disk.Memory{
		"an old backup": func(old *disk.Memory) *disk.Memory { return old },
		"no data":       func(*disk.Memory) *disk.Memory { return disk.NewMemory() },
		"cut to 20 bytes": func(old *disk.Memory) *disk.Memory {
			must.Do(must.Get(old.Open(reclog.FileName("anchor", 1))).Truncate(20))
			return old
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := anchortest.New(4, 8, testEpoch)
				held, old, _ := lived(c)
				dir := spoil(old)
				r := startOn(t, c, dir, held)
				length := r.latest.Load().Log().Len()
				r.signsAfter(time.Minute, false)
				if head := r.get("/v1/head?challenge=" + c.ID.String()); head.Code != http.StatusServiceUnavailable || r.latest.Load().Log().Len() != length {
					t.Fatalf("it signed: %s", head.Body)
				}
				r.post(1, remote.HandBack{})
				r.post(2, remote.HandBack{})
				if ahead, back := r.show(0), r.show(0, held.Entries(length, remote.MaxPage)...); ahead != http.StatusConflict || back != http.StatusOK {
					t.Fatalf("got %d and %d", ahead, back)
				}
				for i := range 4 {
					r.show(i)
				}
				r.signsAfter(0, true)
				saved := must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, dir.Clone()))
				if _, err := held.Extend(keys.Verifier{}, saved.Log().Entries(0, remote.MaxPage)); err != nil || held.Hash() != saved.Log().Hash() || held.Epoch().Number != 1 {
					t.Errorf("the saved log does not go on from the validators': %v", err)
				}
				if err := must.Get(r.register([]chain.Registration{c.Registration(0, 100, 0)}))[0].Error; err == nil || err.Code != api.CodeWrongNonce {
					t.Errorf("replaying a registration that was handed back gave %v", err)
				}
			})
		})
	}
}

func TestTheRollCallWaitsForAQuorum(t *testing.T) {
	slow.Test(t)
	for present, wait := range map[int]time.Duration{3: 3 * time.Second, 2: time.Hour, 1: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			c := anchortest.New(4, 8, testEpoch)
			held, _, whole := lived(c)
			r := startOn(t, c, whole, held)
			for i := range 4 {
				if i < present {
					r.show(i)
				}
				r.show(10 + i) // an outsider
				r.get(fmt.Sprintf("/v1/log?from=%d&after=%s&reader=%s", held.Len(), held.Hash(), c.Key(i).Public()))
			}
			r.signsAfter(wait-startPoll, false)
			r.signsAfter(startPoll, present > 2)
		})
	}
}

func TestASecondHistoryStopsTheAnchor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, testEpoch)
		held, _, _ := lived(c)
		time.Sleep(time.Second)
		_, _, other := lived(c)
		r := startOn(t, c, other, held)
		last := held.Entries(held.Len()-1, 1)[0]
		time.Sleep(authority.RollCallTime)
		forged := last
		forged.Time++
		if read, lie := r.show(0), r.show(0, forged); read != http.StatusConflict || lie != http.StatusBadRequest {
			t.Fatalf("got %d and %d", read, lie)
		}
		for _, i := range []int{0, 0, 10, 11} {
			if code := r.show(i, last); code != http.StatusConflict || r.stopped != nil {
				t.Fatalf("a quarter of the stake got %d, and stopped the anchor with %v", code, r.stopped)
			}
		}
		if r.show(1, last); !errors.Is(r.stopped, authority.ErrSecondHistory) {
			t.Errorf("half the stake stopped it with %v", r.stopped)
		}
	})
}

func TestACopyFromBeforeTheFirstProofSignsNothingAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dir := anchortest.New(4, 8, testEpoch), disk.NewMemory()
		unused := dir.Clone()
		a := must.Get(authority.Open(c.Genesis, c.Anchor, keys.Verifier{}, dir, chain.TimeOf(time.Now())))
		startOn(t, c, unused, a.Log()).signsAfter(time.Minute, false)
		startOn(t, c, dir.Clone(), a.Log()).signsAfter(time.Minute, false)
	})
}

// begun starts the anchor of a new chain.
func begun(t *testing.T, c *anchortest.Chain) *restart {
	r := startOn(t, c, disk.NewMemory(), anchor.NewLog(c.Genesis))
	for i := range 4 {
		r.show(i)
	}
	return r
}

func TestTheChainBeginsAtItsGenesisTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, testEpoch)
		c.Genesis.Time = chain.TimeOf(time.Now().Add(2 * time.Minute))
		c.ID = c.Genesis.ChainID()
		r := begun(t, c)
		r.signsAfter(2*time.Minute-startPoll, false)
		if answer := r.get("/readyz").Body.String(); !strings.Contains(answer, "genesis time") {
			t.Errorf("got %s", answer)
		}
		r.signsAfter(startPoll, true)
	})
}

func TestEpochsKeepTheirLengthWhenTheClockIsSet(t *testing.T) {
	for _, wrongFor := range []time.Duration{2 * time.Second, 2 * settleTime} {
		synctest.Test(t, func(t *testing.T) {
			r, began := begun(t, anchortest.New(4, 8, testEpoch)), time.Now()
			time.AfterFunc(testEpoch-time.Second, func() { r.wallOff.Store(int64(time.Hour)) })
			time.AfterFunc(testEpoch-time.Second+wrongFor, func() { r.wallOff.Store(0) })
			followed := false
			for epoch := 1; epoch < 25; epoch++ {
				r.get(fmt.Sprintf("/v1/log?from=%d&wait=1m", epoch+1)) // the token has an entry too
				if got := time.Since(began); got != time.Duration(epoch)*testEpoch {
					t.Fatalf("epoch %d began after %s", epoch, got)
				}
				followed = followed || r.latest.Load().Log().Entries(uint64(epoch+1), 1)[0].Time != chain.TimeOf(time.Now())
			}
			if followed != (wrongFor > settleTime) || r.latest.Load().ClockLead() != 0 {
				t.Errorf("wrong for %s: followed is %v, and it ends %s off", wrongFor, followed, r.latest.Load().ClockLead())
			}
		})
	}
}

func TestAJoinersTokenOnlyRegisters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begun(t, anchortest.New(4, 8, testEpoch))
		as := func(method, path string, body any) int {
			return r.callAs(r.tokenFor(remote.Grant{Key: r.Key(4).Public(), MaxStake: 1}), method, path, body)
		}
		if hold, join := as("PUT", "/v1/faults", remote.Faults{HoldProofs: true}), as("POST", "/v1/registrations", r.Registration(4, 1, 0)); hold != 401 || join != 200 {
			t.Errorf("holding proofs got %d, and registering %d", hold, join)
		}
		for _, address := range []string{"0.0.0.0:7201", "[::]:7201"} {
			wild := chain.Registration{Stake: 1, Address: address, Nonce: 1}
			if wild.Sign(r.ID, r.Key(4)); as("POST", "/v1/registrations", wild) != http.StatusUnprocessableEntity {
				t.Errorf("%s was taken", address)
			}
		}
		for _, line := range []string{"kestrel_anchor_ready 1", "kestrel_anchor_unanchored_registrations 1", `code="unauthorized",route="PUT /v1/faults"} 1`} {
			if !strings.Contains(r.get("/metrics").Body.String(), line) || r.get("/healthz").Code != http.StatusOK {
				t.Errorf("the metrics lack %s", line)
			}
		}
	})
}
