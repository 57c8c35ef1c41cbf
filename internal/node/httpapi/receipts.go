package httpapi

import (
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
)

const (
	// maxBusy is how long a call waits for the ledger to reach an announced state, looking every busyPoll at first.
	maxBusy  = 2 * time.Second
	busyPoll = 2 * time.Millisecond
)

func (s *server) getReceipt(c *call) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	wish, err := c.wish()
	if err != nil {
		return err
	}
	return s.sendReceipt(c, id, wish)
}

func (s *server) sendReceipt(c *call, id chain.Hash, wish wish) error {
	q := &inquiry{wish: wish, watch: s.watchWithReason(id), summary: s.summary}
	if err := s.pursue(c, q); err != nil {
		return err
	}
	if c.seen = q.seen; q.err != nil {
		return about("payment", id, q.err)
	}
	record := &q.record
	s.addReason(record)
	body := record.Receipt.AppendJSON(make([]byte, 0, 320))
	if record.WaitsFor != nil {
		body = fmt.Appendf(body[:len(body)-1], `,"waits_for_nonce":%d}`, *record.WaitsFor)
	}
	return c.send(jsonType, append(body, '\n'))
}

// watchWithReason also finds that the pool has given the payment up, which ends a wait.
// It asks only when the pool has given up more, or a reset has ended.
func (s *server) watchWithReason(id chain.Hash) func() (history.Record, error) {
	watch, givenUp, wasResetting := s.past.Watch(id), uint64(0), false
	return func() (history.Record, error) {
		record, err := watch()
		now, resetting := s.Pool.Stats().GivenUp, s.History.Resetting()
		if err == nil && (now != givenUp || wasResetting != resetting) {
			givenUp, wasResetting = now, resetting
			s.addReason(&record)
		}
		return record, err
	}
}

// addReason leaves out a payment that is pending only because its batch is not yet announced, which the pool may never have had.
// During a reset it leaves out all, since the pool may have let one go for a batch that is about to be carried.
func (s *server) addReason(record *history.Record) {
	if record.Receipt.Status != chain.StatusPending || s.History.Resetting() {
		return
	}
	if _, postedHere := s.History.Remembered(record.Receipt.ID); postedHere {
		record.Receipt.Reason = s.Pool.Why(s.Now(), &record.Payment, record.Receipt.ID)
	}
}

func (s *server) getDetails(c *call) error {
	var id chain.Hash
	if err := c.pathValue("id", &id); err != nil {
		return err
	}
	return s.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			record, err := s.past.Watch(id)()
			s.addReason(&record)
			return api.AccountPayment{Payment: record.Payment, Receipt: record.Receipt}, about("payment", id, err)
		})
	})
}

// whenSteady repeats try, for a short while, as long as the ledger is between two announced states.
func (s *server) whenSteady(c *call, try func() error) error {
	var waited time.Duration
	for pause := busyPoll; ; pause = min(2*pause, maxBusy/16) {
		c.seen = s.summary()
		err := try()
		if !isBusy(err) || waited >= maxBusy {
			return err
		}
		paused := time.Now()
		select {
		case <-c.seen.Changed:
		case <-time.After(pause):
		case <-s.stopping:
			return errStopping
		case <-c.r.Context().Done():
			return c.r.Context().Err()
		}
		waited += time.Since(paused)
	}
}
