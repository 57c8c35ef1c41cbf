package remote

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// A balancer gives each call to the next member.
type balancer struct {
	*toyGroup
	members int64
	turn    atomic.Int64
}

func (b *balancer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Host = string(rune('a' + b.turn.Add(1)%b.members))
	answer, err := b.toyGroup.RoundTrip(r)
	if err == nil {
		answer.Header.Set(MembersHeader, strconv.FormatInt(b.members, 10))
	}
	return answer, err
}

func behindABalancer(members int64) (*toyGroup, *Client) {
	g, _ := newToyGroup(make([]fault, members)...)
	c := NewClient("http://balancer", chain.Key{})
	c.members.http.Transport = &balancer{toyGroup: g, members: members}
	return g, c
}

func TestAFrozenMemberBehindABalancerCostsACallUnderASecond(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		g, c := behindABalancer(3)
		must.Get(c.Entries(t.Context(), 0))
		g.setAfter(0, frozen, "a")
		time.Sleep(time.Millisecond)
		for range 6 {
			began := time.Now()
			if _, err := c.Entries(t.Context(), 0); err != nil || time.Since(began) >= time.Second {
				t.Fatalf("after %s: %v", time.Since(began), err)
			}
		}
	})
}

func TestASlowAnchorGetsFewCopiesOfACallAndASingleOneNone(t *testing.T) {
	for members, want := range map[int64]int{1: 1, 3: 4} {
		inBubble(t, func(t *testing.T) {
			g, c := behindABalancer(members)
			must.Get(c.Entries(t.Context(), 0))
			g.hold = 9 * time.Second
			if must.Get(c.Entries(t.Context(), 0)); g.callsTo("abc")-1 != want {
				t.Errorf("%d members got %d copies", members, g.callsTo("abc")-1)
			}
		})
	}
}
