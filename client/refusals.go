package client

import (
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/tx"
)

// The order stays open after each of these, so mend the cause and repeat the call, or cancel the order.
// Any other tx.Refusal that ends a call is wrapped in the same way as ErrFunds.
var (
	ErrFunds         error = tx.RefusedFunds
	ErrNotSwitchedOn       = errors.New("the chain takes no transactions until protocol 8 is switched on; upgrade it first, and pay with the release 3a79a525 meanwhile")
)

// ErrFuture refuses an order whose date has not come.
var ErrFuture = errors.New("the order is dated in the future")

// isSpent reports a node's word that a signing can't enter as the ledger is, for a reason that a newer proof will show.
func isSpent(err error) bool {
	refusal, refused := errors.AsType[*Refusal](err)
	return refused && (slices.Contains([]api.Code{api.CodeOrderClosed, api.CodeExpired, api.CodeGone, api.CodeUnknownSender}, refusal.Code) ||
		slices.Contains([]tx.Refusal{tx.RefusedIDTaken, tx.RefusedCutover, tx.RefusedMigrate, tx.RefusedUnconverted, tx.RefusedTime,
			tx.RefusedSigners, tx.RefusedNoGrant, tx.RefusedEnded}, refusal.Refusal))
}

// isSpent also counts a rise of the fees, unless the caller has set a limit.
func (s *subject) isSpent(err error) bool {
	refusal, refused := errors.AsType[*Refusal](err)
	return isSpent(err) || refused && s.paysFeesInForce && refusal.Refusal == tx.RefusedMaxFee
}

// explainRefusal leaves a *Refusal in an error only if nothing was signed, since a node may keep what it claims to refuse.
func explainRefusal(err error, signed bool) error {
	explained := explainCause(err, signed)
	if disputed, is := errors.AsType[nodes.Disputed](err); is && !errors.As(explained, new(nodes.Disputed)) {
		disputed.Cause = explained
		return disputed
	}
	return explained
}

func explainCause(err error, signed bool) error {
	refusal, refused := errors.AsType[*Refusal](err)
	switch {
	case !refused:
		return err
	case refusal.Code == api.CodeNotSwitchedOn:
		return ErrNotSwitchedOn
	case !signed:
		return err
	case refusal.Code == api.CodeDatedAhead:
		return fmt.Errorf("%w: %s", ErrFuture, refusal.Message)
	case refusal.Refusal != "":
		return fmt.Errorf("the nodes refuse the transaction, since %w; the order stays open, so repeat it under the same ID, or cancel it", refusal.Refusal)
	}
	return errors.New("the nodes refuse the transaction, and its order may still be open: " + refusal.Message)
}
