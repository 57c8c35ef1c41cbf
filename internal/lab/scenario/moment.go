package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/internal/base/wait"
)

// The events that a step can be timed from.
const (
	afterPrevious = "previous" // the step before has finished
	atStart       = "start"    // the load began
	atEpoch       = "epoch"    // the present epoch ends
	atDeadline    = "deadline" // the latest registration falls due
	atAnchored    = "anchored" // the required fork has an anchored block
)

// anchoringLimit is how long the last promise gives a fork to be anchored.
const anchoringLimit = 2 * time.Minute

// A Moment is an event and an offset from it, written like "deadline-1s".
type Moment struct {
	event  string
	offset time.Duration
}

// UnmarshalText reads an event, an offset or both. An offset alone counts from the step before.
func (m *Moment) UnmarshalText(text []byte) (err error) {
	event, offset := strings.ToLower(strings.ReplaceAll(string(text), " ", "")), "0s"
	if i := strings.IndexAny(event, "+-"); i >= 0 {
		event, offset = event[:i], event[i:]
	}
	if event == "" {
		event = afterPrevious
	}
	m.event = event
	m.offset, err = time.ParseDuration(offset)
	switch {
	case err != nil || !slices.Contains([]string{afterPrevious, atStart, atEpoch, atDeadline, atAnchored}, event):
		return fmt.Errorf(`%q is not a moment such as "+2s", "start+10s", "epoch", "deadline-1s" or "anchored+5s"`, text)
	case m.offset < 0 && event != atEpoch && event != atDeadline:
		return fmt.Errorf("%q: only an epoch's end or a deadline is known ahead", text)
	}
	return nil
}

// await returns at the moment, or at once if it has passed.
func (r *run) await(ctx context.Context, m Moment) (err error) {
	base := time.Now()
	switch m.event {
	case atStart:
		base = r.started
	case atEpoch:
		base, err = r.anchor.endOf(ctx, r.anchor.epoch(), m.offset)
	case atDeadline:
		base, err = r.anchor.endOf(ctx, r.dueEpoch, m.offset)
	case atAnchored:
		ctx, cancel := context.WithTimeoutCause(ctx, anchoringLimit, errors.New("the fork was not anchored within 2 minutes"))
		defer cancel()
		err = r.anchor.awaitAnchored(ctx)
		base = time.Now()
	}
	if err != nil {
		return err
	}
	return wait.For(ctx, time.Until(base.Add(m.offset)))
}

// until polls until done. The period is short because steps are timed from it.
func until(ctx context.Context, done func() bool) error {
	for !done() {
		if err := wait.For(ctx, 2*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
