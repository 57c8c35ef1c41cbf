package nodes

import (
	"time"

	"harbor.example/kestrel/api"
)

// Rests keeps one call from posting to an overloaded node sooner than that node has asked.
type Rests map[string]rest

type rest struct {
	refusal *api.Error
	until   time.Time
}

func (r Rests) Note(node string, busy *api.Error) {
	if busy != nil {
		r[node] = rest{busy, time.Now().Add(retryAfter(busy))}
	}
}

func retryAfter(busy *api.Error) time.Duration {
	if busy == nil {
		return 0
	}
	return time.Duration(min(busy.RetryAfterMS, LongestHold.Milliseconds())) * time.Millisecond
}

// Check returns the node's last 429, while that still holds.
func (r Rests) Check(node string) error {
	if time.Now().Before(r[node].until) {
		return r[node].refusal
	}
	return nil
}

// LongestHold bounds one long poll, and so how long a node that stalls can delay a wait.
const LongestHold = 30 * time.Second
