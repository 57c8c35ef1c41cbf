package httpapi

import (
	"cmp"
	"math"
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
	// proof asks for the receipt's proof too, with up to so many headers.
	proof   bool
	headers int
}

func (c *call) wish() (wish, error) {
	status, err := c.choice("wait", string(chain.StatusCommitted), string(chain.StatusFinal))
	if err != nil {
		return wish{}, err
	}
	timeout, badTimeout := parseTimeout(c.query("timeout"))
	if status != "" && c.backend.onlyFollows.Load() {
		c.patience = min(timeout, maxPatience)
	}
	proof, badProof := c.flag("proof")
	headers, badHeaders := c.count("headers", math.MaxInt, maxPage)
	return wish{chain.Status(status), timeout, proof, headers}, cmp.Or(badTimeout, badProof, badHeaders)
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

// isMetBy reports that a receipt is firm enough to end the wait.
func (w wish) isMetBy(r *chain.Receipt) bool {
	switch {
	case w.status == "" || r.Reason == chain.ReasonGivenUp:
		return true
	case w.status == chain.StatusFinal:
		return r.Status.Settled()
	}
	return r.Status.Decided()
}

// An inquiry is a call's search for something that it may wait for.
type inquiry interface {
	// look is the call's own, and takes the workers of its lane. It reports that what it found will do.
	look(*call) (answered bool, err error)
	// glance is the room's look for the call, after the chain has changed. All waits share the room, so it must cost little.
	glance(seen, now *history.Chain) news
}

// news is what a glance finds.
type news uint8

const (
	noNews news = iota
	worthALook
	answered
)

// pursue looks until the inquiry is answered or its time is up. c.seen is then what the answer covers.
func (b *backend) pursue(c *call, q inquiry, timeout time.Duration) error {
	var done bool
	look := func() (err error) {
		if done, err = q.look(c); err == nil {
			err = c.checkSteady()
		}
		return err
	}
	if err := b.whenSteady(c, look); err != nil || done {
		return err
	}
	release, err := b.startWaiting(c)
	if err != nil {
		return err
	}
	defer release()
	_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(timeout + writeTimeout))
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		if c.seen.CutOff {
			return errCutOff
		}
		found, err := b.sit(c, q, timer.C)
		switch {
		case err != nil:
			return err
		case b.isStuck(c.r.Context()) || !b.summary().Ready:
			return errNotReady
		case found == answered:
			return nil
		}
		if err := b.whenSteady(c, look); err != nil || done || found == noNews {
			return err
		}
	}
}

// startWaiting counts a call among those that wait, if its connection is one that others could want.
func (b *backend) startWaiting(c *call) (release func(), err error) {
	if c.client.IsFileless() {
		return func() {}, nil
	}
	hold, err := b.waiters.Take(c.client, 1)
	return hold.Release, err
}

// sit waits in the room for news. There is none if the time is up.
func (b *backend) sit(c *call, q inquiry, timeout <-chan time.Time) (news, error) {
	changed, found := c.seen.Changed, noNews
	seat := b.room.enter(func(now *history.Chain) bool {
		switch {
		case !now.Ready || now.CutOff || now.Fork != c.seen.Fork:
			found = worthALook
		case now.Height < c.seen.Height || now.FinalHeight < c.seen.FinalHeight: // the call has looked since
		default:
			found, c.seen = q.glance(&c.seen, now), *now
		}
		return found != noNews
	})
	defer b.room.leave(seat)
	if now := b.summary(); now.Changed != changed {
		seat.look(&now)
	}
	select {
	case <-seat.woken:
		return found, nil
	case <-timeout:
		return noNews, nil
	case <-b.stopping:
		return noNews, errStopping
	case <-c.r.Context().Done():
		return noNews, c.r.Context().Err()
	}
}
