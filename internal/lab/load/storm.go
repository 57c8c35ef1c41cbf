package load

import (
	"context"
	"math/rand/v2"
	"net/url"
	"strconv"
	"sync"
	"time"
)

const (
	stormTick = 10 * time.Millisecond
	// A storm asks after stormIDs payments, with at most stormWidth queries open to each node.
	stormIDs   = 2000
	stormWidth = 64
)

// A stormCount has its own lock, since the tracker's is held for whole blocks at a time.
type stormCount struct {
	mu       sync.Mutex
	outcomes map[string]int
	answered []int
}

// add counts a query. A 404 is an answer: only the node that holds a pending payment knows it.
func (c *stormCount) add(outcome string, at time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outcomes[outcome]++
	second := int(max(at, 0) / time.Second)
	for len(c.answered) <= second {
		c.answered = append(c.answered, 0)
	}
	if outcome == "200" || outcome == "404" {
		c.answered[second]++
	}
}

// storm asks the nodes for statuses and receipts, open loop, until ctx ends.
// A query is skipped if a second's worth are already waiting for its node.
func (r *run) storm(ctx context.Context) {
	if r.Storm == 0 {
		return
	}
	count := &stormCount{outcomes: map[string]int{}}
	rate := float64(r.Storm) / float64(r.record.Plan.parts())
	queues := make([]chan string, len(r.roster.urls))
	var askers sync.WaitGroup
	for node, address := range r.roster.urls {
		queues[node] = make(chan string, stormWidth+int(rate)/len(queues))
		for range stormWidth {
			askers.Go(func() { r.askAll(ctx, address, queues[node], count) })
		}
	}
	paths := []string{"/v1/status"}
	for begun, asked := time.Now(), 0; pause(ctx, stormTick); {
		paths = r.refreshPaths(paths)
		for due := int(time.Since(begun).Seconds() * rate); asked < due; asked++ {
			path := paths[rand.IntN(len(paths))]
			if asked%4 == 0 {
				path = paths[0]
			}
			select {
			case queues[r.roster.pick()] <- path:
			default:
				count.add("skipped", r.now())
			}
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	askers.Wait()
	r.with(func() { r.record.Traffic.Queries, r.record.Answered = count.outcomes, count.answered })
}

// refreshPaths adds the receipts of a few random sent payments, in place of others if there are enough.
func (r *run) refreshPaths(paths []string) []string {
	var numbers []uint32
	r.with(func() {
		for range min(10, r.record.Sent) {
			numbers = append(numbers, uint32(rand.IntN(r.record.Sent)))
		}
	})
	for _, p := range r.signAgain(numbers) {
		if path := "/v1/payments/" + p.id.String(); len(paths) <= stormIDs {
			paths = append(paths, path)
		} else {
			paths[1+rand.IntN(stormIDs)] = path
		}
	}
	return paths
}

func (r *run) askAll(ctx context.Context, address string, paths <-chan string, count *stormCount) {
	node, err := url.Parse(address)
	if err != nil {
		return // so its queries are skipped
	}
	a := asker{node: node}
	defer a.close()
	for path := range paths {
		switch status, err := a.ask(ctx, path); {
		case ctx.Err() != nil:
			return
		case err != nil:
			count.add("unreachable", r.now())
		default:
			count.add(strconv.Itoa(status), r.now())
		}
	}
}
