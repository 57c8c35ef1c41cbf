// Package server owns one member of the anchor as a process: its HTTP API, its clock, and the way to its leader.
// It decides nothing that package service could.
package server

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"io"
	stdlog "log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/group/live"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/anchor/signedcall"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/keys"
)

const (
	// maxRequests leaves room for a read, a head, a line and a proof from each member of the largest set.
	maxRequests = 4 * chain.MaxSetSize
	// maxConnections leaves as many again idle.
	maxConnections = 2 * maxRequests
	statusPath     = "/v1/status"
)

type server struct {
	*shared
	group     *live.Runner
	reign     atomic.Pointer[reign]
	forwarder *http.Transport
	log       *slog.Logger
	// quiet drops what the standard library would log of a forwarded call that was cut off.
	quiet *stdlog.Logger

	genesis    *chain.Genesis
	chainID    chain.Hash
	key        chain.Signer
	token      string
	metrics    *metrics
	requests   *intake.Quota
	answers    *intake.Quota
	shelfTurns *intake.Turns
	// checks has sources take turns at the pages and requests that anyone may post, one at a time.
	checks  *intake.Turns
	uploads *uploads
	claims  authority.Claims
	// damage is a string that says what the last check of the files found.
	damage atomic.Value
	// machine is the last report of watchMachine.
	machine atomic.Pointer[inspection]
	cfg     *Config
	// builds is what the service's Builds last gave.
	builds atomic.Value

	validators, public *proofDesk
	seats              seats
	distances          distances
}

// Config is what an anchor is built from.
type Config struct {
	Genesis *chain.Genesis
	// Key is that of genesis. Keys holds it and any later ones, and is nil for an anchor that gets none.
	Key  chain.Signer
	Keys *keyring.Ring
	// Token is the operator's, and allows every call.
	Token string
	Door  intake.Door
	// Dir holds the published log.
	Dir disk.Dir
	// Mend, unless it is nil, puts back the open files of both logs that have been deleted.
	Mend func() error
	// Room and KeysFault may be nil too. One measures the disk of Dir, and one says what is wrong with the files behind Keys.
	Room      func() (disk.Room, error)
	KeysFault func() error
	// Memory has folders that no restored home takes back, the least likely to be an old copy first.
	// QuickMemory is the one among them that needs no disk, or nil.
	Memory      []disk.Dir
	QuickMemory disk.Dir
	// Group is this member's place in the group, but for its Chain and Log. With no Name the anchor is alone.
	// With no Dir, Raft's log is kept in memory, which only an anchor that stays alone can afford.
	Group group.Config
	// FirstProtocol, Alone and ListenFor are as in service.Config.
	FirstProtocol release.Protocol
	Alone         bool
	ListenFor     time.Duration
	// AloneFlag says that the process was given --alone, whether or not that counts.
	AloneFlag bool
	// Period is for tests. The zero value is anchor.DefaultPeriod.
	Period anchor.Period
	Log    *slog.Logger
	// Loaded, unless it is nil, is called once Dir has proved to be this chain's.
	Loaded func() error
	// Resigns has a leader pass the lead on when ctx ends. Without it, that stands for a crash.
	Resigns bool

	verifier chain.Verifier
	wall     func() time.Time
}

// Serve runs the anchor on listener. It returns nil when ctx ends, and an error
// if the log can't be loaded or saved, or turns out to be a second history.
func Serve(ctx context.Context, listener net.Listener, cfg Config) error {
	defer listener.Close()
	cfg.verifier, cfg.wall = keys.Verifier{}, time.Now
	s, err := newServer(cfg)
	if err != nil {
		return err
	}
	s.group.DialFrom(listener.Addr())
	cfg.Log.Info("anchor is serving", "address", listener.Addr().String(), "entries", s.latest.Load().Log().Len())
	serve := func(listener net.Listener, door intake.Door, from origin) func(context.Context) error {
		web := &intake.Server{
			Door: door, Connections: maxConnections, Relayed: from == fromMember, OperatorPaths: []string{"/metrics"},
			KeylessPaths: []string{live.Path}, EndsDoubt: s.bringsLog, ReadTimeout: remote.TransferTimeout, Log: cfg.Log,
		}
		return func(ctx context.Context) error {
			s.awaitFirstTurn(ctx)
			if err := web.Serve(ctx, listener, s.routes(from)); ctx.Err() == nil {
				return err
			}
			return nil
		}
	}
	if cfg.Resigns {
		var stop context.CancelFunc
		asked := ctx
		ctx, stop = context.WithCancel(context.WithoutCancel(asked))
		defer stop()
		defer context.AfterFunc(asked, func() { s.group.Resign(ctx); stop() })()
	}
	cfg.Door.Gate.Doubt()
	follow := func(ctx context.Context) error { cfg.Door.Gate.Follow(ctx, registry{s}); return nil }
	return s.work(ctx, follow, serve(listener, cfg.Door, fromClient), serve(s.group.Forwarded(), intake.Door{}, fromMember))
}

