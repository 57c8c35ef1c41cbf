package load

import (
	"context"
	"time"

	"harbor.example/kestrel/internal/base/wait"
)

// pause waits, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration) bool { return wait.For(ctx, d) == nil }
