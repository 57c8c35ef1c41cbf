package client

import "time"

// rests keeps one call from posting to an overloaded node sooner than that node has asked.
type rests map[string]rest

type rest struct {
	refusal *Refusal
	until   time.Time
}

func (r rests) note(node string, busy *Refusal) {
	if busy != nil {
		wait := time.Duration(min(busy.RetryAfterMS, longestHold.Milliseconds())) * time.Millisecond
		r[node] = rest{busy, time.Now().Add(wait)}
	}
}

// check returns the node's last 429, while that still holds.
func (r rests) check(node string) error {
	if time.Now().Before(r[node].until) {
		return r[node].refusal
	}
	return nil
}