func newServer(cfg Config) (*server, error) {
	if strings.TrimSpace(cfg.Token) == "" {
		return nil, errors.New("the anchor's token is empty")
	}
	g, ring := cfg.Genesis, cmp.Or(cfg.Keys, keyring.New(cfg.Key))
	var s *server
	decider, err := service.Open(service.Config{
		Genesis: g, Keys: ring, Verifier: cfg.verifier, Token: cfg.Token, Dir: cfg.Dir, Alone: cfg.Alone, ListenFor: cfg.ListenFor,
		FirstProtocol: cfg.FirstProtocol, Period: cfg.Period, Clock: service.Clock{Steady: time.Now, Wall: cfg.wall}, Log: cfg.Log,
		Memory: cfg.memory(), Members: func() []group.MemberStatus { return s.group.Status().Members },
	})
	if err != nil {
		return nil, err
	}
	s = &server{
		cfg: &cfg, shared: share(decider), log: cfg.Log, quiet: stdlog.New(io.Discard, "", 0),
		genesis: g, chainID: g.ChainID(), key: cfg.Key, token: cfg.Token,
		shelfTurns: intake.NewTurns(shelfReaders),
		checks:     intake.NewTurns(1),
		requests:   intake.NewQuota(maxRequests, "requests at once"),
		answers:    intake.NewQuota(answersBytes, "bytes of answers being sent"),
		uploads:    newUploads(),
		validators: newProofDesk(), public: newProofDesk(),
		seats: seats{taken: map[chain.Key]bool{}, barred: map[chain.Key]time.Time{}},
	}
	s.machine.Store(new(inspection))
	if cfg.Loaded != nil {
		err = cfg.Loaded()
	}
	if err == nil {
		member := cfg.member()
		member.Protocol, member.Keys, member.Condition = s.protocol, ring.Publics, s.condition
		s.group, err = live.Open(member, ring, machine{s.shared})
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	decider.Attach(s.group)
	s.reign.Store(s.newReign())
	s.forwarder, s.metrics = s.newForwarder(), newMetrics(s)
	return s, nil
}

func (s *server) protocol() release.Protocol { return s.latest.Load().Log().Protocol() }

func (cfg *Config) memory() service.Memory {
	id := cfg.Genesis.ChainID()
	return service.Memory{Dirs: cfg.Memory, Quick: cfg.QuickMemory, Name: service.MemoryName(id, cfg.Group.Name), Family: service.MemoryName(id, "")}
}

func (cfg *Config) member() group.Config {
	member := cfg.Group
	member.Chain, member.Token, member.Log = cfg.Genesis.ChainID(), service.HashToken(cfg.Token), cfg.Log
	if member.Name == "" {
		member.Name, member.Roster = group.DefaultName, group.Alone()
	}
	if member.Dir == nil {
		member.Dir = disk.NewMemory()
	}
	return member
}

// work runs the member and some more workers, until ctx ends or one fails. It then closes the server.
func (s *server) work(ctx context.Context, more ...func(context.Context) error) error {
	workers, running := errgroup.WithContext(ctx)
	// The member's end closes a listener, whose failure may come first and says less.
	var cause error
	workers.Go(func() error { cause = s.group.Run(running); return cause })
	for _, worker := range more {
		workers.Go(func() error { return worker(running) })
	}
	for _, worker := range []func(context.Context){s.keepTime, s.watchLeader, s.watchFiles, s.watchMachine, s.keepReach} {
		workers.Go(func() error { worker(running); return nil })
	}
	err := workers.Wait()
	s.forwarder.CloseIdleConnections()
	return errors.Join(cmp.Or(cause, err), s.close())
}

// awaitFirstTurn spares the first callers of a single anchor a refusal, since it leads as soon as its disk has answered.
func (s *server) awaitFirstTurn(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for len(s.group.Status().Roster.Seats) == 1 && ctx.Err() == nil {
		if s.latest.Load().Leads && s.reign.Load().leads() {
			_ = s.run(ctx, func(s *service.Service, done func(error)) { s.Idle(func() { done(nil) }) }) // it only waits
			return
		}
		_ = wait.For(ctx, time.Millisecond)
	}
}

// A handler returns the answer to send, or why there is none.
type handler func(r *http.Request) (any, error)

// An origin says who has sent a call. One that a member has forwarded goes no further.
type origin int

const (
	fromClient origin = iota
	fromMember
)

func (s *server) routes(from origin) http.Handler {
	mux := http.NewServeMux()
	s.route(mux, from)
	return mux
}

// A router is an http.ServeMux.
type router interface {
	Handle(pattern string, handler http.Handler)
	HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request))
}

