package follow

import (
	"bytes"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/internal/payments/pool"
)

// Each upstream sends on what it was given last, so one that missed the newer rival would go on with the older.
func TestANewerRivalReachesTheUpstreamThatWasTheFeedBefore(t *testing.T) {
	c := historytest.New(2, 1_800_000_000_000)
	held, mark := pool.New(c.ChainID, c.Store, 100, time.Second), uint64(0)
	post := func(p chain.Payment, reserve, feed chain.Key) map[chain.Key][]byte {
		must.Pass(t, held.Submit(c.Now, &p, p.ID(c.ChainID)))
		up := &uplinks{keys: []chain.Key{reserve, feed}, posts: map[chain.Key][]byte{}}
		mark = up.offer(held, mark)
		return up.posts
	}
	first, second, older, newer := chain.Key{1}, chain.Key{2}, c.Pay(0, 1, 5, 1), c.Pay(0, 1, 6, 1)
	if sent := post(older, second, first); !bytes.Equal(sent[first], older.Append(nil)) || sent[second] != nil {
		t.Fatal("a payment with no rival must go to the feed alone")
	}
	if sent := post(newer, first, second); !bytes.Equal(sent[first], newer.Append(nil)) || !bytes.Equal(sent[second], sent[first]) {
		t.Error("the newer rival did not go to both upstreams")
	}
}
