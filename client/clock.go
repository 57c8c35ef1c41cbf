package client

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
)

// clockSlack is more than a Date header's rounding and its way here.
const clockSlack = 5 * time.Second

// clocks keeps how far each node's clock is ahead of this machine's.
type clocks struct {
	mu    sync.Mutex
	ahead map[string]time.Duration
}

func (c *clocks) note(host string, response *http.Response) {
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ahead[host] = time.Until(date)
}

// now is this machine's time, moved as far as Config.Witnesses nodes say that it is wrong.
// Nodes judge an expiry by their own clocks, so a payment dated by a slow one would be born expired.
func (c *Client) now() time.Time {
	c.clocks.mu.Lock()
	defer c.clocks.mu.Unlock()
	var ahead []time.Duration
	for _, lead := range c.clocks.ahead {
		ahead = append(ahead, lead)
	}
	slices.Sort(ahead)
	switch n := len(ahead); {
	case n >= c.witnesses && ahead[n-c.witnesses] > clockSlack:
		return time.Now().Add(ahead[n-c.witnesses])
	case n >= c.witnesses && ahead[c.witnesses-1] < -clockSlack:
		return time.Now().Add(ahead[c.witnesses-1])
	}
	return time.Now()
}

func dated(t chain.Time) string { return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339) }
