// Package httpapi owns a node's HTTP API: its routes, its errors, and the limits
// that keep clients from starving the node's voting. A door takes payments, a prover gives receipts and proofs,
// a reader gives all else of the chain, and a console reports on the node itself.
package httpapi

import (
	"cmp"
	"context"
	_ "embed"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/node/httpapi/ui"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica"
)

//go:embed openapi.yaml
var openAPI []byte

// Replica is what the API asks of a replica.Replica, on its loop.
type Replica interface {
	Status() replica.Status
	Validators() []replica.Voter
	Candidates() []replica.Candidate
	EntriesBehind() uint64
	AnchorLog() *anchor.Log
	FinalHeaders(from chain.Height, limit int) []chain.Header
	Certificate(chain.Height) (read func() (*chain.Certificate, error), ok bool)
}

// Config is what the API is built from.
type Config struct {
	Genesis *chain.Genesis
	// Key is the node's own, and DataDir is where its operator leaves an Acknowledgement.
	Key     chain.Key
	DataDir string
	// Name is the value of api.NodeHeader, if any.
	Name string
	// MemoryLimit is the bytes that the node may use, or 0 if that is not known.
	MemoryLimit uint64
	Store       *store.Store
	Pool        *pool.Pool
	History     *history.History
	Verifier    chain.Verifier
	// Certificate, unless it is nil, describes the one that the API serves.
	Certificate func() intake.Certificate
	// RefusedFiles, unless it is nil, is as in intake.Door.
	RefusedFiles func() error
	// Sentries are the only peers of a hidden node, and empty for any other.
	Sentries []chain.Key
	// Accounts opens the file of opening balances. It may be nil.
	Accounts func() (io.ReadSeekCloser, error)
	// Keeper is nil unless the node keeps an archive.
	Keeper *archive.Keeper
	// Contact may be nil, for a node that has no anchor or peers.
	Contact *Contact
	// AnchorURL is the node's setting, and AnchorGroup asks the anchor for its members. That may be nil.
	AnchorURL   string
	AnchorGroup func(context.Context) (*api.AnchorGroup, error)
	// Now is the time that payments expire by. It may be nil, for the wall clock.
	Now func() chain.Time
	// Wake makes the replica's loop take a step. It must not block.
	Wake func()
	// OnLoop runs f on the replica's loop and waits for it.
	OnLoop func(ctx context.Context, f func(Replica)) error
	// Leased reports whether the loop has run lately, and may wait a moment for that. It is nil if there is no loop.
	Leased func(context.Context) bool
	// Metrics answers /metrics. Observe, which may be nil, is told of every answer.
	Metrics http.Handler
	Observe func(route string, status int, took time.Duration)
	Log     *slog.Logger
	Limits  Limits
}

// A server routes each call to the part that answers it.
type server struct {
	*backend
	door      *door
	prover    *prover
	reader    *reader
	console   *console
	downloads *intake.Quota
}

// A route is one call of the API.
type route struct {
	method, path string
	lane         *lane
	// always is set if it answers while the node is not ready.
	always bool
	handle func(*call) error
}

