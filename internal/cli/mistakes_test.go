package cli

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/replica"
)

// joiner makes a test chain on other hosts and a new home for it, and serves its anchor.
func joiner(t *testing.T) (h *home.Node, token string) {
	dir := t.TempDir()
	chainDir, homeDir := filepath.Join(dir, "net"), filepath.Join(dir, "mine")
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	if Main([]string{"testnet", "--dir", chainDir, "--hosts", "a.example", "--wallets", "2"}) != 0 ||
		Main([]string{"init", "--home", homeDir, "--genesis", filepath.Join(chainDir, home.GenesisFile), "--anchor", "http://" + listener.Addr().String()}) != 0 {
		t.Fatal("could not make the homes")
	}
	token = serveAnchor(t, listener, chainDir)
	must.Pass(t, os.RemoveAll(chainDir))
	h = must.Get(home.LoadNode(homeDir))
	must.Pass(t, must.Get(h.OpenAccounts()).Close())
	return h, token
}

func serveAnchor(t *testing.T, listener net.Listener, chainDir string) (token string) {
	expectNoCopies(t)
	a := must.Get(home.LoadAnchor(testnet.AnchorHome(chainDir)))
	go func() {
		_ = server.Serve(t.Context(), listener, server.Config{ // a failure shows in the calls
			Genesis: a.Genesis, Key: a.Key, Token: a.Token,
			Dir: disk.NewMemory(), Alone: true, FirstProtocol: release.Newest(), Log: slog.New(slog.DiscardHandler),
		})
	}()
	return a.Token
}

func TestRegisterRefusesWhatWouldHurtTheChain(t *testing.T) {
	h, token := joiner(t)
	var overview httpapi.Overview
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(overview) }))
	defer node.Close()
	for _, c := range []struct {
		peers      string
		key        chain.Key
		ready      bool
		stake      chain.Stake
		wantRefuse string
	}{
		{"listen = '0.0.0.0:7201'", h.Key.Public(), true, 5, "can't dial"},
		{"listen = '127.0.0.1:7201'", h.Key.Public(), true, 5, "can't dial"},
		{"advertise = 'b.example:1'", chain.Key{1}, true, 5, "another node"},
		{"advertise = 'b.example:1'", h.Key.Public(), false, 5, "not ready"},
		{"advertise = 'b.example:1'", h.Key.Public(), true, 5, ""},
		{"listen = '0.0.0.0:7201'", h.Key.Public(), false, 0, ""},
	} {
		overview.Node, overview.Ready = c.key, c.ready
		config := fmt.Sprintf("version = 1\npeers.%s\napi.listen = '%s'\nanchor.url = '%s'", c.peers, node.Listener.Addr(), h.Config.Anchor.URL)
		must.Pass(t, os.WriteFile(h.Path(home.ConfigFile), []byte(config), 0o600))
		err := unlessPosted((&registerCommand{Home: h.Dir, Stake: c.stake, Token: token}).Run(t.Context()))
		if (err == nil) != (c.wantRefuse == "") || !strings.Contains(fmt.Sprint(err), c.wantRefuse) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestRegisterKeepsAQuorumThatNoOneValidatorCanBreak(t *testing.T) {
	slow.Test(t)
	dir, listener := filepath.Join(t.TempDir(), "net"), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	if Main([]string{"testnet", "--dir", dir, "--hosts", "a.example", "--per-host", "7", "--wallets", "2"}) != 0 {
		t.Fatal("could not make the homes")
	}
	token := serveAnchor(t, listener, dir)
	var set httpapi.Validators
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(set) }))
	defer node.Close()
	config := fmt.Sprintf("version = 1\npeers.advertise = 'b.example:1'\napi.listen = '%s'\nanchor.url = 'http://%s'", node.Listener.Addr(), listener.Addr())
	register := func(i int, c registerCommand, wantRefuse string) {
		t.Helper()
		c.Home, c.Token, c.Unready = testnet.NodeHome(dir, i), token, true
		must.Pass(t, os.WriteFile(filepath.Join(c.Home, home.ConfigFile), []byte(config), 0o600))
		if err := unlessPosted(c.Run(t.Context())); (err == nil) != (wantRefuse == "") || !strings.Contains(fmt.Sprint(err), wantRefuse) {
			t.Fatalf("node %d, stake %d: got %v", i, c.Stake, err)
		}
	}
	register(0, registerCommand{Stake: 1000}, "could stop the chain alone")
	for i := range 7 {
		key := must.Get(home.LoadNode(testnet.NodeHome(dir, i))).Key.Public()
		set.Validators = append(set.Validators, httpapi.Validator{Voter: replica.Voter{Key: key}})
		set.Candidates = append(set.Candidates, replica.Candidate{Key: key, Stake: 100, Seated: true, Able: i < 5})
	}
	register(0, registerCommand{}, "only 400 of a stake of 600 would be voting")
	for _, leaver := range []int{6, 5, 0} {
		register(leaver, registerCommand{}, "")
	}
	register(1, registerCommand{}, "could stop the chain alone")
	register(1, registerCommand{Fragile: true}, "")
}

func TestTestnetRefusesWhatIsNoHost(t *testing.T) {
	for _, host := range []string{"root@a", "a:22", "ssh://a", "[::1]"} {
		if _, err := (&testnetCommand{Hosts: []string{"b", host}}).plan(); err == nil || !strings.Contains(err.Error(), "is not a host's name") {
			t.Errorf("%s: got %v", host, err)
		}
	}
}

func TestRegisterAddsNoStakeToANodeThatCouldNotVote(t *testing.T) {
	h, token := joiner(t)
	for want, status := range map[string]replica.Status{
		"cut off":         {Ready: true, CutOff: true},
		"another chain's": {Ready: true, SignerFault: "it is another chain's"},
	} {
		overview := httpapi.Overview{Node: h.Key.Public(), Status: status}
		overview.Warnings = overview.Warn()
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(overview) }))
		t.Cleanup(node.Close)
		config := fmt.Sprintf("version = 1\npeers.advertise = 'b.example:1'\napi.listen = '%s'\nanchor.url = '%s'", node.Listener.Addr(), h.Config.Anchor.URL)
		must.Pass(t, os.WriteFile(h.Path(home.ConfigFile), []byte(config), 0o600))
		if err := unlessPosted((&registerCommand{Home: h.Dir, Stake: 5, Token: token}).Run(t.Context())); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v", want, err)
		}
	}
}

// A restore can leave a gap in the log, and an old chain's log is too long to read.
func TestRegisterNeedsNoneOfTheAnchorsLog(t *testing.T) {
	h, token := joiner(t)
	calls := http.NewServeMux()
	calls.Handle("/", httputil.NewSingleHostReverseProxy(must.Get(url.Parse(h.Config.Anchor.URL))))
	calls.HandleFunc("/v1/log", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error": {"code": "gone", "message": "a restore left a gap"}}`, http.StatusGone)
	})
	restored := httptest.NewServer(calls)
	defer restored.Close()
	config := fmt.Sprintf("version = 1\npeers.advertise = 'b.example:1'\napi.listen = '%s'\nanchor.url = '%s'", restored.Listener.Addr(), restored.URL)
	must.Pass(t, os.WriteFile(h.Path(home.ConfigFile), []byte(config), 0o600))
	must.Pass(t, unlessPosted((&registerCommand{Home: h.Dir, Stake: 5, Token: token, Unready: true}).Run(t.Context())))
}
