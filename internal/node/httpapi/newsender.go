package httpapi

import (
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// retryUnknownSenders calls a sender unknown only once the node has a block that was made after
// the call began. The payment that opened the account may be in one that is still on its way here.
func (s *server) retryUnknownSenders(c *call, payments []chain.Payment, outcomes []api.Outcome) error {
	isUnknown := func(o api.Outcome) bool { return o.Error != nil && o.Error.Code == api.CodeUnknownSender }
	if !slices.ContainsFunc(outcomes, isUnknown) {
		return nil
	}
	current, err := s.awaitFreshBlock(c)
	if err != nil {
		return err
	}
	var again []chain.Payment
	var places []int
	for i := range outcomes {
		if isUnknown(outcomes[i]) {
			again, places = append(again, payments[i]), append(places, i)
		}
	}
	return c.work(func() error {
		retried := make([]api.Outcome, len(again))
		s.submit(again, retried)
		for n, outcome := range retried {
			if isUnknown(outcome) && !current {
				outcome.Error = api.Refuse(api.CodeNotReady, "the sender has no account here, but this node has no recent block, so it may have one by now")
			}
			outcomes[places[n]] = outcome
		}
		return nil
	})
}

// awaitFreshBlock reports whether a new block with a batch dated from now on came in time.
func (s *server) awaitFreshBlock(c *call) (bool, error) {
	hold, err := s.waiters.Take(c.client, 1)
	if err != nil {
		return false, err
	}
	defer hold.Release()
	began, first := s.Now(), s.summary()
	timeout := time.After(api.NewSenderHold(s.Genesis))
	for seen := first; seen.Height == first.Height || seen.Time < began; seen = s.summary() {
		select {
		case <-seen.Changed:
		case <-timeout:
			return false, nil
		case <-s.stopping:
			return false, errStopping
		case <-c.r.Context().Done():
			return false, c.r.Context().Err()
		}
	}
	return true, nil
}
