package cli_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

func newPayer(t *testing.T, net *devnettest.Net, wallet int) (s shell, payee string) {
	s = shell{t, t.TempDir(), net.Dir}
	s.says(fmt.Sprint("wallet new --test-wallet ", wallet))
	return s, keys.FormatAddress(keys.Generate().Public())
}

func (s shell) write(name, text string) {
	must.Pass(s.t, os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600))
}

func (s shell) read(name string) string {
	return string(must.Get(os.ReadFile(filepath.Join(s.dir, name))))
}

func (s shell) hasFinal(address string, balance int) {
	s.t.Helper()
	figure := fmt.Sprintf(`"balance": "%d"`, balance)
	devnettest.Eventually(s.t, figure, func() bool {
		out, _, _ := s.run("wallet", "balance", address, "--json")
		return strings.Count(out, figure) == 2
	})
}

// payrollOf returns a payroll with a row for each amount, whose reference is 7.
func payrollOf(header, payee string, amounts ...int) string {
	text := header + "\n"
	for _, amount := range amounts {
		text += fmt.Sprintf("%s,%d,7\n", payee, amount)
	}
	return text
}

const columns = "to,amount,reference"

// longPayroll has rows of 1, with the references from 1 on.
func longPayroll(payee string, rows int) string {
	var text strings.Builder
	text.WriteString(columns + "\n")
	for row := range rows {
		fmt.Fprintf(&text, "%s,1,%d\n", payee, row+1)
	}
	return text.String()
}

// A gateway passes calls to a node, and keeps back the posts that its filter does.
type gateway struct {
	url, node string
	mu        sync.Mutex
	kept      []*http.Request
}

// newGateway's filter returns the part of a post's body that is to pass. If that is not all, the caller gets no answer.
func newGateway(t *testing.T, node string, filter func(r *http.Request, body []byte) []byte) *gateway {
	g, proxy := &gateway{node: node}, httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node)))
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		passed := body
		if r.Method == http.MethodPost {
			g.mu.Lock()
			passed = filter(r, body)
			g.mu.Unlock()
		}
		if len(passed) == len(body) {
			proxy.ServeHTTP(w, r)
			return
		}
		post := func(body []byte) *http.Request {
			post := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, node+r.URL.Path, bytes.NewReader(body)))
			post.Header.Set("Content-Type", r.Header.Get("Content-Type"))
			return post
		}
		if len(passed) > 0 {
			proxy.ServeHTTP(httptest.NewRecorder(), post(passed))
		}
		g.mu.Lock()
		g.kept = append(g.kept, post(body))
		g.mu.Unlock()
		w.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(server.Close)
	g.url = server.URL
	return g
}

// swallowing loses every post.
func swallowing(t *testing.T, node string) *gateway {
	return newGateway(t, node, func(*http.Request, []byte) []byte { return nil })
}

// firstStepOnly loses all but that step of a payroll.
func firstStepOnly(t *testing.T, node string) *gateway {
	return newGateway(t, node, func(_ *http.Request, body []byte) []byte {
		if step, err := tx.Parse(body[4:]); err == nil && step.Step() == 0 {
			return body
		}
		return nil
	})
}

func (g *gateway) hasKept() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.kept) > 0
}

// deliver posts what was kept back, as a slow link would.
func (g *gateway) deliver(t *testing.T) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, post := range g.kept {
		must.Pass(t, must.Get(http.DefaultClient.Do(post)).Body.Close()) //nolint:bodyclose // it is closed here
	}
	g.kept = nil
}

// A sender is a command whose post a gateway has kept back.
type sender struct {
	key  string
	kill func()
}

func (s shell) sending(line string, through *gateway) (sent sender) {
	s.t.Helper()
	cmd := s.command(strings.Fields(line + " --node " + through.url)...)
	notes := bufio.NewScanner(must.Get(cmd.StderrPipe()))
	must.Pass(s.t, cmd.Start())
	sent.kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	for !strings.Contains(line, "--file") && !strings.Contains(line, " cancel ") && sent.key == "" && notes.Scan() {
		_, key, _ := strings.Cut(notes.Text(), "as order ")
		sent.key = strings.Trim(key, `".`)
	}
	devnettest.Eventually(s.t, "the post of "+line, through.hasKept)
	return sent
}

// isLost kills a command whose posts are all on their way.
func (s shell) isLost(net *devnettest.Net, line string) *gateway {
	s.t.Helper()
	lossy := swallowing(s.t, net.URLs[0])
	s.sending(line, lossy).kill()
	return lossy
}

// isHalfPaid kills a payroll whose first step is final, and whose others are on their way.
func (s shell) isHalfPaid(net *devnettest.Net, file, name string) *gateway {
	s.t.Helper()
	lossy := firstStepOnly(s.t, net.URLs[0])
	defer s.sending("wallet pay --file "+file+" --name "+name, lossy).kill()
	s.eventually("wallet show "+name, "some rows have paid")
	return lossy
}