//go:embed openapi.yaml
var openAPI []byte

func (s *server) route(mux router, from origin) {
	for _, route := range []struct {
		method, path string
		handle       handler
	}{
		{http.MethodGet, statusPath, s.getStatus},
		{http.MethodGet, signedcall.ChallengePath, s.getChallenge},
		{http.MethodGet, "/v1/log", s.onceInTurn(s.getLog)},
		{http.MethodGet, "/v1/head", s.onceSigning(s.getHead)},
		{http.MethodGet, termsPath, s.onceCurrent(s.getTerms)},
		{http.MethodGet, firstProofPath, s.getFirstProof},
		{http.MethodGet, "/v1/keys/{key}", s.onceSigning(s.getKey)},
		{http.MethodGet, "/v1/registrations/{seq}", s.onceSigning(s.getRegistration)},
		{http.MethodPost, "/v1/registrations", s.onceSigning(s.orLeave(s.forGrantee(s.postRegistrations)))},
		{http.MethodPost, "/v1/tokens", s.onceSigning(s.forOperator(s.postToken))},
		{http.MethodGet, "/v1/candidates", s.onceSigning(s.forGrantee(s.getCandidates))},
		{http.MethodPost, "/v1/removals", s.onceSigning(s.forOperator(s.postRemoval))},
		{http.MethodPost, "/v1/requests", s.onceSigning(s.postRequest)},
		{http.MethodPost, remote.AcknowledgementsPath, s.onceInTurn(s.postAcknowledgement)},
		{http.MethodPost, "/v1/proofs", s.onceSigning(s.postProof)},
		{http.MethodPost, "/v1/members", s.onceSigning(s.forOperator(s.postMember))},
		{http.MethodPost, "/v1/members/removals", s.onceSigning(s.forOperator(s.postMemberRemoval))},
		{http.MethodPost, remote.RosterPath, s.postRoster},
		{http.MethodGet, "/v1/rules", s.onceSigning(s.getRules)},
		{http.MethodPost, "/v1/rules/proposals", s.onceSigning(s.forOperator(s.postRuleProposal))},
		{http.MethodPost, "/v1/rules/approvals", s.onceSigning(s.postRuleApproval)},
		{http.MethodPost, "/v1/rules/withdrawals", s.onceSigning(s.forOperator(s.postRuleWithdrawal))},
		{http.MethodGet, escrowPath, s.onceSigning(s.getEscrow)},
		{http.MethodGet, "/v1/movements", s.onceSigning(s.getMovements)},
		{http.MethodPost, "/v1/deposits", s.onceSigning(s.forOperator(s.postDeposit))},
		{http.MethodPost, claimsPath, s.onceCurrent(s.postClaim)},
		{http.MethodPost, forcePath, s.onceCurrent(s.postWithdrawal)},
		{http.MethodGet, "/v1/payouts", s.onceSigning(s.getPayouts)},
		{http.MethodPost, payOutPath, s.onceSigning(s.postPayout)},
		{http.MethodPut, "/v1/faults", s.forOperator(s.putFaults)},
	} {
		mux.Handle(route.method+" "+route.path, s.answer(from, route.handle))
		mux.HandleFunc(route.path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Allow", route.method)
			writeError(w, api.Refuse(api.CodeMethodNotAllowed, "%s takes %s, not %.20s", route.path, route.method, r.Method))
		})
	}
	mux.Handle("POST /v1/log", s.answer(from, s.postLog))
	mux.HandleFunc("POST "+remote.LinePath, s.serveLine)
	mux.Handle(live.Path, s.group)
	s.routeHealth(mux)
	mux.HandleFunc("GET /openapi.yaml", func(w http.ResponseWriter, _ *http.Request) {
		beginAnswer(w)
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(openAPI)
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		writeError(w, api.Refuse(api.CodeNotFound, "the anchor has no path %.80q; try /v1/status", r.URL.Path))
	})
}

