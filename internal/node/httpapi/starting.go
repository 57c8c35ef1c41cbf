package httpapi

import (
	"context"
	"net/http"
	"time"
)

// startPatience is less than any wallet waits for the answer to a post.
const startPatience = 2 * time.Second

// becomesReady holds a post while the whole chain is starting. Its sender would find no
// better node, and would still be backing off when the first blocks are made.
func (s *server) becomesReady(r *http.Request) bool {
	now := s.summary()
	if !now.AllWait || r.Method != http.MethodPost {
		return now.Ready
	}
	ctx, cancel := context.WithTimeout(r.Context(), startPatience)
	defer cancel()
	for ; !now.Ready; now = s.summary() {
		select {
		case <-now.Changed:
		case <-ctx.Done():
			return false
		case <-s.stopping:
			return false
		}
	}
	return true
}
