package trust

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

func TestAnotherHistoryIsBelievedOnlyIfItLosesNoFinalBlock(t *testing.T) {
	world := anchortest.New(1, 1, time.Hour)
	seconds := map[*authority.Authority]*chain.Header{}
	// history anchors a block for each letter, which names its batch.
	history := func(began chain.Time, batches string) *authority.Authority {
		a := must.Get(authority.Open(world.Genesis, world.Anchor, keys.Verifier{}, disk.NewMemory(), began))
		for i, name := range []byte(batches) {
			block := a.Log().Child(a.Log().Checkpoint(), 0)
			block.Tip = chain.BatchRef{ID: chain.Hash{name}, Seq: uint64(i + 1)}
			must.Pass(t, a.Direct().Prove(began, []chain.Certificate{world.Commit(a.Log(), block)}))
			if i <= 1 {
				seconds[a] = &block
			}
		}
		return a
	}
	var serving atomic.Pointer[authority.Authority]
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a := serving.Load()
		if r.URL.Path == "/v1/first-proof" {
			if seconds[a] == nil {
				http.NotFound(w, r)
				return
			}
			entry := anchor.Entry{Proof: seconds[a]}
			entry.Signature = world.Anchor.Sign(entry.Digest(world.ID))
			_ = json.NewEncoder(w).Encode(entry)
			return
		}
		if !r.URL.Query().Has("challenge") {
			http.NotFound(w, r)
			return
		}
		terms, since := a.Log().Terms(0), min(must.Get(strconv.ParseUint(r.FormValue("since"), 10, 64)), a.Log().Len())
		must.Do(terms.Challenge.UnmarshalText([]byte(r.FormValue("challenge"))))
		terms.Since = anchor.Prefix{Len: since, Hash: a.Log().HashAt(since)}
		terms.Signature = world.Anchor.Sign(terms.Digest(world.ID))
		terms.ListValidators()
		_ = json.NewEncoder(w).Encode(terms)
	}))
	defer site.Close()
	members := remote.NewClient(site.URL, chain.Key{})
	defer members.Close()
	c := New(nodes.New(world.Genesis, []string{site.URL}, 1, 3*time.Second, site.Client()), members, world.Genesis.Anchor)
	others := map[string]*authority.Authority{"an old backup": history(1, "a"), "as long": history(2, "ax"), "longer": history(2, "axy")}
	silent, later := history(2, "axy"), history(2, "axy")
	third := later.Log().Checkpoint()
	seconds[silent], seconds[later] = nil, &third
	others["longer, and gives no proof"], others["longer, and proves only a later batch"] = silent, later
	first, restored := history(1, "ab"), history(2, "abc")
	serving.Store(first)
	seen := must.Get(c.FreshTerms(t.Context(), 0))
	refuses := func(name string, other *authority.Authority) {
		serving.Store(other)
		if _, err := c.FreshTerms(t.Context(), 0); !errors.Is(err, anchor.ErrDiverged) {
			t.Fatalf("%s: got %v", name, err)
		}
	}
	for name, other := range others {
		refuses(name, other)
	}
	seen.Fork++
	seen.Checkpoint.Fork++
	refuses("one that has lost a fork that has anchored", restored)
	seen.Checkpoint.Fork--
	if terms := must.Get(c.FreshTerms(t.Context(), 0)); c.terms.Load() != terms {
		t.Error("the client does not hold the restored anchor to its new log")
	}
}