func (s *server) routes() []route {
	const get, post = http.MethodGet, http.MethodPost
	loaded := s.History != nil
	return []route{
		{post, "/v1/payments", s.payments, false, s.whileOpen(s.inContact(s.door.postPayments))},
		{post, "/v1/orders", s.payments, false, s.whileOpen(s.inContact(s.door.postOrder))},
		{get, "/v1/payments/{id}", s.lookups, false, s.prover.getReceipt},
		{get, "/v1/payments/{id}/proof", s.proofs, false, s.prover.getProof},
		{get, "/v1/payments/{id}/details", s.lookups, false, s.prover.getDetails},
		{post, "/v1/transactions", s.payments, false, s.whileOpen(s.inContact(s.door.postTransactions))},
		{get, "/v1/transactions/{id}", s.lookups, false, s.prover.getReceipt},
		{get, "/v1/transactions/{id}/proof", s.proofs, false, s.prover.getTransactionProof},
		{get, "/v1/rules/proof", s.reports, false, s.prover.getRulesProof},
		{get, "/v1/accounts/{address}", s.lookups, false, s.reader.getAccount},
		{get, "/v1/accounts/{address}/proof", s.balances, false, s.prover.getAccountProof},
		{get, "/v1/accounts/{address}/exit", s.balances, false, s.prover.getExitProof},
		{get, "/v1/accounts/{address}/payments", s.reports, false, s.reader.getAccountPayments},
		{get, "/v1/accounts/{address}/records", s.balances, false, s.prover.getRecords},
		{get, "/v1/accounts/{address}/grants", s.reports, false, s.prover.getGrants},
		{get, "/v1/accounts/{address}/worth", s.reports, loaded, s.prover.getWorth},
		{get, "/v1/accounts/{address}/postings", s.reports, false, s.reader.getPostings},
		{get, "/v1/accounts/{address}/orders", s.reports, false, s.prover.getOrders},
		{get, "/v1/accounts/{address}/orders/{key}", s.reports, false, s.prover.getOrder},
		{get, "/v1/accounts/{address}/nonces/{nonce}", s.reports, false, s.reader.getNonce},
		{get, "/v1/accounts/{address}/unanchored", s.reports, false, s.reader.getUnanchored},
		{post, "/v1/unopened", s.reports, false, s.reader.postUnopened},
		{post, "/v1/watchlists", s.reports, false, s.reader.postWatchlist},
		{post, "/v1/watchlists/{id}", s.reports, false, s.reader.postWatchlist},
		{get, "/v1/watchlists/{id}/payments", s.blocks, false, s.reader.getDeposits},
		{get, "/v1/postings", s.postings, false, s.reader.getFeed},
		{get, "/v1/postings/proof", s.postings, false, s.reader.getFeedProof},
		{get, "/v1/status", s.lookups, true, s.reader.getStatus},
		{get, "/v1/genesis", s.reports, true, s.reader.getGenesis},
		{get, "/v1/blocks/{height}", s.blocks, false, s.reader.getBlock},
		{get, "/v1/blocks/{height}/headers", s.reports, false, s.reader.getBlockHeaders},
		{get, "/v1/batches/{id}", s.blocks, false, s.reader.getBatch},
		{get, "/v1/batches/{id}/headers", s.reports, false, s.reader.getHeaders},
		{get, "/v1/batches/{id}/ids", s.blocks, false, s.reader.getBatchIDs},
		{get, "/v1/batches/{id}/listing", s.blocks, false, s.reader.getListing},
		{get, "/v1/batches/{id}/body", s.reports, false, s.reader.getBody},
		{get, "/v1/outlines/{after}", s.reports, false, s.reader.getOutline},
		{get, "/v1/spans/{end}", s.reports, false, s.reader.getSpan},
		{get, "/v1/events", s.blocks, false, s.reader.getEvents},
		{get, "/v1/overview", s.reports, loaded, s.console.getOverview},
		{get, "/v1/validators", s.reports, loaded, s.console.getValidators},
		{get, "/v1/anchor", s.reports, loaded, s.console.getAnchorGroup},
		{get, "/v1/concerns", s.reports, loaded, s.console.getConcerns},
		{get, "/v1/rules", s.reports, false, s.console.getRules},
		{get, "/v1/handovers", s.lookups, false, s.console.getHandovers},
		{get, "/v1/resets", s.reports, loaded, s.console.getResets},
		{get, "/v1/evidence", s.reports, loaded, s.console.getEvidence},
		{get, "/healthz", s.probes, true, answerOK},
		{get, "/readyz", s.probes, false, s.inContact(s.console.getReadiness)},
		{get, "/metrics", s.scrapes, true, s.getMetrics},
		{get, "/openapi.yaml", s.reports, true, func(c *call) error { return c.send("application/yaml", openAPI) }},
	}
}

// An API serves a node's calls, and gives the node's metrics the same judgement of its health.
type API struct {
	http.Handler
	Overview func(context.Context) (Overview, error)
	Concerns func(context.Context) ([]Concern, error)
	// Recent is what the node's archive takes its new blocks from.
	Recent archive.Source
	// WatchUptimes runs until its context ends.
	WatchUptimes func(context.Context)
}

// New returns the API. When ctx ends, so do its waits and event streams.
func New(ctx context.Context, cfg Config) API {
	s := newServer(ctx, cfg)
	return API{s.handler(), s.console.overview, s.console.scrapedConcerns, recent{s.reader}, s.console.watchUptimes}
}

// Loading returns the API of a node that has not yet opened its store, and so is not ready.
func Loading(genesis *chain.Genesis, metrics http.Handler, contact *Contact) http.Handler {
	return New(context.Background(), Config{Genesis: genesis, Metrics: metrics, Contact: contact, Log: slog.Default()})
}

