package dial

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/wait"
)

const (
	firstGap, widestGap = 2 * time.Millisecond, time.Second
	// gapHalfLife is how soon the pace doubles again, and so about how often a busy caller meets a refusal.
	gapHalfLife = 2 * time.Second
	// A call waits out a Retry-After up to briefRest. During a longer one it fails at once, so that its caller tries another server.
	briefRest, longestRest = 2 * time.Second, 30 * time.Second
	refusalBytes           = 4 << 10
)

var errThrottled = errors.New("its gateway has refused calls as too many, and this one was held back")

// A pace spaces the calls to a server whose gateway has refused some for their rate. Each refusal doubles the gap, and time shrinks it.
type pace struct {
	// turn is held by the call that is next, so that the rest wait in order.
	turn chan struct{}

	mu  sync.Mutex
	gap time.Duration
	// slowed is when the gap was set, resumes when the gateway's Retry-After ends, and last when a call last left.
	slowed, resumes, last time.Time
	// served says that a call has got through since the gap was set.
	served bool
}

func newPace() *pace { return &pace{turn: make(chan struct{}, 1), served: true} }

func (p *pace) gapNow() time.Duration {
	return time.Duration(float64(p.gap) * math.Exp2(-max(time.Since(p.resumes), 0).Seconds()/gapHalfLife.Seconds()))
}

// await returns when a call may leave.
func (p *pace) await(ctx context.Context) error {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return errThrottled
	}
	for left := p.leave(); left > 0; left = p.leave() {
		if left > briefRest || wait.For(ctx, left) != nil {
			return errThrottled
		}
	}
	return nil
}

// leave counts a call as sent, or else returns how long it must wait.
func (p *pace) leave() (left time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if left = max(time.Until(p.resumes), time.Until(p.last.Add(p.gapNow()))); left <= 0 {
		p.last = time.Now()
	}
	return left
}

func (p *pace) noteServed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.served = true
}

// noteRefused counts as one all the calls that had left before the gap was last set. A gateway says 503
// for a server that is down too, so that is taken for a limit only while other calls get through.
func (p *pace) noteRefused(sent time.Time, refusal *http.Response) {
	p.mu.Lock()
	defer p.mu.Unlock()
	is429 := refusal.StatusCode == http.StatusTooManyRequests
	if sent.Before(p.slowed) || (!is429 && !p.served) {
		return
	}
	p.gap, p.served = min(max(2*p.gapNow(), firstGap), widestGap), false
	p.slowed, p.resumes = time.Now(), time.Now()
	if is429 {
		p.resumes = p.resumes.Add(retryAfter(refusal.Header))
	}
}

func retryAfter(header http.Header) time.Duration {
	text := header.Get("Retry-After")
	if date, err := http.ParseTime(text); err == nil {
		return min(max(time.Until(date), 0), longestRest)
	}
	seconds, _ := strconv.ParseUint(text, 10, 32) // anything else asks for no rest
	return min(time.Duration(seconds)*time.Second, longestRest)
}

// isGatewaysLimit is false for Kestrel's own refusals. Each of those is about one kind of call, or one payment, and must not slow the rest.
func isGatewaysLimit(response *http.Response) bool {
	if response.StatusCode != http.StatusTooManyRequests && response.StatusCode != http.StatusServiceUnavailable {
		return false
	}
	start, _ := io.ReadAll(io.LimitReader(response.Body, refusalBytes)) // the caller's own read meets any error again
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), response.Body), response.Body}
	var failure api.Failure
	return json.Unmarshal(start, &failure) != nil || failure.Error == nil || (!failure.Error.Temporary() && failure.Error.Code != api.CodeProofsHeld)
}
