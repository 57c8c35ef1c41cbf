package cli

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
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
	a := must.Get(home.LoadAnchor(testnet.AnchorHome(chainDir)))
	go func() {
		_ = server.Serve(t.Context(), listener, server.Config{ // a failure shows in the calls
			Genesis: a.Genesis, Key: a.Key, Token: a.Token, RegistrationToken: a.RegistrationToken,
			Dir: disk.NewMemory(), Alone: true, Log: slog.New(slog.DiscardHandler),
		})
	}()
	must.Pass(t, os.RemoveAll(chainDir))
	h = must.Get(home.LoadNode(homeDir))
	must.Pass(t, must.Get(h.OpenAccounts()).Close())
	return h, a.RegistrationToken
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
		stake      number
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
		err := (&registerCommand{Home: h.Dir, Stake: c.stake, Token: token}).Run(t.Context())
		if (err == nil) != (c.wantRefuse == "") || !strings.Contains(fmt.Sprint(err), c.wantRefuse) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestTestnetRefusesWhatIsNoHost(t *testing.T) {
	for _, host := range []string{"root@a", "a:22", "ssh://a", "[::1]"} {
		if _, err := (&testnetCommand{Hosts: []string{"b", host}}).plan(); err == nil || !strings.Contains(err.Error(), "is not a host's name") {
			t.Errorf("%s: got %v", host, err)
		}
	}
}
