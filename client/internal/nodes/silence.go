package nodes

import (
	"context"
	"fmt"
	"io"
	"time"

	"harbor.example/kestrel/chain"
)

// uploadPerPatience is how much of a post a slow link is expected to carry in one patience, during which nothing comes back.
const uploadPerPatience = 128 << 10

// LongestStay bounds what one node can cost by answering a little at a time. It leaves the others half of the call's time.
func (s *Set) LongestStay(ctx context.Context) time.Duration {
	stay := 10 * s.Patience
	if deadline, ok := ctx.Deadline(); ok && len(s.URLs) > 1 {
		stay = min(stay, max(s.Patience, time.Until(deadline)/2))
	}
	return stay
}

// A Stay is part of a long answer, and says how often LongestStay is doubled for it. The zero one is the usual.
type Stay struct{ doublings int }

// mostDoublings lets a batch of 80 MB pass at under 1 Mbit/s.
const mostDoublings = 5

// Longer returns the stay after one that was too short.
func (s Stay) Longer() Stay { return Stay{min(s.doublings+1, mostDoublings)} }

func (s Stay) doubled() int { return s.doublings }

// ErrOutstayed ends a call whose answer was still arriving.
var ErrOutstayed = fmt.Errorf("its answer comes too slowly: %w", context.DeadlineExceeded)

// silentFor is a kind of deadline, which tells the transport to distrust its other connections.
type silentFor time.Duration

func (s silentFor) Error() string      { return fmt.Sprintf("it said nothing for %s", time.Duration(s)) }
func (silentFor) Is(target error) bool { return target == context.DeadlineExceeded }

// A watchdog ends a call when its node falls silent, so that a slow link costs only time.
type watchdog struct {
	silence  *time.Timer
	patience time.Duration
}

// watch returns the context of a call whose answer may take held longer to begin.
func (s *Set) watch(ctx context.Context, held, stay time.Duration) (context.Context, watchdog, func()) {
	ctx, end := context.WithTimeoutCause(ctx, held+stay, ErrOutstayed)
	ctx, cancel := context.WithCancelCause(ctx)
	silence := time.AfterFunc(held+s.Patience, func() { cancel(silentFor(s.Patience)) })
	return ctx, watchdog{silence, s.Patience}, func() { silence.Stop(); cancel(nil); end() }
}

// A watchedBody tells a watchdog of each piece of an answer.
type watchedBody struct {
	io.ReadCloser
	watchdog
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.silence.Reset(b.patience)
	return b.ReadCloser.Read(p)
}

// UploadTime is how long a slow link may take to send some addresses.
func (s *Set) UploadTime(addresses []chain.Key) time.Duration {
	return s.Patience * time.Duration(len(addresses)*2*len(chain.Key{})/uploadPerPatience)
}
