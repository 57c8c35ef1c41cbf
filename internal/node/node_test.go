package node

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

// A cluster runs real nodes and the anchor in this process, on real sockets and files.
type cluster struct {
	*testing.T
	plan  *testnet.Plan
	homes []*home.Node
	// laterKeys, if set, are those of the anchors that are started empty.
	laterKeys *keyring.Ring
	// protocol, if set, is the one that startAnchor founds the chain on.
	protocol release.Protocol
}

func newCluster(t *testing.T, validators, followers int) *cluster {
	return newClusterOf(t, validators, followers, time.Minute)
}

func newClusterOf(t *testing.T, validators, followers int, epoch time.Duration, changes ...func(*testnet.Rules)) *cluster {
	if testing.Short() {
		t.Skip("runs a cluster")
	}
	anchor, places, err := testnet.OnFreePorts(validators + followers)
	must.Do(err)
	rules := testnet.Rules{
		Wallets: 10, Family: keys.DevnetFamily, Epoch: epoch, BlockInterval: 50 * time.Millisecond,
		MaxBatch: 100, MaxValidators: 4, Stakes: testnet.Stakes(validators, false),
	}
	for _, change := range changes {
		change(&rules)
	}
	c := &cluster{T: t, plan: must.Get(testnet.NewPlan(rules, anchor, places))}
	dir, config := t.TempDir(), home.DefaultConfig()
	config.Log.Level = "error"
	must.Do(c.plan.WriteAll(dir, config))
	for i := range places {
		c.homes = append(c.homes, must.Get(home.LoadNode(testnet.NodeHome(dir, i))))
	}
	return c
}

// background runs a process until the result is called or the test ends, and expects it to stop cleanly.
func (c *cluster) background(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx); err != nil {
			c.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	c.Cleanup(stop)
	return stop
}

func (c *cluster) startAnchor() {
	listener := must.Get(net.Listen("tcp", c.plan.Anchor.Listen))
	c.background(func(ctx context.Context) error {
		return server.Serve(ctx, listener, server.Config{
			Genesis: c.plan.Genesis, Key: c.plan.AnchorKey, Token: c.plan.Token, Dir: disk.NewMemory(), Alone: true, Log: slog.New(slog.DiscardHandler),
			FirstProtocol: c.protocol,
		})
	})
}

func (c *cluster) start(i int) (stop func()) {
	return c.background(func(ctx context.Context) error { return Run(ctx, c.homes[i]) })
}

// call returns 0 if the node is not listening.
func (c *cluster) call(i int, method, path string, body []byte) (int, []byte) {
	request := must.Get(http.NewRequest(method, "http://"+c.homes[i].Config.API.Listen+path, bytes.NewReader(body)))
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	return response.StatusCode, must.Get(io.ReadAll(response.Body))
}

func await[T any](c *cluster, i int, path string, holds func(T) bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		var answer T
		status, body := c.call(i, http.MethodGet, path, nil)
		if status == http.StatusOK && json.Unmarshal(body, &answer) == nil && holds(answer) {
			return
		}
		if time.Now().After(deadline) || c.Failed() {
			c.Fatalf("node %d: %s still answers %d %s", i, path, status, body)
		}
	}
}

func ready(s api.Status) bool    { return s.Ready }
func voting(s api.Status) bool   { return s.Ready && s.Voting }
func unready(s api.Status) bool  { return !s.Ready && !s.Voting && s.Height == 0 }
func final(r chain.Receipt) bool { return r.Status == chain.StatusFinal }

// pay returns the path of the payment's receipt.
func (c *cluster) pay(i int, nonce uint64) string {
	p := chain.Payment{To: c.plan.Genesis.FeeAccount, Amount: 5, Nonce: nonce, Expires: uint64(time.Now().Unix() + 600)}
	id := p.Sign(c.plan.Genesis.ChainID(), keys.TestWallet(keys.DevnetFamily, 0))
	if status, body := c.call(i, http.MethodPost, "/v1/payments", p.AppendJSON(nil)); status/100 != 2 {
		c.Fatalf("payment refused: %d %s", status, body)
	}
	return "/v1/payments/" + id.String()
}

func names(dir string) (all []string) {
	for _, entry := range must.Get(os.ReadDir(dir)) {
		all = append(all, entry.Name())
	}
	return all
}

