package httpapi

import (
	"errors"
	"fmt"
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
	// maxBusy is how long a call waits for the ledger to reach an announced state, looking every busyPoll at first.
	maxBusy  = 2 * time.Second
	busyPoll = 2 * time.Millisecond
)

func (s *server) getReceipt(c *call) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	wait, err := c.choice("wait", string(chain.StatusCommitted), string(chain.StatusFinal))
	if err != nil {
		return err
	}
	watch := s.past.Watch(id)
	var record history.Record
	look := func() error {
		return s.whenSteady(c, func() error {
			return c.work(func() (err error) {
				record, err = watch()
				return about("payment", id, err)
			})
		})
	}
	if wait == "" {
		err = look()
	} else {
		err = s.await(c, chain.Status(wait), &record.Receipt, look)
	}
	if err != nil {
		return err
	}
	body := record.Receipt.AppendJSON(make([]byte, 0, 320))
	if record.WaitsFor != nil {
		body = fmt.Appendf(body[:len(body)-1], `,"waits_for_nonce":%d}`, *record.WaitsFor)
	}
	return c.send(jsonType, append(body, '\n'))
}

func (s *server) getDetails(c *call) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	return s.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			record, err := s.past.Watch(id)()
			return api.AccountPayment{Payment: record.Payment, Receipt: record.Receipt}, about("payment", id, err)
		})
	})
}

// await looks at a receipt until it is as firm as wanted or time is up. A payment
// that is unknown is waited for too, since it may have been sent to another node.
func (s *server) await(c *call, wanted chain.Status, receipt *chain.Receipt, look func() error) error {
	timeout, err := parseTimeout(c.query("timeout"))
	if err != nil {
		return err
	}
	firm := chain.Status.Decided
	if wanted == chain.StatusFinal {
		firm = chain.Status.Settled
	}
	done := func(err error) bool {
		return (err == nil && firm(receipt.Status)) || (err != nil && !errors.Is(err, history.ErrUnknown) && !isBusy(err))
	}
	seen := s.summary()
	if err = look(); done(err) {
		return err
	}
	hold, refusal := s.waiters.Take(c.client, 1)
	if refusal != nil {
		return refusal
	}
	defer hold.Release()
	_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(timeout + writeTimeout))
	for timer := time.NewTimer(timeout); ; {
		if seen.CutOff {
			return errCutOff
		}
		select {
		case <-seen.Changed:
		case <-timer.C:
			return look()
		case <-s.stopping:
			return errStopping
		case <-c.r.Context().Done():
			return c.r.Context().Err()
		}
		before := seen
		if seen = s.summary(); !seen.Ready {
			return errNotReady
		}
		if err == nil && receipt.Height > seen.FinalHeight && seen.Fork == before.Fork {
			continue // its block is neither anchored nor discarded
		}
		if err = look(); done(err) {
			return err
		}
	}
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

// whenSteady repeats try, for a short while, as long as the ledger is between two announced states.
func (s *server) whenSteady(c *call, try func() error) error {
	var waited time.Duration
	for pause := busyPoll; ; pause = min(2*pause, maxBusy/16) {
		changed := s.summary().Changed
		err := try()
		if !isBusy(err) || waited >= maxBusy {
			return err
		}
		paused := time.Now()
		select {
		case <-changed:
		case <-time.After(pause):
		case <-s.stopping:
			return errStopping
		case <-c.r.Context().Done():
			return c.r.Context().Err()
		}
		waited += time.Since(paused)
	}
}
