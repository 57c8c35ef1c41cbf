package dial

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// nowhere is reached with no proxy, whatever the environment says.
const nowhere = "http://0.0.0.0"

// piped returns a client whose every connection leads to a handler, 10 ms away.
func piped(t *testing.T, handle http.HandlerFunc) *http.Client {
	client := httpOver(func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			if request, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
				time.Sleep(10 * time.Millisecond)
				w := httptest.NewRecorder()
				handle(w, request)
				_ = w.Result().Write(far)
			}
		}()
		return near, nil
	})
	t.Cleanup(func() {
		time.Sleep(time.Second)
		// A call that is given up during its dial leaves the connection idle, and a bubble can't end with one.
		client.CloseIdleConnections()
	})
	return client
}

func TestManyCallersFindAGatewaysRate(t *testing.T) {
	slow.Test(t)
	for _, perSecond := range []int{10, 300} {
		for _, retryAfter := range []string{"", "1"} {
			synctest.Test(t, func(t *testing.T) {
				const seconds = 20
				var served, refused atomic.Int64
				limit := rate.NewLimiter(rate.Limit(perSecond), perSecond)
				client := piped(t, func(w http.ResponseWriter, _ *http.Request) {
					if limit.Allow() {
						served.Add(1)
						return
					}
					refused.Add(1)
					w.Header().Set("Retry-After", retryAfter)
					w.WriteHeader(http.StatusTooManyRequests)
				})
				var callers sync.WaitGroup
				for end, i := time.Now().Add(seconds*time.Second), 0; i < 16; i++ {
					callers.Go(func() {
						for time.Now().Before(end) {
							_ = get(client, nowhere, time.Until(end))
						}
					})
				}
				callers.Wait()
				t.Logf("at %d a second with Retry-After %q, %d were served and %d refused", perSecond, retryAfter, served.Load(), refused.Load())
				if served.Load() < int64(perSecond*seconds/2) || refused.Load() > served.Load()/3 {
					t.Fail()
				}
			})
		}
	}
}

func TestAPostThatAGatewayRefusedIsSentAgainWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bodies []string
		client := piped(t, func(w http.ResponseWriter, r *http.Request) {
			if bodies = append(bodies, string(must.Get(io.ReadAll(r.Body)))); len(bodies) == 1 {
				w.WriteHeader(http.StatusTooManyRequests)
			}
		})
		response, err := client.Post(nowhere, "text/plain", strings.NewReader("pay"))
		must.Pass(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK || strings.Join(bodies, " ") != "pay pay" {
			t.Errorf("got %s after %q", response.Status, bodies)
		}
	})
}

func TestALongRetryAfterFailsCallsAtOnceUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		client, began := piped(t, func(w http.ResponseWriter, _ *http.Request) {
			if calls.Add(1) == 1 {
				w.Header().Set("Retry-After", "20")
				w.WriteHeader(http.StatusTooManyRequests)
			}
		}), time.Now()
		refused, held := get(client, nowhere, time.Hour), get(client, nowhere, time.Hour)
		if refused == nil || held == nil || calls.Load() != 1 || time.Since(began) > time.Second {
			t.Errorf("%d calls took %s", calls.Load(), time.Since(began))
		}
		time.Sleep(20 * time.Second)
		must.Pass(t, get(client, nowhere, time.Second))
	})
}

func TestNeitherAServersOwnRefusalNorItsOutageSlowsCalls(t *testing.T) {
	for _, handle := range []http.HandlerFunc{
		func(w http.ResponseWriter, _ *http.Request) {
			api.Refuse(api.CodeOverloaded, "full").Send(w, http.StatusTooManyRequests)
		},
		func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
	} {
		synctest.Test(t, func(t *testing.T) {
			client, began := piped(t, handle), time.Now()
			for range 50 {
				must.Pass(t, get(client, nowhere, time.Minute))
			}
			if took := time.Since(began); took > time.Second {
				t.Errorf("50 calls took %s", took)
			}
		})
	}
}

func TestOneServersTroubleSlowsNoOtherBehindItsGateway(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests} {
		synctest.Test(t, func(t *testing.T) {
			client := piped(t, func(w http.ResponseWriter, r *http.Request) {
				if strings.HasPrefix(r.URL.Path, "/down/") {
					w.Header().Set("Retry-After", "30")
					w.WriteHeader(status)
				}
			})
			began := time.Now()
			for range 50 {
				_ = get(client, nowhere+"/down/v1/status", time.Minute)
				must.Pass(t, get(client, nowhere+"/up/v1/status", time.Minute))
			}
			if took := time.Since(began); took > 2*time.Second {
				t.Errorf("with %d from one server, 50 calls to the other took %s", status, took)
			}
		})
	}
}