func TestClusterPaysAndSurvivesARestart(t *testing.T) {
	const follower = 4
	c := newCluster(t, 4, 1)
	before := names(c.homes[0].Dir)
	stop := c.start(0)
	for i := 1; i <= follower; i++ {
		c.start(i)
	}
	await(c, 0, "/v1/status", unready)
	c.startAnchor() // late, so every node has to retry
	await(c, follower, "/v1/status", ready)
	first := c.pay(follower, 0)
	await(c, 0, first, final)

	stop()
	await(c, 1, "/v1/status", voting)
	second := c.pay(1, 1)
	await(c, follower, second, final)
	c.start(0)
	await(c, 0, "/v1/status", voting)
	await(c, 0, first, final)
	await(c, 0, second, final)

	if after := slices.DeleteFunc(names(c.homes[0].Dir), func(n string) bool { return n == home.DataDir }); !slices.Equal(before, after) {
		t.Errorf("the home held %v and now holds %v", before, after)
	}
	_, metrics := c.call(1, http.MethodGet, "/metrics", nil)
	for _, line := range []string{`kestrel_voting 1`, `kestrel_payments_total 2`, `kestrel_role\{role="member"\} 1`, `kestrel_peer_sent_bytes_total [1-9]`,
		`kestrel_linked_stake\{fork="0"\} [34]00`, `kestrel_api_request_seconds_count\{.*payments`, `process_resident_memory_bytes [1-9]`} {
		if !regexp.MustCompile(`(?m)^` + line).Match(metrics) {
			t.Errorf("no metric %s", line)
		}
	}
	for began, i := time.Now(), 0; !strings.Contains(string(metrics), "\nkestrel_peer_guests 1"); i++ {
		if time.Since(began) > time.Minute {
			t.Fatal("no validator counts the follower as its guest")
		}
		_, metrics = c.call(i%follower, http.MethodGet, "/metrics", nil)
	}
}

func TestANodeLeftAloneRefusesPaymentsAndKeepsThoseItTook(t *testing.T) {
	c := newCluster(t, 4, 0)
	c.startAnchor()
	stops := []func(){c.start(0), c.start(1), c.start(2), c.start(3)}
	await(c, 0, "/v1/status", voting)
	stops[1]()
	stops[2]()
	held := c.pay(0, 0)
	stops[3]()
	if status, body := c.call(0, http.MethodGet, held+"?wait=final&timeout=1m", nil); !bytes.Contains(body, []byte(api.CodeCutOff)) {
		t.Errorf("a wait got %d %s", status, body)
	}
	if _, metrics := c.call(0, http.MethodGet, "/metrics", nil); !bytes.Contains(metrics, []byte("\nkestrel_cut_off 1")) {
		t.Error("the metrics don't show it")
	}
	c.start(1)
	c.start(2)
	await(c, 0, "/v1/status", func(s api.Status) bool { return s.Ready && !s.CutOff })
	await(c, 0, held, final)
}

func TestStatusAnswersWhileTheStoreLoads(t *testing.T) {
	c := newCluster(t, 1, 0)
	h := c.homes[0]
	accounts := must.Get(os.ReadFile(h.Path(h.Config.Storage.Accounts)))
	h.Config.Storage.Accounts = filepath.Join(t.TempDir(), "slow")
	must.Do(syscall.Mkfifo(h.Config.Storage.Accounts, 0o600))
	c.startAnchor()
	c.start(0)
	slow := must.Get(os.OpenFile(h.Config.Storage.Accounts, os.O_WRONLY, 0))
	await(c, 0, "/v1/status", unready)
	if status, _ := c.call(0, http.MethodGet, "/v1/blocks/1", nil); status != http.StatusServiceUnavailable {
		t.Errorf("a block request got %d", status)
	}
	must.Get(slow.Write(accounts))
	slow.Close()
	await(c, 0, "/v1/status", voting)
}

func TestStartUpErrorsNameTheirCause(t *testing.T) {
	c := newCluster(t, 1, 0)
	h := c.homes[0]
	expect := func(want string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := Run(ctx, h); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	lock := must.Get(h.Lock())
	expect("another process is running")
	lock.Close()

	taken := must.Get(net.Listen("tcp", h.Config.API.Listen))
	expect("api.listen in " + h.Path(home.ConfigFile))
	taken.Close()

	h.Config.Storage.Accounts = "elsewhere.csv"
	expect("elsewhere.csv: no such file")
	must.Do(os.WriteFile(h.Path("elsewhere.csv"), []byte(chain.Key{1}.String()+",5\n"), 0o600))
	expect("genesis")
}
