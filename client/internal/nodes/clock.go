package nodes

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

// ClockSlack is more than a Date header's rounding and its way here.
const ClockSlack = 5 * time.Second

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

func (c *clocks) heard() (nodes []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.readings {
		nodes = append(nodes, r.node)
	}
	return nodes
}
