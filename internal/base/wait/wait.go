// Package wait owns the pauses that a context can cut short.
package wait

import (
	"context"
	"time"
)

// For waits for d, and returns the cause if ctx has ended.
func For(ctx context.Context, d time.Duration) error { return ForOr(ctx, d, nil) }

// ForOr is For, but also stops waiting when wake is closed.
func ForOr(ctx context.Context, d time.Duration, wake <-chan struct{}) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-wake:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
