package httpapi

import (
	"context"
	"errors"
	"fmt"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/store"
)

func (c *call) fail(refusal *api.Error) {
	c.status = api.StatusOf[refusal.Code]
	c.tellCoverage()
	if refusal.Temporary() && c.isEventSource() {
		c.openStream()
		_ = c.flush(appendRefusal(nil, "unavailable", refusal)) // the stream then ends, and the browser comes again
		return
	}
	refusal.Send(c.w, c.status)
}

var (
	errNotReady = api.Refuse(api.CodeNotReady, "this node has not caught up with the chain; try again, or try another node")
	errStopping = api.Refuse(api.CodeNotReady, "this node is stopping; try another node")
)

// explain turns any error into one for a client.
func (b *backend) explain(err error, route string) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	code := api.CodeInternal
	switch is := func(target error) bool { return errors.Is(err, target) }; {
	case is(history.ErrUnknown), is(store.ErrNotFound):
		code = api.CodeNotFound
	case is(history.ErrGone), is(ledger.ErrForgotten):
		code = api.CodeGone
	case is(ledger.ErrProofTooLarge):
		code = api.CodeTooLarge
	case is(history.ErrConverted):
		code = api.CodeKeyConverted
	case is(history.ErrBadCursor):
		code = api.CodeBadRequest
	case is(history.ErrFull):
		return tryLater(err.Error())
	case isBusy(err), is(context.Canceled), is(context.DeadlineExceeded):
		code = api.CodeNotReady
	default:
		b.vitals.noteFailure(err)
		if b.past.Past != nil {
			b.past.Past.Suspect()
		}
		b.Log.Error("an API call failed", "route", route, "error", err)
		return api.Refuse(code, "this node could not read its own data; its log has the cause")
	}
	return api.Refuse(code, "%v", err)
}

// tryLater refuses a payment for as long as the header Retry-After says, which one among many lacks.
func tryLater(message string) *api.Error {
	return &api.Error{Code: api.CodeOverloaded, Message: message, RetryAfterMS: 1000}
}

func isBusy(err error) bool { return errors.Is(err, history.ErrBusy) || errors.Is(err, store.ErrBusy) }

// about says what an error is about, unless it is nil.
func about(kind string, name any, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %v: %w", kind, name, err)
}
