package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"mime"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/keys"
)

// A testNode serves a chain that the test drives. Every answer is checked against the OpenAPI file.
type testNode struct {
	*historytest.Chain
	t      testing.TB
	server *server
	mux    *http.ServeMux
	url    string
	stop   context.CancelFunc
	woken  atomic.Int64
}

type testReplica struct{ *historytest.Chain }

func (r testReplica) AnchorLog() *anchor.Log { return r.Anchor.Log() }

func (r testReplica) Status() replica.Status {
	return replica.Status{Ready: true, Height: r.Head().Height, StakeByFork: map[chain.Fork]chain.Stake{r.Head().Fork: 1}, Waiting: "x", Carry: &replica.CarryStatus{}}
}

func (r testReplica) Validators() []replica.Voter {
	return []replica.Voter{{Key: chain.Key{1}, Stake: 1, Linked: true, LastVote: r.Head().Height}}
}

func (r testReplica) Candidates() []replica.Candidate {
	return []replica.Candidate{{Key: chain.Key{1}, Stake: 1, Seated: true, Able: true}}
}

func (r testReplica) FinalHeaders(from chain.Height, limit int) (headers []chain.Header) {
	for height := max(from, r.Base); height <= r.Final && len(headers) < limit; height++ {
		headers = append(headers, r.Blocks[height].Header)
	}
	return headers
}

func (r testReplica) EntriesBehind() uint64 { return 0 }

func (r testReplica) Certificate(height chain.Height) (func() (*chain.Certificate, error), bool) {
	return func() (*chain.Certificate, error) { return &r.Blocks[height], nil }, int(height) < len(r.Blocks)
}

func newTestNode(t testing.TB, changes ...func(*Config)) *testNode {
	return serveChain(t, historytest.New(40, chain.TimeOf(time.Now())), changes...)
}

func serveChain(t testing.TB, c *historytest.Chain, changes ...func(*Config)) *testNode {
	n := &testNode{Chain: c, t: t}
	cfg := Config{
		Genesis: n.Genesis, Store: n.Store, History: n.History, Verifier: keys.Verifier{}, Log: slog.New(slog.DiscardHandler), Accounts: n.OpenAccounts,
		Pool: pool.New(n.ChainID, n.Store, pool.DefaultLimit(1000), time.Second),
		Wake: func() { n.woken.Add(1) },
		OnLoop: func(_ context.Context, f func(Replica)) error {
			f(testReplica{n.Chain})
			return nil
		},
		Metrics: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "kestrel_up 1\n") }),
	}
	for _, change := range changes {
		change(&cfg)
	}
	ctx, stop := context.WithCancel(context.Background())
	n.server, n.stop = newServer(ctx, cfg), stop
	n.mux = n.server.handler()
	listening := httptest.NewServer(n.mux)
	n.url = listening.URL
	t.Cleanup(func() { stop(); listening.Close() })
	return n
}

// spec is the OpenAPI file, made to refuse any field that it does not name.
var spec = sync.OnceValue(func() *openapi3.T {
	doc := must.Get(openapi3.NewLoader().LoadFromData(openAPI))
	var tighten func(ref *openapi3.SchemaRef)
	tighten = func(ref *openapi3.SchemaRef) {
		if ref == nil {
			return
		}
		if len(ref.Value.Properties) > 0 {
			ref.Value.WithoutAdditionalProperties()
		}
		for _, property := range ref.Value.Properties {
			tighten(property)
		}
		for _, choice := range append(openapi3.SchemaRefs{ref.Value.Items}, ref.Value.OneOf...) {
			tighten(choice)
		}
	}
	for _, schema := range doc.Components.Schemas {
		tighten(schema)
	}
	for _, path := range doc.Paths.Map() {
		for _, operation := range path.Operations() {
			if media := operation.Responses.Status(http.StatusOK).Value.Content.Get(jsonType); media != nil {
				tighten(media.Schema)
			}
		}
	}
	return doc
})

