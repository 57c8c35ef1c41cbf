package keeper

import (
	"context"
	"fmt"

	"harbor.example/kestrel/client/internal/book"
	"harbor.example/kestrel/client/internal/nodes"
)

// A Present waits for the seq of the anchor's checkpoint, as of a call's start or later. What lies beyond that is new to the call, by no clock.
type Present func() (seq uint64, err error)

// Present asks the anchor in the background, until it answers or ctx ends, so that a cancel can send its stop meanwhile.
func (k *Keeper) Present(ctx context.Context) Present {
	var seq uint64
	var err error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		err = nodes.Retry(ctx, func() error {
			terms, err := k.trust.FreshTerms(ctx, 0)
			if err != nil {
				return fmt.Errorf("ask the anchor for its checkpoint: %w", nodes.Plain(err))
			}
			seq = terms.Checkpoint.Tip.Seq
			return nil
		})
	}()
	return func() (uint64, error) {
		<-answered
		return seq, err
	}
}

// Check is a step's error for a sight from before the checkpoint.
func (p Present) Check(s book.Sight) error {
	seq, err := p()
	if err == nil && s.Seq < seq {
		return fmt.Errorf("it is behind: batch %d is anchored, and not yet final there", seq)
	}
	return err
}
