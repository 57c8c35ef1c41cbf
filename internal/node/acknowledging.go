package node

import (
	"context"

	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/replica"
)

// acknowledgementsAtOnce covers a long round trip at ten blocks a second. More would pile up behind a frozen leader, and then fall on the next.
const acknowledgementsAtOnce = 3

func (e *env) startAcknowledging() {
	e.unsent = make(chan remote.Holding, 1)
	for range acknowledgementsAtOnce {
		e.calls.Go(func() {
			for {
				select {
				case <-e.ctx.Done():
					return
				case held := <-e.unsent:
					e.acknowledge(held)
				}
			}
		})
	}
}

// Acknowledge lets only the newest holding wait, since that covers those before it.
func (e *env) Acknowledge(held remote.Holding) {
	select {
	case <-e.unsent:
	default:
	}
	e.unsent <- held
}

func (e *env) acknowledge(held remote.Holding) {
	ctx, cancel := context.WithTimeout(e.ctx, replica.ProofTimeout)
	defer cancel()
	if signed, err := held.SignedThrough(e.chainID, e.key); err == nil {
		_ = e.anchor.Acknowledge(ctx, signed) // the next poll says it again
	}
}
