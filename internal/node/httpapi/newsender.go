package httpapi

import (
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// parsedBytes is about what a post holds for each element, however short its text: a payment, its outcome, and both as JSON.
const parsedBytes = 600

// retryUnknownSenders takes a payment as soon as its sender's account appears: the payment that opened it may be in a
// block that is still on its way here. A sender is called unknown only once the node has a block made after the call began.
func (d *door) retryUnknownSenders(c *call, payments []chain.Payment, outcomes []api.Outcome) error {
	memory, err := d.uploads.Take(c.client, len(payments)*parsedBytes)
	if err != nil {
		return err
	}
	defer memory.Release()
	release, err := d.startWaiting(c)
	if err != nil {
		return err
	}
	defer release()
	began, first := d.Now(), d.summary()
	timeout := time.After(api.NewSenderHoldAt(d.Pool.BlockInterval()))
	for seen := first; ; seen = d.summary() {
		if err := c.work(func() error { d.submitOpened(payments, outcomes); return nil }); err != nil {
			return err
		}
		if fresh := seen.Height != first.Height && seen.Time >= began; fresh || !slices.ContainsFunc(outcomes, isUnknownSender) {
			return nil
		}
		select {
		case <-seen.Changed:
		case <-timeout:
			doubtUnknownSenders(outcomes)
			return nil
		case <-d.stopping:
			return errStopping
		case <-c.r.Context().Done():
			return c.r.Context().Err()
		}
	}
}

func isUnknownSender(o api.Outcome) bool {
	return o.Error != nil && o.Error.Code == api.CodeUnknownSender
}

// submitOpened tries again the payments whose senders were unknown, and now have accounts.
func (d *door) submitOpened(payments []chain.Payment, outcomes []api.Outcome) {
	var again []chain.Payment
	var places []int
	for i := range outcomes {
		if !isUnknownSender(outcomes[i]) {
			continue
		}
		if _, exists, _ := d.Store.Head(payments[i].From); exists {
			again, places, outcomes[i] = append(again, payments[i]), append(places, i), api.Outcome{}
		}
	}
	d.submitSome(d.sight(again), places, outcomes)
}

func doubtUnknownSenders(outcomes []api.Outcome) {
	doubt := api.Refuse(api.CodeNotReady, "the sender has no account here, but this node has no recent block, so it may have one by now")
	for i := range outcomes {
		if isUnknownSender(outcomes[i]) {
			outcomes[i].Error = doubt
		}
	}
}
