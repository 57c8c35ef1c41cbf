package remote

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/wait"
)

// toyLines are members that speak on their lines, and never sign.
type toyLines struct {
	*toyGroup
	beat time.Duration
}

func (g toyLines) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != LinePath {
		return g.toyGroup.RoundTrip(r)
	}
	body, frames := io.Pipe()
	context.AfterFunc(r.Context(), func() { frames.Close() })
	go func() { _, _ = io.Copy(io.Discard, r.Body) }()
	go func() {
		for ; r.Context().Err() == nil; _ = wait.For(r.Context(), g.beat) {
			if _, f := g.count(g.calls, r.Host, 0); f != frozen {
				_ = WriteFrame(frames, Told{})
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func pollBesideLines(t *testing.T, g *toyGroup, c *Client, beat time.Duration) time.Duration {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	g.hold, c.members.http.Transport = PollWait, toyLines{g, beat}
	go c.Lines(LinesConfig{Wanted: func() bool { return true }}).Run(ctx)
	return timePoll(t, c)
}

// Every validator would probe them all, and so make them later still.
func TestMembersWhoseLinesAreLateGetNoProbes(t *testing.T) {
	for _, beat := range []time.Duration{BeatEvery + 200*time.Millisecond, 2 * time.Second} {
		inBubble(t, func(t *testing.T) {
			g, c := newToyGroup(sound, sound, sound)
			pollBesideLines(t, g, c, beat)
			g.mu.Lock()
			defer g.mu.Unlock()
			if len(g.probes) > 0 {
				t.Errorf("lines that speak every %s brought the probes %v", beat, g.probes)
			}
		})
	}
}

func TestAMemberWhoseLineFreezesIsLeftWithinASecond(t *testing.T) {
	for at := time.Millisecond; at < 4*time.Second; at += 130 * time.Millisecond {
		inBubble(t, func(t *testing.T) {
			g, c := newToyGroup(sound, sound, sound)
			g.setAfter(at, frozen, "a")
			if late := pollBesideLines(t, g, c, BeatEvery) - PollWait - at; late > time.Second {
				t.Errorf("a freeze at %s was noticed after %s", at, late)
			}
		})
	}
}
