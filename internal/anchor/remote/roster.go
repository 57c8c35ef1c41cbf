package remote

import (
	"context"
	"net/http"
	"sync"
)

// RosterPath takes the body of the log's newest members entry.
const RosterPath = "/v1/members/list"

// ShowRoster tells every member who the others are, in case one is a backup from before they came.
func (c *Client) ShowRoster(ctx context.Context, body []byte) {
	var calls sync.WaitGroup
	for _, m := range c.members.all {
		calls.Go(func() { // it is shown again while there is no leader
			_ = c.attempt(ctx, m, &call{method: http.MethodPost, path: RosterPath, encoded: body, timeout: probeTimeout}, new(struct{}))
		})
	}
	calls.Wait()
}
