package httpapi

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
)

const (
	defaultWait = 10 * time.Second
	maxWait     = 5 * time.Minute
)

// A wish is how firm a call wants its receipt, and how long it will wait for that. With no status it does not wait.
type wish struct {
	status  chain.Status
	timeout time.Duration
}

func (c *call) wish() (wish, error) {
	status, err := c.choice("wait", string(chain.StatusCommitted), string(chain.StatusFinal))
	if err != nil {
		return wish{}, err
	}
	timeout, err := parseTimeout(c.query("timeout"))
	return wish{chain.Status(status), timeout}, err
}

// parseTimeout takes a duration such as 10s, or a number of seconds.
func parseTimeout(text string) (time.Duration, error) {
	if text == "" {
		return defaultWait, nil
	}
	withUnit := text
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		withUnit += "s"
	}
	timeout, err := time.ParseDuration(withUnit)
	if err != nil || timeout < 0 || timeout > maxWait {
		return 0, api.Refuse(api.CodeBadRequest, "timeout must be a duration such as 10s, of at most %s, not %.40q", maxWait, text)
	}
	return timeout, nil
}

// An inquiry is a call's search for one receipt.
type inquiry struct {
	wish
	watch   func() (history.Record, error)
	summary func() history.Chain
	// record and err are what the last look found. seen is the chain as it was just before.
	record history.Record
	err    error
	seen   history.Chain
}

func (q *inquiry) look(now *history.Chain) {
	q.seen = *now
	q.record, q.err = q.watch()
	// An answer must not name a block that it does not claim to cover.
	if r := &q.record.Receipt; r.Height > now.Height || (r.Status.Settled() && r.Height > now.FinalHeight) {
		q.seen = q.summary()
		q.record, q.err = q.watch()
	}
}

// answered says that the last look will do. A payment that is unknown is waited for too, since it may have been sent to another node.
func (q *inquiry) answered() bool {
	switch {
	case q.status == "":
		return true
	case q.err != nil:
		return !errors.Is(q.err, history.ErrUnknown) && !isBusy(q.err)
	case q.record.Receipt.Reason == chain.ReasonGivenUp:
		return true
	case q.status == chain.StatusFinal:
		return q.record.Receipt.Status.Settled()
	}
	return q.record.Receipt.Status.Decided()
}

// hasNews is the room's look on the call's behalf.
func (q *inquiry) hasNews(now *history.Chain) bool {
	if !now.Ready || now.CutOff {
		return true
	}
	if q.err == nil && q.record.Receipt.Height > now.FinalHeight && now.Fork == q.seen.Fork {
		return false // its block is neither anchored nor discarded
	}
	q.look(now)
	return q.answered() || isBusy(q.err)
}

// pursue looks until the inquiry is answered or its time is up. An error means that the call can't go on.
func (s *server) pursue(c *call, q *inquiry) error {
	if err := s.lookSteadily(c, q); err != nil || q.answered() {
		return err
	}
	hold, err := s.waiters.Take(c.client, 1)
	if err != nil {
		return err
	}
	defer hold.Release()
	_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(q.timeout + writeTimeout))
	timer := time.NewTimer(q.timeout)
	defer timer.Stop()
	for {
		if q.seen.CutOff {
			return errCutOff
		}
		inTime, err := s.sit(c, q, timer.C)
		switch {
		case err != nil:
			return err
		case !s.summary().Ready:
			return errNotReady
		case q.answered():
			return nil
		}
		if err := s.lookSteadily(c, q); err != nil || q.answered() || !inTime {
			return err
		}
	}
}

// sit waits in the room for news, and reports whether it came in time.
func (s *server) sit(c *call, q *inquiry, timeout <-chan time.Time) (inTime bool, err error) {
	seen := q.seen.Changed
	seat := s.room.enter(q.hasNews)
	defer s.room.leave(seat)
	if now := s.summary(); now.Changed != seen {
		seat.look(&now)
	}
	select {
	case <-seat.woken:
		return true, nil
	case <-timeout:
		return false, nil
	case <-s.stopping:
		return false, errStopping
	case <-c.r.Context().Done():
		return false, c.r.Context().Err()
	}
}

// lookSteadily is the call's own look. What it finds is in the inquiry, a failure too.
func (s *server) lookSteadily(c *call, q *inquiry) error {
	err := s.whenSteady(c, func() error {
		return c.work(func() error {
			q.look(new(s.summary()))
			return q.err
		})
	})
	if errors.Is(err, q.err) {
		return nil
	}
	return err
}
