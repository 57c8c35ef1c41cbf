package cli

import (
	"encoding/json"
	"fmt"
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
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/replica"
)

func TestALeaveCountsTheKeyThatWouldTakeTheSeat(t *testing.T) {
	var seen []replica.Candidate
	var seated []chain.Validator
	for i := range byte(5) {
		seen = append(seen, replica.Candidate{Key: chain.Key{i}, Stake: 100, Seated: true, Able: i < 4})
		seated = append(seated, chain.Validator{Key: chain.Key{i}, Stake: 100})
	}
	for _, able := range []bool{true, false} {
		waiting := replica.Candidate{Key: chain.Key{9}, Stake: 99, Able: able}
		candidates := asTheAnchorHasThem(append(seen[:5:5], waiting), chain.NewSet(seated, 5), 5)
		for _, stake := range []chain.Stake{0, 98} {
			err := stakeChange{chain.Key{0}, stake, 5}.checkQuorum(candidates, candidates)
			if strings.Contains(fmt.Sprint(err), "only 300 of a stake of 499") == able {
				t.Errorf("a stake of %d, with the waiting key able: %t: got %v", stake, able, err)
			}
		}
	}
}

func TestAFragileSetMayGrowButNotGainAMaster(t *testing.T) {
	for _, test := range []struct {
		stakes  []chain.Stake
		joiner  chain.Stake
		refused bool
	}{
		{[]chain.Stake{100}, 100, false},
		{[]chain.Stake{100, 100}, 100, false},
		{[]chain.Stake{150, 100, 100, 100}, 100, false},
		{[]chain.Stake{150, 100, 100, 100}, 100_000, true},
		{[]chain.Stake{100, 100, 100, 100}, 200, true},
	} {
		var candidates []replica.Candidate
		for i, stake := range test.stakes {
			candidates = append(candidates, replica.Candidate{Key: chain.Key{byte(i)}, Stake: stake})
		}
		if err := (stakeChange{chain.Key{9}, test.joiner, 10}).checkPower(candidates); (err != nil) != test.refused {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}

func TestANodeThatHasYetToLinkLetsNoQuorumGo(t *testing.T) {
	dir, listener := filepath.Join(t.TempDir(), "net"), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	if Main([]string{"testnet", "--dir", dir, "--hosts", "a.example", "--per-host", "7", "--wallets", "2"}) != 0 {
		t.Fatal("could not make the homes")
	}
	serveAnchor(t, listener, dir)
	var seen httpapi.Validators
	var heard []remote.Candidate
	for i := range 7 {
		key := must.Get(home.LoadNode(testnet.NodeHome(dir, i))).Key.Public()
		seen.Candidates = append(seen.Candidates, replica.Candidate{Key: key, Stake: 100, Seated: true})
		seen.Validators = append(seen.Validators, httpapi.Validator{Voter: replica.Voter{Key: key}})
		heard = append(heard, remote.Candidate{Key: key, Stake: 100, Seated: true, Able: i < 5})
	}
	both := http.NewServeMux()
	both.Handle("/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listener.Addr().String()}))
	both.HandleFunc("/v1/validators", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(seen) })
	both.HandleFunc("/v1/candidates", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(heard) })
	server := httptest.NewServer(both)
	defer server.Close()
	leave := registerCommand{Home: testnet.NodeHome(dir, 0)}
	config := fmt.Sprintf("version = 1\npeers.advertise = 'b.example:1'\napi.listen = '%s'\nanchor.url = '%s'", server.Listener.Addr(), server.URL)
	must.Pass(t, os.WriteFile(filepath.Join(leave.Home, home.ConfigFile), []byte(config), 0o600))
	if err := unlessPosted(leave.Run(t.Context())); !strings.Contains(fmt.Sprint(err), "only 400 of a stake of 600") {
		t.Errorf("got %v", err)
	}
}
