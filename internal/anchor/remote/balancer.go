package remote

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

// MembersHeader gives the size of the group, on each answer.
const MembersHeader = "Kestrel-Members"

const (
	// mostCopies bounds the load that callers add to a leader which is only slow.
	mostCopies = 3
	// slowUpload is the rate, in bytes a second, at which a call's body may still be on its way.
	slowUpload = 64 << 10
)

// noteSize takes an answer's word on whether the client has a URL for each member.
func (g *members) noteSize(answer http.Header) {
	if size, err := strconv.Atoi(answer.Get(MembersHeader)); err == nil {
		g.shareURLs.Store(size > len(g.all))
	}
}

// doCopying is for a URL that may be a balancer's. No probe can show that the one member which has the call is frozen,
// since the probe goes to another. So a call that stays unanswered is sent again, ever more rarely, and the first answer wins.
func (g *members) doCopying(request *http.Request) (*http.Response, error) {
	type outcome struct {
		copy   int
		answer *http.Response
		err    error
	}
	outcomes, decided := make(chan outcome), make(chan struct{})
	defer close(decided)
	var ends []context.CancelFunc
	for patience := quietFor + time.Duration(request.ContentLength)*time.Second/slowUpload; ; patience *= 2 {
		ctx, end := context.WithCancel(request.Context())
		own, o := request.Clone(ctx), outcome{copy: len(ends)}
		own.Body, ends = must.Get(request.GetBody()), append(ends, end)
		go func() {
			o.answer, o.err = g.http.Do(own) //nolint:bodyclose // the caller closes the one that it gets
			select {
			case outcomes <- o:
			case <-decided:
				if o.err == nil {
					o.answer.Body.Close()
				}
			}
		}()
		var overdue <-chan time.Time
		if len(ends) <= mostCopies {
			overdue = time.After(patience)
		}
		select {
		case <-overdue:
		case first := <-outcomes:
			for i, end := range ends {
				if i != first.copy { // that one ends with the request, once its body is read
					end()
				}
			}
			return first.answer, first.err
		}
	}
}
