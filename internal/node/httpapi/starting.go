package httpapi

import (
	"context"
	"net/http"
	"strings"
	"time"

	"harbor.example/kestrel/api"
)

// startPatience is less than any wallet waits for the answer to a post.
const startPatience = 2 * time.Second

// becomesReady holds a post while the whole chain is starting. Its sender would find no
// better node, and would still be backing off when the first blocks are made.
func (b *backend) becomesReady(r *http.Request) bool {
	now := b.summary()
	if !now.AllWait || r.Method != http.MethodPost {
		return now.Ready
	}
	ctx, cancel := context.WithTimeout(r.Context(), startPatience)
	defer cancel()
	for ; !now.Ready; now = b.summary() {
		select {
		case <-now.Changed:
		case <-ctx.Done():
			return false
		case <-b.stopping:
			return false
		}
	}
	return true
}

// SetNoRoom notes whether the start waits for room on the disk.
func (c *Contact) SetNoRoom(waits bool) { c.noRoom.Store(waits) }

// StartWarnings are those of a node that has no overview, since it is not loaded. Any client may be shown them.
func (c *Contact) StartWarnings() []Warning {
	return failuresOf(func(v verdict) {
		v.warn(c.noRoom.Load(), diskLow, "Its disk is full, and it has nothing left to delete. It goes on once space is freed.")
		if signer := c.Signer(); signer != nil && signer.Failure != "" {
			discreet := *signer
			discreet.Failure = "its log has the cause"
			(&Overview{Signer: &discreet}).judgeSigner(v)
		}
	})
}

func (b *backend) notReady() error {
	if causes := b.Contact.StartWarnings(); b.History == nil && len(causes) > 0 {
		return api.Refuse(api.CodeNotReady, "this node can't start. %s", strings.TrimSuffix(causes[0].Message, "."))
	}
	return errNotReady
}
