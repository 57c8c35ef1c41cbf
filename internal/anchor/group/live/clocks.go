package live

import (
	"context"
	"net/http"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/wait"
)

// A reading counts for 2 s, so the next comes in time even if it has waited for a member that does not answer.
const clocksApart, clockTimeout = 250 * time.Millisecond, 1500 * time.Millisecond

// readClocks gets a second opinion from members of the release before. Their hellos have no date, but their HTTP answers do.
func (r *Runner) readClocks(ctx context.Context) {
	web := &http.Transport{DialContext: r.dialer.DialContext}
	defer web.CloseIdleConnections()
	for wait.For(ctx, clocksApart) == nil {
		var calls sync.WaitGroup
		for _, other := range r.Status().Members {
			if other.TellsNoDate && other.Name != r.name {
				calls.Go(func() {
					if date, err := dateAt(ctx, web, other.URL); err == nil { // without one, that member vouches for no clock
						r.events.push(func(m *group.Member, now time.Time) { m.HearDate(now, other.Name, chain.TimeOf(date)) })
					}
				})
			}
		}
		calls.Wait()
	}
}

func dateAt(ctx context.Context, web http.RoundTripper, url string) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url+"/healthz", nil)
	if err != nil {
		return time.Time{}, err
	}
	answer, err := web.RoundTrip(request)
	if err != nil {
		return time.Time{}, err
	}
	defer answer.Body.Close()
	return http.ParseTime(answer.Header.Get("Date"))
}