// answer has the leader handle a call.
func (s *server) answer(from origin, handle handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		hold, err := s.requests.Take(intake.ClientOf(r), 1)
		if err != nil {
			s.reply(w, r, nil, err)
			return
		}
		defer hold.Release()
		reign := s.reign.Load()
		r, release := reign.bind(r)
		defer release()
		value, err := s.handleHere(reign, r, handle)
		if errors.Is(err, errForLeader) && from == fromMember {
			err = service.ErrNotLeading
		} else if errors.Is(err, errForLeader) {
			if err = s.forward(w, r, reign.Leader); err == nil {
				return
			}
		}
		if errors.Is(err, errStopping) && len(reign.Roster.Seats) > 1 {
			err = service.ErrNotLeading
		}
		if err == nil && weigh(value) > smallAnswerBytes {
			var room *intake.Hold
			room, err = s.answers.Take(intake.ClientOf(r), weigh(value))
			defer room.Release()
		}
		s.metrics.count(r.Pattern, err)
		if err != nil {
			err = intake.Explain(w, r, err)
		}
		s.reply(w, r, value, err)
	}
}

func (s *server) handleHere(reign *reign, r *http.Request, handle handler) (any, error) {
	switch isLeaderless := reign.Leader == (group.Seat{}); {
	case reign.leads() || r.URL.Path == remote.RosterPath || (isLeaderless && r.URL.Path == statusPath):
		return handle(r)
	case isLeaderless:
		return nil, s.errNoLeader()
	case r.Pattern == "GET /v1/log":
		return s.getHeldLog(r)
	}
	return nil, errForLeader
}

// reply dates an answer by the steady clock, since nodes check their own against it.
func (s *server) reply(w http.ResponseWriter, r *http.Request, value any, err error) {
	if slices.Contains([]string{termsPath, firstProofPath, escrowPath, claimsPath, forcePath, payOutPath}, r.URL.Path) { // wallets in browsers call these, and they are public
		w.Header().Set("Access-Control-Allow-Origin", "*")
	}
	w.Header().Set("Date", s.latest.Load().Now().UTC().Format(http.TimeFormat))
	w.Header().Set(remote.MembersHeader, strconv.Itoa(len(s.group.Status().Members)))
	if _, sealed := value.(signedcall.Sealed); err != nil && !sealed {
		writeError(w, err)
	} else {
		write(w, r, value)
	}
}

// onceSigning spares a caller the refusal during an ordinary roll call.
func (s *server) onceSigning(handle handler) handler {
	return s.once(func(v *view) bool { return v.MustSign() == nil }, handle)
}

// onceCurrent also waits for a block whose notice came back in the roll call.
func (s *server) onceCurrent(handle handler) handler {
	return s.once(func(v *view) bool { return v.MustBeCurrent() == nil }, handle)
}

// onceInTurn spares a caller the refusal between this member's election and its first commit.
func (s *server) onceInTurn(handle handler) handler {
	return s.once(func(v *view) bool { return v.Leads }, handle)
}

func (s *server) once(isReady func(*view) bool, handle handler) handler {
	return func(r *http.Request) (any, error) {
		s.await(r.Context(), service.CallPatience, isReady)
		return handle(r)
	}
}

func (s *server) getStatus(r *http.Request) (any, error) {
	s.level(r.Context())
	return s.status(), nil
}

// levelPatience lets a leader whose disk hangs still be read. It is about to lose the lead by then.
const levelPatience = time.Second

// level lets the leader apply what its followers may have published, before it says where the log ends.
func (s *server) level(ctx context.Context) {
	if reign := s.reign.Load(); reign.leads() && len(s.group.Status().Members) > 1 {
		ctx, cancel := context.WithTimeout(ctx, levelPatience)
		defer cancel()
		_ = s.run(ctx, (*service.Service).Level) // its caller then goes by the latest view
	}
}

// status takes no lock.
func (s *server) status() remote.Status {
	status, member := s.latest.Load().Status(), s.group.Status()
	status.Waiting, status.Release, status.Group = cmp.Or(member.Waiting, status.Waiting), release.Version(), describeGroup(member)
	status.Group.Protocol = uint64(s.protocol())
	status.Group.Builds, _ = s.builds.Load().([]api.Build)
	status.Damage, status.HeardMS = damageOf(member), (member.Heard + time.Millisecond - 1).Milliseconds()
	return status
}
