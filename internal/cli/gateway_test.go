package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/signedcall"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

// A garbling is what a gateway sends in place of an answer.
type garbling struct {
	status int
	body   string
}

var garblings = []garbling{
	{http.StatusOK, `{}`},
	{http.StatusOK, `null`},
	{http.StatusOK, `{"message": "ok"}`},
	{http.StatusOK, `<h1>Sign in</h1>`},
	{http.StatusNotFound, `{"error": {"code": "not_found", "message": "no such route"}}`},
	{http.StatusBadGateway, `{"error": {"code": "BAD_GATEWAY"}}`},
}

// before returns the URL of a gateway that passes every call on, and garbles the first answer to one whose "METHOD path" starts so.
func (g garbling) before(t *testing.T, target, call string) string {
	var done atomic.Bool
	behind := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(target)))
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.Method+" "+r.URL.Path, call) || done.Swap(true) {
			behind.ServeHTTP(w, r)
			return
		}
		behind.ServeHTTP(httptest.NewRecorder(), r)
		w.WriteHeader(g.status)
		_, _ = io.WriteString(w, g.body)
	}))
	t.Cleanup(gateway.Close)
	return gateway.URL
}

func registerAt(t *testing.T, h *home.Node, anchors, token string) error {
	config := fmt.Sprintf("version = 1\npeers.advertise = 'b.example:1'\nanchor.url = '%s'", anchors)
	must.Pass(t, os.WriteFile(h.Path(home.ConfigFile), []byte(config), 0o600))
	stake := 1 + rand.N[chain.Stake](1<<40) // the same again would be a repeat, which posts nothing
	return unlessPosted((&registerCommand{Home: h.Dir, Stake: stake, Token: token, Unready: true, Fragile: true}).Run(t.Context()))
}

func TestRegisterTakesNoGarbledAnswerForARestore(t *testing.T) {
	slow.Test(t)
	h, token := joiner(t)
	for _, g := range garblings {
		if err := registerAt(t, h, g.before(t, h.Config.Anchor.URL, "GET /v1/registrations/"), token); err != nil {
			t.Errorf("%v gave %v", g, err)
		}
	}
}

func TestARegistrationWhoseAnswerIsLostIsPostedOnceAndFound(t *testing.T) {
	slow.Test(t)
	h, token := joiner(t)
	direct := h.Config.Anchor.URL
	anchor := remote.NewClient(direct, chain.Key{})
	for _, others := range []string{"", "," + direct} {
		for _, g := range garblings {
			before := must.Get(anchor.Status(t.Context())).Registrations.Posted
			err := registerAt(t, h, g.before(t, direct, "POST /v1/registrations")+others, token)
			if posted := must.Get(anchor.Status(t.Context())).Registrations.Posted - before; err != nil || posted != 1 {
				t.Errorf("%v and %q posted %d and gave %v", g, others, posted, err)
			}
		}
	}
}

func TestTheOperatorsCommandsTakeNoGarbledAnswerForTheAnchors(t *testing.T) {
	slow.Test(t)
	h, token := joiner(t)
	direct := h.Config.Anchor.URL
	must.Pass(t, registerAt(t, h, direct, token))
	for _, g := range garblings {
		flags := func(call string) operatorFlags {
			return operatorFlags{Key: h.Key.Public(), operatorAccess: operatorAccess{g.before(t, direct, call), token}}
		}
		if unlessPosted((&admitCommand{flags("POST /v1/tokens"), 1}).Run(t.Context())) == nil {
			t.Errorf("%v passed for a token", g)
		}
		if err := unlessPosted((&removeCommand{operatorFlags: flags("GET /v1/keys")}).Run(t.Context())); err == nil || strings.Contains(err.Error(), "never had stake") {
			t.Errorf("%v about a key gave %v", g, err)
		}
		if _, err := candidatesAt(t.Context(), g.before(t, direct, "GET")); err == nil {
			t.Errorf("%v passed for a node's validators", g)
		}
		removal := flags("POST /v1/removals")
		removal.Key, removal.Anchor = keys.Generate().Public(), removal.Anchor+","+direct
		if err := unlessPosted((&removeCommand{operatorFlags: removal, Unstaked: true, Fragile: true}).Run(t.Context())); err != nil {
			t.Errorf("%v about a removal gave %v", g, err)
		}
	}
}

func TestALeaverWhoseNodeIsDownAsksTheAnchorWhoVotes(t *testing.T) {
	dir, listener := filepath.Join(t.TempDir(), "net"), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	if Main([]string{"testnet", "--dir", dir, "--hosts", "a.example", "--per-host", "7", "--wallets", "2"}) != 0 {
		t.Fatal("could not make the homes")
	}
	token := serveAnchor(t, listener, dir)
	var heard []remote.Candidate
	for i := range 7 {
		heard = append(heard, remote.Candidate{Key: must.Get(home.LoadNode(testnet.NodeHome(dir, i))).Key.Public(), Stake: 100, Seated: true, Able: i > 2})
	}
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listener.Addr().String()}))
	routes.HandleFunc("/v1/candidates", func(w http.ResponseWriter, r *http.Request) {
		call, _ := signedcall.Parse(r.Header.Get("Authorization"))
		_ = json.NewEncoder(w).Encode(signedcall.SecretOf(token).Seal(call, heard, nil))
	})
	anchor, node := httptest.NewServer(routes), httptest.NewServer(http.NotFoundHandler())
	defer anchor.Close()
	defer node.Close()
	leave := registerCommand{Home: testnet.NodeHome(dir, 0), Token: token}
	config := fmt.Sprintf("version = 1\napi.listen = '%s'\nanchor.url = '%s'", node.Listener.Addr(), anchor.URL)
	must.Pass(t, os.WriteFile(filepath.Join(leave.Home, home.ConfigFile), []byte(config), 0o600))
	if err := leave.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "only 400 of a stake of 600") {
		t.Errorf("got %v", err)
	}
}

func TestALeaveThatIsAnchoredMayBeRepeated(t *testing.T) {
	h, token := joiner(t)
	h.Config.Anchor.URL = garbling{http.StatusOK, `{"stake": 0, "next_nonce": 1, "known": true}`}.before(t, h.Config.Anchor.URL, "GET /v1/keys")
	must.Pass(t, home.WriteConfig(h.Dir, &h.Config))
	must.Pass(t, (&registerCommand{Home: h.Dir, Token: token, Fragile: true}).Run(t.Context()))
}

func TestAnAnswerWithChangedDigitsIsRefusedAndAReindentedOneIsNot(t *testing.T) {
	h, _ := joiner(t)
	for rewritten, sound := range map[string]bool{`"stake":7`: false, ` "stake" : 0`: true} {
		behind := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(h.Config.Anchor.URL)))
		behind.ModifyResponse = func(answer *http.Response) error {
			body := strings.Replace(string(must.Get(io.ReadAll(answer.Body))), `"stake":0`, rewritten, 1)
			answer.Body = io.NopCloser(strings.NewReader(body))
			answer.Header.Del("Content-Length")
			return nil
		}
		gateway := httptest.NewServer(behind)
		anchor := remote.NewClient(gateway.URL, chain.Key{})
		if record, err := anchor.Key(t.Context(), keys.Generate().Public()); (err == nil) != sound {
			t.Errorf("%s gave %+v, %v", rewritten, record, err)
		}
		anchor.Close()
		gateway.Close()
	}
}
