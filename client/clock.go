package client

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
)

// clockSlack is more than a Date header's rounding and its way here.
const clockSlack = 5 * time.Second

// readingLasts is for how long a node that has stopped answering has a say.
const readingLasts = time.Minute

// clocks keeps each node's last word of the time, newest first.
type clocks struct {
	mu       sync.Mutex
	readings []reading
}

// A reading ages by the monotonic clock, so it holds when the wall clock jumps.
type reading struct {
	node     string
	date, at time.Time
}

func (c *clocks) note(node string, response *http.Response) {
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	others := slices.DeleteFunc(c.readings, func(r reading) bool { return r.node == node })
	c.readings = slices.Insert(others, 0, reading{node, date, time.Now()})
}

// hearClocks is for a call that goes by now, and might otherwise ask too few nodes to set it right.
func (c *Client) hearClocks(ctx context.Context) {
	heard := 0
	for err := range askAll(c, c.grace(), func() bool { return heard >= c.witnesses }, func(node string) error {
		return c.call(ctx, node+"/v1/status", 0, nil, new(struct{}))
	}) {
		if err == nil {
			heard++
		}
	}
}

// now is this machine's time, moved as far as most of the nodes that have answered lately, and Config.Witnesses at least,
// say that it is wrong. Nodes judge an expiry by their own clocks, so a payment dated by a slow one would be born expired.
func (c *Client) now() time.Time {
	c.clocks.mu.Lock()
	defer c.clocks.mu.Unlock()
	now := time.Now()
	var ahead []time.Duration
	for i, r := range c.clocks.readings {
		if i < c.witnesses || c.clocks.readings[0].at.Sub(r.at) < readingLasts {
			ahead = append(ahead, r.date.Add(now.Sub(r.at)).Sub(now))
		}
	}
	needed := max(c.witnesses, len(ahead)/2+1)
	if len(ahead) < needed {
		return now
	}
	slices.Sort(ahead)
	switch least, most := ahead[len(ahead)-needed], ahead[needed-1]; {
	case least > clockSlack:
		return now.Add(least)
	case most < -clockSlack:
		return now.Add(most)
	}
	return now
}

func dated(t chain.Time) string { return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339) }
