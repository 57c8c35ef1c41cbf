package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/anchor/signedcall"
	"harbor.example/kestrel/internal/base/intake"
)

// errForLeader is how a follower's own handler passes a call on.
var errForLeader = errors.New("only the leader can answer")

// A reign lasts for as long as this member has one role and one leader. Its end ends every call that is held or
// forwarded, so that the caller tries the next leader at once.
type reign struct {
	group.Status
	changed <-chan struct{}
	over    context.Context
	end     context.CancelFunc

	challenges *signedcall.Challenges
}

// watchLeader keeps the reign current until ctx ends. It goes on while the disk hangs.
func (s *server) watchLeader(ctx context.Context) {
	for {
		ended := s.reign.Load()
		select {
		case <-ended.changed:
			s.reign.Store(s.newReign())
			ended.end()
			s.forwarder.CloseIdleConnections() // whatever ended the reign may have killed them in silence
		case <-ctx.Done():
			return
		}
	}
}

func (s *server) newReign() *reign {
	r := &reign{changed: s.group.Changed(), challenges: signedcall.NewChallenges()}
	r.Status = s.group.Status()
	r.over, r.end = context.WithCancel(context.Background())
	return r
}

func (r *reign) leads() bool { return r.Role == group.Leader }

// bind returns a request that ends with the reign.
func (r *reign) bind(request *http.Request) (_ *http.Request, release func()) {
	ctx, cancel := context.WithCancelCause(request.Context())
	unbind := context.AfterFunc(r.over, func() { cancel(service.ErrNotLeading) })
	return request.WithContext(ctx), func() { unbind(); cancel(nil) }
}

func (s *server) errNoLeader() error {
	if why := s.group.Status().Waiting; why != "" {
		return &api.Error{Code: api.CodeNotReady, Message: "this member of the anchor is waiting for " + why, RetryAfterMS: service.ErrNotLeading.RetryAfterMS}
	}
	return service.ErrNotLeading
}

func (s *server) newForwarder() *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, _, host string) (net.Conn, error) {
			return s.group.Dial(ctx, s.reign.Load().Leader.Name, "http://"+host)
		},
		MaxIdleConnsPerHost: maxRequests, IdleConnTimeout: time.Minute, DisableCompression: true,
	}
}

// forward passes a call to the leader, and its answer back.
func (s *server) forward(w http.ResponseWriter, r *http.Request, leader group.Seat) (err error) {
	to, err := url.Parse(leader.URL)
	if err != nil {
		return err
	}
	proxy := httputil.ReverseProxy{
		Transport: s.forwarder, ErrorLog: s.quiet,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(to)
			intake.ClientOf(r).Relay(p.Out.Header)
		},
		ModifyResponse: func(answer *http.Response) error {
			answer.Header.Set(remote.RoleHeader, string(group.Follower))
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, failure error) { err = failure },
	}
	if proxy.ServeHTTP(pacedWriter{w}, r); err == nil {
		return nil
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	return &api.Error{Code: api.CodeNotReady, Message: "can't reach the anchor's leader, " + leader.Name + ": " + err.Error(), RetryAfterMS: service.ErrNotLeading.RetryAfterMS}
}

// A pacedWriter gives a reader as long for each piece of a forwarded answer as it gets from the leader.
type pacedWriter struct{ http.ResponseWriter }

func (w pacedWriter) Write(piece []byte) (int, error) {
	extendDeadline(w.ResponseWriter)
	return w.ResponseWriter.Write(piece)
}
