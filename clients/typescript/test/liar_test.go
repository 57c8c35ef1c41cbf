package test

import (
	"cmp"
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
)

// A lie answers in a node's place. truth gives the real node's answer to a path, and sets its headers.
type lie func(w http.ResponseWriter, r *http.Request, truth func(path string) string)

// A liar stands before a real node. It passes no payment on.
type liar struct {
	url   string
	calls atomic.Int32
}

func newLiar(t *testing.T, node string, tell lie) *liar {
	l := new(liar)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		l.calls.Add(1)
		truth := func(path string) string {
			header, body := fetch(r.Context(), node+path)
			header.Del("Content-Length")
			maps.Copy(w.Header(), header)
			return body
		}
		truth("/v1/status")
		tell(w, r, truth)
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	l.url = server.URL
	return l
}

// fetch returns nothing if the call fails, which only makes a lie cruder.
func fetch(ctx context.Context, url string) (http.Header, string) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.Header, string(body)
}

func say(w http.ResponseWriter, text string) { _, _ = io.WriteString(w, text) }

// showing says that every payment has the status, and gives one proof for everything.
func showing(status, proof string) lie {
	return func(w http.ResponseWriter, r *http.Request, truth func(string) string) {
		switch path := r.URL.Path; {
		case strings.HasSuffix(path, "/proof"):
			say(w, proof)
		case strings.HasPrefix(path, "/v1/payments"), path == "/v1/transactions":
			say(w, `{"id":"`+strings.Repeat("0", 64)+`","status":"`+status+`","proof":`+cmp.Or(proof, "null")+`}`)
		default:
			say(w, truth(r.URL.RequestURI()))
		}
	}
}

var figures = regexp.MustCompile(`("balance":"|"nonce":)[1-9]`)

func inflating(w http.ResponseWriter, r *http.Request, truth func(string) string) {
	say(w, figures.ReplaceAllString(truth(r.URL.RequestURI()), "${1}77"))
}

var refusing = refusingAs("bad_signature")

func refusingAs(code string) lie {
	return func(w http.ResponseWriter, r *http.Request, truth func(string) string) {
		if r.Method == http.MethodGet {
			say(w, truth(r.URL.RequestURI()))
			return
		}
		w.WriteHeader(http.StatusBadRequest)
		say(w, `{"error":{"code":"`+code+`","message":"no"}}`)
	}
}

// callingExpired gives no proof of that, not even the account's, which has the anchored time.
func callingExpired(w http.ResponseWriter, r *http.Request, truth func(string) string) {
	if r.Method == http.MethodGet && !strings.HasSuffix(r.URL.Path, "/proof") {
		say(w, truth(r.URL.RequestURI()))
		return
	}
	w.WriteHeader(http.StatusUnprocessableEntity)
	say(w, `{"error":{"code":"expired","message":"no"}}`)
}

func hanging(_ http.ResponseWriter, r *http.Request, _ func(string) string) { <-r.Context().Done() }

func hangingUp(http.ResponseWriter, *http.Request, func(string) string) { panic(http.ErrAbortHandler) }

func flooding(w http.ResponseWriter, _ *http.Request, _ func(string) string) {
	say(w, strings.Repeat(" ", 9<<20)+"{}")
}

func redirecting(to string) lie {
	return func(w http.ResponseWriter, r *http.Request, _ func(string) string) {
		http.Redirect(w, r, to+r.URL.Path, http.StatusTemporaryRedirect)
	}
}
