//go:build faults

package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/keys"
)

// The newcomer is an empty follower that keeps an archive.
const newcomer = 1

var nextAnchorKey = keys.Generate()

// twoHistories runs, from one genesis, the true chain and one that a thief of the anchor's first key makes.
type twoHistories struct {
	*cluster
	// gate leads to the true anchor while it is open.
	gate   string
	isOpen atomic.Bool
}

func newTwoHistories(t *testing.T) *twoHistories {
	c := &twoHistories{cluster: newCluster(t, 1, 1)}
	anchor := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.plan.AnchorURL())))
	anchor.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	gate := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.isOpen.Load() {
			anchor.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(gate.Close)
	c.gate, c.homes[newcomer].Config.Archive.Keep = gate.URL, true
	return c
}

// startThief runs an anchor at the newcomer's first URL, and makes a payment final there.
func (c *twoHistories) startThief() (receipt string, stopValidator func()) {
	dir := c.TempDir()
	must.Do(c.plan.WriteAll(dir, home.DefaultConfig()))
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	c.background(func(ctx context.Context) error {
		return server.Serve(ctx, listener, server.Config{
			Genesis: c.plan.Genesis, Key: c.plan.AnchorKey, Token: c.plan.Token, Dir: disk.NewMemory(), Alone: true, Log: slog.New(slog.DiscardHandler),
		})
	})
	validator := must.Get(home.LoadNode(testnet.NodeHome(dir, 0)))
	validator.Config.Log, validator.Config.Anchor.URL = c.homes[0].Config.Log, "http://"+listener.Addr().String()
	c.homes[newcomer].Config.Anchor.URL = validator.Config.Anchor.URL + "," + c.gate
	stopValidator = c.background(func(ctx context.Context) error { return Run(ctx, validator) })
	await(c.cluster, 0, "/v1/status", voting)
	c.pay(0, 0)
	receipt = c.pay(0, 1) // the true chain never has this nonce
	await(c.cluster, 0, receipt, final)
	return receipt, stopValidator
}

// startTrueChain replaces the key, makes a payment final, and stops the validator. It must come before the thief, who
// uses that validator's key too, so that an empty validator would take his blocks from the newcomer for its own.
func (c *twoHistories) startTrueChain() (receipt string) {
	next, listener := nextAnchorKey, must.Get(net.Listen("tcp", c.plan.Anchor.Listen))
	c.background(func(ctx context.Context) error {
		return server.Serve(ctx, listener, server.Config{
			Genesis: c.plan.Genesis, Key: c.plan.AnchorKey, Keys: keyring.New(c.plan.AnchorKey, next), Token: c.plan.Token,
			Dir: disk.NewMemory(), Log: slog.New(slog.DiscardHandler),
		})
	})
	defer c.start(0)()
	await(c.cluster, 0, "/v1/status", voting)
	operator := remote.NewClient(c.plan.AnchorURL(), chain.Key{})
	defer operator.Close()
	change := must.Get(operator.ProposeRules(c.Context(), c.plan.Token, chain.Settings{"anchor_key": next.Public().String()}, 0)).Proposal.ID
	must.Get(operator.ApproveRules(c.Context(), change, c.homes[0].Key))
	await(c.cluster, 0, "/v1/handovers", func(h api.Handovers) bool { return len(h.Handovers) == 1 })
	receipt = c.pay(0, 0)
	await(c.cluster, 0, receipt, final)
	return receipt
}

func (c *twoHistories) setAside() []string {
	return must.Get(filepath.Glob(filepath.Join(c.homes[newcomer].Dir, "*", "retired-*")))
}

func TestAnEmptyNodeAsksEveryMemberBeforeItBelievesOne(t *testing.T) {
	c := newTwoHistories(t)
	receipt := c.startTrueChain()
	_, stopValidator := c.startThief()
	stopValidator()
	c.start(0)
	c.isOpen.Store(true)
	c.homes[newcomer].Config.Anchor.Relay = false
	c.start(newcomer)
	await(c.cluster, newcomer, receipt, final)
}

func TestAMisledNodeStopsAnsweringAtAPeersWordAndRecovers(t *testing.T) {
	c := newTwoHistories(t)
	receipt := c.startTrueChain()
	forged, stopValidator := c.startThief()
	c.start(newcomer)
	await(c.cluster, newcomer, forged, final)
	await(c.cluster, newcomer, "/v1/outlines/0", func(archive.Outline) bool { return true })
	stopValidator()

	c.start(0)
	await(c.cluster, newcomer, "/v1/overview", func(o struct{ Warnings []struct{ Code string } }) bool {
		return slices.Contains(o.Warnings, struct{ Code string }{"key_retired"})
	})
	if status, body := c.call(newcomer, http.MethodGet, forged, nil); status != http.StatusServiceUnavailable {
		t.Errorf("it still answers for the thief's payment: %d %s", status, body)
	}
	if aside := c.setAside(); len(aside) > 0 {
		t.Errorf("a peer's word alone moved %v", aside)
	}

	c.isOpen.Store(true)
	await(c.cluster, newcomer, receipt, final)
	if status, body := c.call(newcomer, http.MethodGet, forged, nil); status == http.StatusOK {
		t.Errorf("it has kept the thief's payment: %s", body)
	}
	if aside := c.setAside(); len(aside) != 2 {
		t.Errorf("of its data and its archive, it has set aside %v", aside)
	}
}

func TestOpenANodeThatReachesOnlyAThiefBelievesARetiredKey(t *testing.T) {
	c := newTwoHistories(t)
	forged, _ := c.startThief()
	c.start(newcomer)
	var wrong error
	await(c.cluster, newcomer, "/v1/status", ready)
	if status, _ := c.call(newcomer, http.MethodGet, forged, nil); status == http.StatusOK {
		wrong = errors.New("the node gives a receipt from the thief's history")
	}
	openbug.Expect(t, wrong)
}

func TestANodeThatIsGivenTheKeyBelievesNoThief(t *testing.T) {
	c := newTwoHistories(t)
	receipt := c.startTrueChain()
	forged, stopValidator := c.startThief()
	c.homes[newcomer].Config.Anchor.Key = new(nextAnchorKey.Public())
	c.start(newcomer)
	await(c.cluster, newcomer, "/v1/overview", func(o struct{ Warnings []struct{ Code string } }) bool {
		return slices.Contains(o.Warnings, struct{ Code string }{"key_retired"})
	})
	for range 30 {
		if status, body := c.call(newcomer, http.MethodGet, forged, nil); status != http.StatusServiceUnavailable {
			t.Fatalf("it answers for the thief's payment: %d %s", status, body)
		}
		time.Sleep(100 * time.Millisecond)
	}
	stopValidator()
	c.start(0)
	c.isOpen.Store(true)
	await(c.cluster, newcomer, receipt, final)
}
