package client

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

// faults are a node's, and its link's.
type faults struct {
	// A node that lags gets no blocks, and a deaf one passes no transaction on.
	down, frozen, lags, deaf bool
	delay                    time.Duration
	// lossy is the chance that a call is lost, and then that its answer is.
	lossy float64
	// uplink is how many bytes a second reach it, or 0.
	uplink int
	// lie, if set, changes its answers. It runs under the world's lock.
	lie func(*http.Request, *httptest.ResponseRecorder)
}

func (w *world) set(change func(*faults), names ...string) {
	if names == nil {
		names = []string{"a", "b", "c", "archive"}
	}
	w.with(func() {
		for _, name := range names {
			change(&w.nodes[name].faults)
		}
	})
}

// client returns one as a new process would have it.
func (w *world) client(names ...string) *Client {
	if names == nil {
		names = []string{"a", "b", "c"}
	}
	c := must.Get(New(Config{Genesis: w.truth.Genesis, Anchor: undialable, Nodes: names}))
	c.nodes.HTTP.Transport, c.trust.Anchor = &link{world: w}, worldAnchor{w}
	return c
}

// A link is one client's. Its posts share its uplink, which is busy until a time.
type link struct {
	*world
	busyUntil time.Time
}

func (l *link) RoundTrip(r *http.Request) (*http.Response, error) {
	n, body := l.nodes[r.URL.Host], must.Get(io.ReadAll(r.Body))
	var f faults
	var losesCall, losesAnswer bool
	l.with(func() {
		f, l.calls = n.faults, append(l.calls, r.Method+" "+r.URL.Host+r.URL.Path)
		losesCall, losesAnswer = l.dice.Float64() < f.lossy, l.dice.Float64() < f.lossy
		if f.uplink > 0 {
			f.delay += max(time.Until(l.busyUntil), 0) + time.Duration(len(body))*time.Second/time.Duration(f.uplink)
			l.busyUntil = time.Now().Add(f.delay)
		}
	})
	if f.frozen {
		<-r.Context().Done()
	}
	if nodes.Pause(r.Context(), f.delay); f.down || losesCall || r.Context().Err() != nil {
		l.with(func() { l.busyUntil = time.Time{} })
		return nil, errLost
	}
	answer := l.serve(n, r, body)
	if losesAnswer || r.Context().Err() != nil {
		return nil, errLost
	}
	if f.lie != nil {
		l.with(func() { f.lie(r, answer) })
	}
	response := answer.Result()
	response.StatusCode, response.Body = answer.Code, io.NopCloser(answer.Body)
	response.Header.Set("Date", l.clock().UTC().Format(http.TimeFormat))
	return response, nil
}

// serve hands the validators what the node's pool takes, a moment after the post.
func (w *world) serve(n *worldNode, r *http.Request, body []byte) *httptest.ResponseRecorder {
	if posted, isPost := postedIn(r, body); isPost {
		handle := posted.Handle()
		w.with(func() { w.seen = withOne(w.seen, handle) })
		spread := func() {
			w.with(func() {
				if !n.deaf && n.pool.Holds(&handle, posted.ID()) {
					w.waiting = withOne(w.waiting, handle)
				}
			})
		}
		defer spread()
		defer time.AfterFunc(blockTime/5, spread).Stop()
	} else if plain := new(chain.Payment); r.URL.Path == "/v1/payments" && json.Unmarshal(body, plain) == nil {
		w.with(func() {
			if !n.deaf && !slices.Contains(w.waiting, *plain) {
				w.seen, w.waiting = append(w.seen, *plain), append(w.waiting, *plain)
			}
		})
	}
	request, answer := httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), bytes.NewReader(body)), httptest.NewRecorder()
	request.Header = r.Header
	n.api.ServeHTTP(answer, request)
	return answer
}

func withOne(all []chain.Payment, handle chain.Payment) []chain.Payment {
	if slices.ContainsFunc(all, func(p chain.Payment) bool { return p.Attached != nil && p.Attached.ID == handle.Attached.ID }) {
		return all
	}
	return append(all, handle)
}

func postedIn(r *http.Request, body []byte) (*tx.Signed, bool) {
	if r.Method != http.MethodPost || r.URL.Path != "/v1/transactions" {
		return nil, false
	}
	posted := api.Transaction{Bytes: body[4:]}
	if r.Header.Get("Content-Type") != api.TransactionsType {
		must.Do(json.Unmarshal(body, &posted))
	}
	t, err := tx.Parse(posted.Bytes)
	return t, err == nil
}

func isLook(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/records") }

func refuse(answer *httptest.ResponseRecorder, code api.Code, refusal tx.Refusal) {
	answer.Code = http.StatusUnprocessableEntity
	rewrite(answer, func(fields map[string]json.RawMessage) {
		clear(fields)
		fields["error"] = must.Get(json.Marshal(api.Error{Code: code, Refusal: refusal, Message: "so it says"}))
	})
}

func rewrite(answer *httptest.ResponseRecorder, change func(map[string]json.RawMessage)) {
	fields := map[string]json.RawMessage{}
	if json.Unmarshal(answer.Body.Bytes(), &fields) == nil {
		change(fields)
		answer.Body = bytes.NewBuffer(must.Get(json.Marshal(fields)))
	}
}

// repeating returns a lie that gives the first answer to each look for ever, and tells the truth of all else.
func repeating() func(*http.Request, *httptest.ResponseRecorder) {
	first := map[string][]byte{}
	return func(r *http.Request, answer *httptest.ResponseRecorder) {
		if asked := r.URL.Query().Get("orders") + r.URL.Query().Get("dated"); isLook(r) && answer.Code == http.StatusOK {
			if first[asked] == nil {
				first[asked] = answer.Body.Bytes()
			}
			answer.Body = bytes.NewBuffer(first[asked])
		}
	}
}

// anyLie returns one that hides, repeats, mixes and makes up what it can.
func (w *world) anyLie() func(*http.Request, *httptest.ResponseRecorder) {
	stale, parts := repeating(), map[string][]json.RawMessage{}
	return func(r *http.Request, answer *httptest.ResponseRecorder) {
		name := pick(w, "decided", "table", "stamp", "proof", "postings", "transaction")
		rewrite(answer, func(fields map[string]json.RawMessage) {
			for name, part := range fields {
				parts[name] = append(parts[name], part)
			}
		})
		switch w.dice.IntN(6) {
		case 0:
			stale(r, answer)
		case 1:
			rewrite(answer, func(fields map[string]json.RawMessage) { delete(fields, name) })
		case 2, 3:
			rewrite(answer, func(fields map[string]json.RawMessage) {
				if fields["status"] = json.RawMessage(`"final"`); parts[name] != nil {
					fields[name] = pick(w, parts[name]...)
				}
			})
		case 4:
			refuse(answer, pick(w, api.CodeRefused, api.CodeOrderClosed, api.CodeExpired, api.CodeNotSwitchedOn, api.CodeNoProof), pick(w, tx.RefusedFunds, tx.RefusedIDTaken, ""))
		}
	}
}

func pick[T any](w *world, among ...T) T { return among[w.dice.IntN(len(among))] }
