// Package test holds the TypeScript client to the Go side's answers, and runs it in Chromium against real clusters.
// It needs `npm ci` in the folder above.
package test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// together runs subtests at once, whatever the number of cores, since they mostly wait for blocks.
type together struct{ sync.WaitGroup }

func (g *together) run(t *testing.T, name string, test func(*testing.T)) {
	g.Go(func() { t.Run(name, test) })
}

// esbuild bundles into a new folder.
func esbuild(t *testing.T, args ...string) (dir string) {
	const program = "../node_modules/.bin/esbuild"
	if _, err := os.Stat(program); err != nil {
		t.Skip("needs npm ci in clients/typescript")
	}
	// Go would reuse an old result unless the test itself has looked at the files that changed.
	for _, source := range slices.Concat(must.Get(filepath.Glob("../*/*.ts")), must.Get(filepath.Glob("model/*.ts")), must.Get(filepath.Glob("testdata/*")),
		[]string{"../package-lock.json", "../../../chain/testdata/orders.json", "../../../client/testdata/wallet.json"}) {
		must.Get(os.Stat(source))
	}
	dir = t.TempDir()
	build := exec.CommandContext(t.Context(), program, append(args, "--bundle", "--format=esm", "--outdir="+dir)...)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return dir
}

// bundle builds the example and the tests' own page.
func bundle(t *testing.T) (dir string) {
	dir = esbuild(t, "wallet=../example/wallet.ts", "style=../example/style.css", "page=page.ts")
	must.Pass(t, os.WriteFile(filepath.Join(dir, "index.html"), must.Get(os.ReadFile("../example/index.html")), 0o600))
	must.Pass(t, os.WriteFile(filepath.Join(dir, "page.html"), []byte(`<meta charset="utf-8"><script type="module" src="page.js"></script>`), 0o600))
	return dir
}

// A site serves the bundle on an origin of its own, so that every call to a node crosses origins.
type site struct {
	browser *rod.Browser
	url     string
}

func openSite(t *testing.T) site {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	server := httptest.NewServer(http.FileServer(http.Dir(bundle(t))))
	t.Cleanup(server.Close)
	start := launcher.New().Bin(chromium).Leakless(false).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update")
	browser := rod.New().ControlURL(start.MustLaunch()).NoDefaultDevice().MustConnect()
	t.Cleanup(func() {
		start.Kill()
		start.Cleanup()
	})
	return site{browser, server.URL}
}

// fresh returns the site in a profile of its own, as on another device.
func (s site) fresh() site { return site{s.browser.MustIncognito(), s.url} }

// A tab is a page in the browser. An exception that nothing catches fails the test.
type tab struct {
	*rod.Page
	t *testing.T
}

func (s site) open(t *testing.T, path string) tab {
	page := s.browser.MustPage()
	t.Cleanup(page.MustClose)
	go page.Context(t.Context()).EachEvent(func(e *proto.RuntimeExceptionThrown) {
		t.Errorf("the page threw: %s", e.ExceptionDetails.Exception.Description)
	})()
	return tab{page.MustNavigate(s.url + path).MustWaitLoad(), t}
}

// connect opens a tab with a client of the nodes, a wallet of the given number, and bob to pay.
func (s site) connect(t *testing.T, net *devnettest.Net, wallet int, nodes ...string) tab {
	p := s.open(t, "/page.html")
	p.MustEval(`(file, anchor, nodes, seed, payee) => {
		window.config = {genesis: kestrel.parseGenesis(file), anchor, nodes};
		window.client = new kestrel.Client(config);
		window.signer = kestrel.signerOf(seed);
		window.wallet = new kestrel.Wallet(client, signer);
		window.bob = payee;
	}`, fileOf(net.Genesis), net.Manifest.Anchor.API, nodes, seedOf(wallet), devnettest.Wallet(9).Public().String())
	return p
}

func fileOf(g *chain.Genesis) string { return string(must.Get(genesis.Marshal("genesis.toml", g))) }

func writeFile(t *testing.T, name, content string) (path string) {
	path = filepath.Join(t.TempDir(), name)
	must.Pass(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func seedOf(wallet int) string { return chain.Hash(devnettest.Wallet(wallet).Seed()).String() }

// get awaits an expression, and returns its value or its error as text.
func (p tab) get(expression string) string {
	return p.Timeout(devnettest.Limit).MustEval(`async () => { try { return String(await (` + expression + `)) } catch (e) { return String(e) } }`).Str()
}

func (p tab) want(expression, want string) {
	p.t.Helper()
	if got := p.get(expression); got != want {
		p.t.Fatalf("%s\n got %s\nwant %s", expression, got, want)
	}
}

func (p tab) wantError(expression, name, cause string) {
	p.t.Helper()
	if got := p.get(expression); !strings.HasPrefix(got, name+":") || !strings.Contains(got, cause) {
		p.t.Fatalf("%s\n got %s\nwant %s with %q", expression, got, name, cause)
	}
}

// givesUp holds that a call, which takes `options`, ends only with its signal, and for the given cause. The
// signal is short, so on a busy machine the cause may not have come up yet, and then the call is made again.
func (p tab) givesUp(call, cause string) {
	p.t.Helper()
	devnettest.Eventually(p.t, cause, func() bool {
		got := p.get(`((options) => ` + call + `)({signal: AbortSignal.timeout(1000)})`)
		if !strings.Contains(got, "gave up") {
			p.t.Fatalf("%s\n got %s\nwant it to give up", call, got)
		}
		return regexp.MustCompile(cause).MatchString(got)
	})
}

func (p tab) await(condition string) {
	p.t.Helper()
	seen := false
	defer func() {
		if !seen {
			p.t.Log("the page says: ", p.get(`document.body.innerText`))
		}
	}()
	devnettest.Eventually(p.t, condition, func() bool { return p.get(condition) == "true" })
	seen = true
}
