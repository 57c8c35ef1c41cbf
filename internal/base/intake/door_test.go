package intake

import (
	"context"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/base/intake/intaketest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/lab/slow"
)

// A doorway is a server with TLS and keys, which answers each call with its client's source.
type doorway struct {
	*testing.T
	server             *Server
	dir, plain, secure string
	list               apikey.List
	shop, operator     string
	client             *http.Client
	roots              *x509.CertPool
}

func openDoorway(t *testing.T, need Need, proxies ...string) *doorway {
	return openDoorwayOf(t, &Server{Connections: 8}, need, proxies...)
}

func openDoorwayOf(t *testing.T, limits *Server, need Need, proxies ...string) *doorway {
	d := &doorway{T: t, dir: t.TempDir(), list: apikey.List{Version: 1}, client: dial.HTTP()}
	d.shop, d.operator = d.list.Add(apikey.Key{Name: "shop", Share: 5}), d.list.Add(apikey.Key{Name: "ops", Share: 1, Operator: true})
	d.saveKeys()
	certificate, key, roots := intaketest.Certify(d.dir)
	dial.Trust(d.client, roots)
	d.roots = roots
	log, plain := slog.New(slog.DiscardHandler), must.Get(Listen("tcp", "127.0.0.1:0"))
	d.server = &Server{Connections: limits.Connections, Fileless: limits.Fileless, OperatorPaths: []string{"/metrics", "/{$}", "/ui/{file}"}, Log: log, Door: Door{
		Proxies: must.Get(ParseProxies(proxies)),
		Gate:    must.Get(OpenGate(t.Context(), need, d.keysPath(), apikey.Memory{}, log)),
		Secure:  must.Get(ListenTLS(t.Context(), "127.0.0.1:0", certificate, key, log)),
	}}
	d.plain, d.secure = plain.Addr().String(), d.server.Secure.Addr().String()
	served := make(chan error)
	go func() {
		served <- d.server.Serve(t.Context(), plain, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, string(ClientOf(r).Source))
			switch r.URL.Path {
			case "/echo":
				_, _ = io.Copy(w, r.Body)
			case "/hold":
				_ = http.NewResponseController(w).Flush()
				<-r.Context().Done()
			}
		}))
	}()
	t.Cleanup(func() { d.client.CloseIdleConnections(); must.Pass(t, <-served) })
	return d
}

func (d *doorway) keysPath() string { return filepath.Join(d.dir, "keys.toml") }

func (d *doorway) saveKeys() {
	must.Pass(d, wholefile.WriteBytes(d.keysPath(), 0o600, must.Get(tomlfile.Marshal(d.keysPath(), &d.list))))
}

func (d *doorway) get(url string) string {
	response, err := d.client.Get(url)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func (d *doorway) as(secret, path string) string {
	return "https://any:" + secret + "@" + d.secure + path
}

func (d *doorway) comesToSay(url, want string) {
	d.Helper()
	for end := time.Now().Add(time.Minute); !strings.Contains(d.get(url), want); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			d.Fatalf("got %q, and never %q", d.get(url), want)
		}
	}
}

func TestEachNeedLetsInWhomItShould(t *testing.T) {
	t.Parallel()
	const anyone, shop, operator, needsAny, needsOperators = "127.0.0.1", "the key shop", "the key ops", "needs an API key", "needs an operator's"
	for need, want := range map[Need][2][3]string{
		"":           {{anyone, shop, operator}, {anyone, shop, operator}},
		NeedOperator: {{anyone, shop, operator}, {needsOperators, needsOperators, operator}},
		NeedAll:      {{needsAny, shop, operator}, {needsOperators, needsOperators, operator}},
	} {
		d := openDoorway(t, need)
		for kind, paths := range [][]string{{"/v1/status", "/ui"}, {"/metrics", "/%6detrics", "/", "/ui/app.js"}} {
			for _, path := range paths {
				for caller, secret := range []string{"a-proxys-password", d.shop, d.operator} {
					for _, url := range []string{d.as(secret, path), "http://" + secret + "@" + d.plain + path} {
						if got := d.get(url); !strings.Contains(got, want[kind][caller]) {
							t.Errorf("where %q need a key, caller %d of %s got %q", need, caller, path, got)
						}
					}
				}
			}
		}
		if probe, guess := d.get("http://"+d.plain+"/readyz"), d.get(d.as(d.shop+"X", "/v1/status")); probe != anyone || !strings.Contains(guess, "does not know") {
			t.Errorf("where %q need a key, a probe got %q and a wrong key %q", need, probe, guess)
		}
	}
}

func TestKeysAndCertificatesChangeWithNoRestart(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	d := openDoorway(t, NeedAll)
	d.list.Remove("shop")
	added := d.list.Add(apikey.Key{Name: "bank", Share: 1})
	d.saveKeys()
	d.comesToSay(d.as(d.shop, "/v1/status"), "does not know")
	d.comesToSay(d.as(added, "/v1/status"), "the key bank")

	certificate, _, roots := intaketest.Certify(d.dir)
	d.client = dial.HTTP()
	dial.Trust(d.client, roots)
	d.comesToSay(d.as(added, "/v1/status"), "the key bank")

	for _, path := range []string{certificate, d.keysPath()} {
		must.Pass(t, wholefile.WriteBytes(path, 0o600, []byte("half written")))
	}
	time.Sleep(2 * rereadEvery)
	if d.client.CloseIdleConnections(); d.get(d.as(added, "/v1/status")) != "the key bank" {
		t.Error("files that don't parse took the place of good ones")
	}
}