func conforms(t testing.TB, schema *openapi3.SchemaRef, body []byte) {
	t.Helper()
	var value any
	err := json.Unmarshal(body, &value)
	if err == nil {
		err = schema.Value.VisitJSON(value)
	}
	if err != nil {
		t.Errorf("%.300s breaks the OpenAPI file: %.600s", body, err)
	}
}

type answer struct {
	status int
	header http.Header
	body   []byte
}

func (n *testNode) do(method, path string, body []byte, header ...string) answer {
	n.t.Helper()
	request := httptest.NewRequest(method, path, bytes.NewReader(body))
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	recorder := httptest.NewRecorder()
	n.mux.ServeHTTP(recorder, request)
	got := answer{recorder.Code, recorder.Header(), recorder.Body.Bytes()}

	response := spec().Components.Responses["Failure"]
	if got.status == http.StatusOK {
		item := spec().Paths.Value(request.Pattern)
		if item == nil {
			return got // the live page
		}
		response = item.GetOperation(method).Responses.Status(got.status)
	}
	mediaType, _, _ := mime.ParseMediaType(got.header.Get("Content-Type"))
	if media := response.Value.Content.Get(mediaType); media == nil {
		n.t.Errorf("%s %s answered %d as %q, which the OpenAPI file does not list", method, path, got.status, mediaType)
	} else if mediaType == jsonType {
		conforms(n.t, media.Schema, got.body)
	}
	return got
}

func decode[T any](t testing.TB, got answer) (value T) {
	t.Helper()
	if err := json.Unmarshal(got.body, &value); got.status != http.StatusOK || err != nil {
		t.Fatalf("got %d %s: %v", got.status, got.body, err)
	}
	return value
}

func get[T any](n *testNode, path string) T {
	n.t.Helper()
	return decode[T](n.t, n.do(http.MethodGet, path, nil))
}

func (n *testNode) post(payments any) answer {
	n.t.Helper()
	return n.do(http.MethodPost, "/v1/payments", must.Get(json.Marshal(payments)))
}

func (n *testNode) path(p chain.Payment) string { return "/v1/payments/" + p.ID(n.ChainID).String() }

func (n *testNode) wantStatus(p chain.Payment, status chain.Status) {
	n.t.Helper()
	if got := get[chain.Receipt](n, n.path(p)); got.Status != status {
		n.t.Fatalf("got %+v, want %s", got, status)
	}
}

func wantRefusal(t testing.TB, got answer, status int, code api.Code, cause string) {
	t.Helper()
	var failure api.Failure
	if json.Unmarshal(got.body, &failure) != nil || failure.Error == nil || got.status != status ||
		failure.Error.Code != code || !strings.Contains(failure.Error.Message, cause) {
		t.Fatalf("got %d %s, want %d %s about %q", got.status, got.body, status, code, cause)
	}
	if retry := got.header.Get("Retry-After") != ""; retry != (status == 429 || status == 503) {
		t.Errorf("status %d has Retry-After: %v", status, retry)
	}
}

type event struct{ id, name, data string }

// events opens a stream, and returns a function that reads its next event, or none at its end.
func (n *testNode) events(query, lastID string) func() event {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	request := must.Get(http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/v1/events"+query, nil))
	request.Header.Set("Last-Event-ID", lastID)
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // closed by the clean-up
	if err != nil || response.StatusCode != http.StatusOK {
		n.t.Fatal(response, err)
	}
	n.t.Cleanup(func() { cancel(); response.Body.Close() })
	lines := bufio.NewScanner(response.Body)
	schemas := map[string]string{"block": "Block", "final": "Final", "reset": "Reset", "payment": "Receipt"}
	return func() (e event) {
		for lines.Scan() {
			switch field, value, _ := strings.Cut(lines.Text(), ": "); field {
			case "id":
				e.id = value
			case "event":
				e.name = value
			case "data":
				e.data = value
				conforms(n.t, spec().Components.Schemas[schemas[e.name]], []byte(value))
				return e
			}
		}
		return event{}
	}
}

func waitUntil(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}