func newServer(ctx context.Context, cfg Config) *server {
	limits := cfg.Limits.withDefaults(false)
	b := newBackend(ctx, cfg, limits)
	s := &server{
		backend: b, reader: newReader(ctx, b, limits), console: &console{backend: b},
		downloads: intake.NewQuota(limits.DownloadBytes, "bytes of answers being sent"),
	}
	s.prover = &prover{backend: b, evidence: newCache(evidenceBytes)}
	s.door = newDoor(b, s.prover)
	if cfg.History != nil {
		s.vitals.head.Store(time.Now().UnixMilli())
		s.console.dropStaleAcknowledgement()
		go s.console.watchHead()
		go s.room.attend(s.summary, func() bool { return s.isStuck(ctx) }, s.stopping)
	}
	return s
}

func (s *server) handler() *http.ServeMux {
	mux := http.NewServeMux()
	page := mount(ui.Handler())
	for _, route := range append(s.routes(),
		route{http.MethodGet, "/{$}", s.reports, true, page}, route{http.MethodGet, "/ui/{file}", s.reports, true, page},
		// The page can say that a node's rules may be old, which a program would not notice.
		route{http.MethodGet, "/ui/rules", s.reports, s.History != nil, s.console.getRules},
		route{http.MethodGet, "/ui/blocks/{height}", s.reports, false, s.reader.getCountedBlock},
		route{http.MethodGet, "/ui/transactions/{id}", s.reports, false, s.prover.getDeed},
		route{http.MethodGet, "/ui/reserved/{address}", s.reports, false, s.prover.getReserved}) {
		mux.HandleFunc(route.path, func(w http.ResponseWriter, r *http.Request) { s.serve(route, w, r) })
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		s.serve(route{r.Method, "other", s.lookups, true, func(*call) error {
			return api.Refuse(api.CodeNotFound, "there is no call %.80q; /openapi.yaml lists them", r.URL.Path)
		}}, w, r)
	})
	return mux
}

// date keeps an answer's Date from trailing the next batch, since wallets date their payments by it. A node that is loading has no pool.
func (s *server) date(w http.ResponseWriter, now chain.Time) {
	if s.Pool == nil {
		return
	}
	if at := s.Pool.BatchTime(now); at > now {
		w.Header().Set("Date", time.UnixMilli(int64(at)).UTC().Format(http.TimeFormat))
	}
}

func (s *server) serve(route route, w http.ResponseWriter, r *http.Request) {
	started := time.Now()
	c := &call{w: w, r: r, client: intake.ClientOf(r), lane: route.lane, downloads: s.downloads, status: http.StatusOK}
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if c.allowBrowsers(route) {
		return
	}
	s.date(w, chain.TimeOf(started))
	s.fit(s.Contact.onlyFollows.Load())
	err := cmp.Or(route.lane.pace(r.Context(), c.client), s.cover(c), c.readQuery(route.path))
	switch {
	case err != nil:
	case r.Method != route.method && (r.Method != http.MethodHead || route.method != http.MethodGet):
		w.Header().Set("Allow", route.method)
		err = api.Refuse(api.CodeMethodNotAllowed, "%s takes %s, not %.20s", route.path, route.method, r.Method)
	case !route.always && !s.becomesReady(r):
		err = s.notReady()
	default:
		err = route.handle(c)
	}
	if err != nil {
		c.fail(s.explain(intake.Explain(w, r, err), route.path))
	}
	if s.Observe != nil {
		s.Observe(route.path, c.status, time.Since(started))
	}
}

func mount(handler http.Handler) func(*call) error {
	return func(c *call) error {
		handler.ServeHTTP(c.w, c.r)
		return nil
	}
}

// getMetrics gathers before it sends, so that a slow reader holds up no other scrape.
func (s *server) getMetrics(c *call) error {
	gathered := httptest.NewRecorder()
	if err := c.work(func() error { s.Metrics.ServeHTTP(gathered, c.r); return nil }); err != nil {
		return err
	}
	maps.Copy(c.w.Header(), gathered.Header())
	c.status = gathered.Code
	c.w.WriteHeader(c.status)
	_, _ = gathered.Body.WriteTo(c.w) // a client that left needs no telling
	return nil
}

func answerOK(c *call) error { return c.send("text/plain; charset=utf-8", []byte("ok\n")) }
