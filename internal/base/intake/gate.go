package intake

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/base/wait"
)

// A Need says which calls are refused without an API key. The probes never are.
type Need string

// The needs.
const (
	NeedOfStrangers Need = "" // the operator's calls need an operator's key if they come from a public address
	NeedNone        Need = "none"
	NeedOperator    Need = "operator" // the operator's calls need an operator's key
	NeedAll         Need = "all"      // and the other calls need any key
)

// A Gate knows callers by their API keys. The zero value knows none, and lets all pass.
type Gate struct{ *gate }

type gate struct {
	need   Need
	keys   *rereading[keyFile]
	own    *apikey.Ring
	memory apikey.Memory
	log    *slog.Logger
	// logged are the marks that a registry has, and doubts says that callers must wait for those.
	logged         atomic.Pointer[[]chain.Hash]
	doubts         atomic.Bool
	warnNowAndThen rate.Sometimes
}

// A keyFile has the keys that this machine does not know to be revoked, and the marks of those that it does.
type keyFile struct {
	*apikey.Ring
	marks   []chain.Hash
	isEmpty bool
}

// OpenGate reads a file of keys, which need not exist yet, and rereads it until ctx ends. It knows some more beside those.
func OpenGate(ctx context.Context, need Need, path string, revoked apikey.Memory, log *slog.Logger, more ...apikey.Key) (Gate, error) {
	keys, err := reread(ctx, log, func(file reading, inForce *keyFile) (*keyFile, error) {
		if file.err != nil && !errors.Is(file.err, fs.ErrNotExist) {
			return nil, file.err
		}
		if file.err == nil && inForce != nil && len(file.contents[0]) == 0 {
			return nil, errors.New("the file is empty, as after a copy that failed; delete it to revoke every key")
		}
		list, err := apikey.Parse(path, file.contents[0])
		if err != nil || len(list.Keys) == 0 {
			return &keyFile{Ring: apikey.NewRing(nil), isEmpty: true}, err
		}
		marks, err := revoked.Recall(list.Marks())
		if err != nil {
			log.Warn("revoked API keys can't be remembered, so an older file could bring one back", "error", err)
		}
		good, back := list.Sort(marks)
		for _, key := range back {
			log.Warn("an old file lists an API key that was revoked, and it stays so", "file", path, "name", key.Name)
		}
		return &keyFile{Ring: apikey.NewRing(good), marks: marks}, nil
	}, path)
	return Gate{&gate{need: need, keys: keys, own: apikey.NewRing(more), memory: revoked, log: log, warnNowAndThen: rate.Sometimes{Interval: time.Hour}}}, err
}

// find returns nil for a secret that is unknown or revoked.
func (g Gate) find(secret string) *apikey.Key {
	key := g.keys.Load().Find(secret)
	if logged := g.logged.Load(); key == nil || (logged != nil && slices.Contains(*logged, key.Mark())) {
		return g.own.Find(secret)
	}
	return key
}

// admit returns the request's key, if it has one.
func (g Gate) admit(r *http.Request, isOperators, isStranger bool, endsDoubt func(*http.Request) bool) (key *apikey.Key, refusal *api.Error) {
	if g.gate == nil {
		return nil, nil
	}
	if secret := secretOf(r); secret != "" {
		// The doubt ends only after the marks have come.
		doubts := g.doubts.Load() && g.keys.Load().Find(secret) != nil && (endsDoubt == nil || !endsDoubt(r)) && g.staysInDoubt(r.Context())
		if key = g.find(secret); key == nil {
			return nil, api.Refuse(api.CodeUnauthorized, "this server does not know that API key")
		}
		if doubts && g.own.Find(secret) == nil {
			return nil, &api.Error{Code: api.CodeNotReady, Message: "this server has yet to learn from the anchor's log which API keys are revoked", RetryAfterMS: 1000}
		}
	}
	switch {
	case isOperators && (g.need == NeedOperator || g.need == NeedAll || (g.need == NeedOfStrangers && isStranger)) && (key == nil || !key.Operator):
		return nil, api.Refuse(api.CodeUnauthorized, "this call needs an operator's API key, as in https://NAME:KEY@HOST")
	case g.need == NeedAll && key == nil:
		return nil, api.Refuse(api.CodeUnauthorized, "this server needs an API key, as in https://NAME:KEY@HOST")
	}
	return key, nil
}

// secretOf passes over a proxy's password and the anchor's tokens, which come in the same header.
func secretOf(r *http.Request) string {
	user, password, _ := r.BasicAuth()
	_, bearer, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	for _, text := range [...]string{password, user, strings.TrimSpace(bearer)} {
		if strings.HasPrefix(text, apikey.Prefix) {
			return text
		}
	}
	return ""
}

// pass answers a request that may not go on. For any other it notes whose share it takes.
func (s *Server) pass(w http.ResponseWriter, r *http.Request, l *link) bool {
	if path := r.URL.Path; path == "/healthz" || path == "/readyz" || slices.Contains(s.KeylessPaths, path) {
		l.key = nil
		return true
	}
	isOperators := slices.ContainsFunc(s.OperatorPaths, func(pattern string) bool { return matches(pattern, r.URL.Path) })
	if !isOperators && AnswerPreflight(w, r) { // a browser sends no key with one
		return false
	}
	key, refusal := s.Gate.admit(r, isOperators, isOperators && s.isStranger(r, l), s.EndsDoubt)
	if refusal != nil {
		if !isOperators {
			w.Header().Set("Access-Control-Allow-Origin", "*")
		}
		if refusal.Code == api.CodeNotReady {
			refusal.Send(w, http.StatusServiceUnavailable)
			return false
		}
		s.noteRefusal("API keys", l.source)
		w.Header().Set("WWW-Authenticate", `Basic realm="Kestrel"`)
		refusal.Send(w, http.StatusUnauthorized)
		return false
	}
	if key != nil {
		go s.endIfRevoked(r.Context(), secretOf(r), l)
	}
	// Only now is it known whose connection this is. A proxy's is everyone's.
	if l.key = key; key != nil && !l.proxy && l.hold.client != l.keyed() {
		l.hold.Release()
		s.seat(l, l.keyed())
	}
	return true
}

func (s *Server) isStranger(r *http.Request, l *link) bool {
	from := parseAddress(r.RemoteAddr)
	if l.proxy {
		from = s.Proxies.client(from, r.Header)
	}
	return from != parseAddress(l.conn.LocalAddr().String()) && !dial.IsPrivate(from)
}

// endIfRevoked lasts as long as one call, which for a stream has no bound.
func (s *Server) endIfRevoked(call context.Context, secret string, l *link) {
	for wait.For(call, rereadEvery) == nil {
		if s.Gate.find(secret) == nil {
			Client{link: l}.evict(api.Refuse(api.CodeUnauthorized, "this call's API key has been revoked"))
			return
		}
	}
}

// matches takes a path, or one that ends in a wildcard of http.ServeMux.
func matches(pattern, path string) bool {
	folder, wildcard, found := strings.Cut(pattern, "{")
	return path == folder || (found && wildcard != "$}" && strings.HasPrefix(path, folder))
}

// AnswerPreflight lets any site's page make a call, and reports whether the request asked for that.
func AnswerPreflight(w http.ResponseWriter, r *http.Request) bool {
	if r.Method != http.MethodOptions || r.Header.Get("Access-Control-Request-Method") == "" {
		return false
	}
	header := w.Header()
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Access-Control-Allow-Methods", "GET, POST")
	header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Last-Event-ID, "+api.ChainHeader+", *")
	header.Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
	return true
}