func TestABadFileNeverReplacesAGoodOne(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, spoil := range map[string]func(*doorway){
		"expired":   func(d *doorway) { intaketest.CertifyFrom(time.Now().Add(-3*time.Hour), d.dir) },
		"too early": func(d *doorway) { intaketest.CertifyFrom(time.Now().Add(time.Hour), d.dir) },
		"another host's": func(d *doorway) {
			intaketest.CertifyAs(&x509.Certificate{DNSNames: []string{"other.example"}, NotAfter: time.Now().Add(time.Hour)}, d.dir)
		},
		"cut": func(d *doorway) {
			certificate, key, _ := intaketest.Certify(d.TempDir())
			whole := must.Get(os.ReadFile(certificate))
			must.Pass(d, wholefile.WriteBytes(filepath.Join(d.dir, "certificate.pem"), 0o600, append(whole, whole[:100]...)))
			must.Pass(d, os.Rename(key, filepath.Join(d.dir, "key.pem")))
		},
		"no keys": func(d *doorway) { must.Pass(d, os.Truncate(d.keysPath(), 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := openDoorway(t, NeedAll)
			must.Pass(t, d.server.RefusedFiles())
			spoil(d)
			time.Sleep(3 * rereadEvery)
			if d.server.RefusedFiles() == nil {
				t.Error("the door does not say that it has refused a file")
			}
			if got := d.get(d.as(d.shop, "/v1/status")); got != "the key shop" {
				t.Error(got)
			}
		})
	}
}

func TestARevokedKeyLosesItsOpenStreams(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	d := openDoorway(t, NeedAll)
	ended := make(chan string, 2)
	for _, secret := range []string{d.shop, d.operator} {
		held, err := d.client.Get(d.as(secret, "/hold"))
		must.Pass(t, err)
		defer held.Body.Close()
		go func(stream io.Reader) { _, _ = io.ReadAll(stream); ended <- secret }(held.Body)
	}
	d.list.Remove("shop")
	d.saveKeys()
	select {
	case secret := <-ended:
		if time.Sleep(rereadEvery); secret != d.shop || len(ended) > 0 {
			t.Error("a good key lost its stream")
		}
	case <-time.After(20 * time.Second):
		t.Error("the revoked key kept its stream")
	}
}

func TestMistakesWithTLSAreNamed(t *testing.T) {
	t.Parallel()
	d := openDoorway(t, NeedNone)
	d.comesToSay("http://"+d.secure, "begin its URL with https://")
	d.client = dial.HTTP()
	d.comesToSay("https://"+d.secure, "SSL_CERT_FILE")
	certificate, _, _ := intaketest.Certify(t.TempDir())
	_, otherKey, _ := intaketest.Certify(t.TempDir())
	for key, want := range map[string]string{otherKey: "does not match", "absent.pem": "absent.pem"} {
		if _, err := ListenTLS(t.Context(), "127.0.0.1:0", certificate, key, d.server.Log); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the key %s gave %v", key, err)
		}
	}
}

func TestAKeysConnectionsOutlastAFloodFromItsOwnAddress(t *testing.T) {
	t.Parallel()
	d := openDoorway(t, NeedNone)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 6 {
		held, err := d.client.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, d.as(d.shop, "/hold"), nil)))
		must.Pass(t, err)
		defer held.Body.Close()
	}
	for range 20 {
		silent := must.Get(net.Dial("tcp", d.secure))
		defer silent.Close()
	}
	d.comesToSay("http://"+d.plain+"/v1/status", "limit of 8 connections")
	d.comesToSay(d.as(d.shop, "/v1/status"), "the key shop")
	d.server.open.mu.Lock()
	defer d.server.open.mu.Unlock()
	if kept := d.server.open.shares["the key shop"].used; kept < 6 {
		t.Errorf("the key kept %d connections", kept)
	}
}

func TestByDefaultAPublicAddressNeedsAKeyForTheOperatorsCalls(t *testing.T) {
	t.Parallel()
	usual, open := openDoorway(t, "", "127.0.0.1"), openDoorway(t, NeedNone, "127.0.0.1")
	for _, c := range []struct {
		door               *doorway
		from, secret, path string
		want               int
	}{
		{usual, "198.51.100.7", "", "/metrics", http.StatusUnauthorized},
		{usual, "2001:db8::7", usual.shop, "/", http.StatusUnauthorized},
		{usual, "198.51.100.7", usual.operator, "/metrics", http.StatusOK},
		{usual, "198.51.100.7", "", "/v1/status", http.StatusOK},
		{usual, "10.0.0.7", "", "/metrics", http.StatusOK},
		{open, "198.51.100.7", "", "/metrics", http.StatusOK},
	} {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, c.door.as(c.secret, c.path), nil))
		request.Header.Set("X-Forwarded-For", c.from)
		response, err := c.door.client.Do(request)
		must.Pass(t, err)
		response.Body.Close()
		if response.StatusCode != c.want {
			t.Errorf("%s got %d for %s, want %d", c.from, response.StatusCode, c.path, c.want)
		}
	}
}
