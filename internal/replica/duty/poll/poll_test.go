package poll_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/replica/duty/poll"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestAHoldingCountsOnlyWhatIsSaved(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	c.Register(4, 1)
	n.ReadAnchor()
	roll := chain.Hash{1}
	if held := n.Poll.Holding(); n.Poll.Prepare(roll) || held.Len != c.Log.Len() || held.Saved != held.Len-1 {
		t.Fatalf("before the writes it holds %+v", held)
	}
	c.Settle()
	if held := n.Poll.Holding(); !n.Poll.Prepare(roll) || held.Saved != held.Len || held.Roll != roll || !held.Able {
		t.Errorf("after them it holds %+v", held)
	}
}

func TestANodeWhoseChainIsClosedCountsInNoRollCall(t *testing.T) {
	c := replicatest.Running(t)
	n := c.Nodes[0]
	n.Poll.Prepare(chain.Hash{1})
	c.Settle()
	open := n.Poll.Holding()
	if err := n.Poll.BlockLog.Close(); err != nil {
		t.Fatal(err)
	}
	if closed := n.Poll.Holding(); open.HasPartner() || closed.Partner != n.ID {
		t.Errorf("it answers %+v, and with its chain closed %+v", open, closed)
	}
}

func TestEntriesGoBackFromWhereTheAnchorLacksThem(t *testing.T) {
	c := replicatest.New(t)
	n := c.Nodes[0]
	for key := range 5 {
		c.Register(10+key, 1)
	}
	n.ReadAnchor()
	expect := func(page remote.HandBack, want ...uint64) {
		t.Helper()
		if !slices.EqualFunc(page.Entries, want, func(e anchor.Entry, index uint64) bool { return e.Index == index }) {
			t.Errorf("the page has %d entries, want those at %v", len(page.Entries), want)
		}
	}
	short, _ := n.Poll.HandBack(n.Poll.Holding(), 2, 2)
	expect(short, 2, 3)
	diverged, _ := n.Poll.HandBack(n.Poll.Holding(), 50, 2)
	expect(diverged, 5)
	expect(n.Poll.Refill(5, 2), 3, 4)
	expect(n.Poll.Refill(1, 2), 0)
	expect(n.Poll.Refill(0, 2))
	expect(n.Poll.Refill(7, 2))
}

func TestASummaryPastTheLogIsFetchedFirstAndOnce(t *testing.T) {
	var summaries poll.Summaries
	summary, first, second := &anchor.Summary{Last: anchor.Entry{Index: 9}}, remote.Page{Summarized: 10}, remote.Page{Summarized: 10}
	if got := summaries.Complete(&first, 5, 0); got != poll.FetchFirst {
		t.Fatalf("past the log it gives %v", got)
	}
	summaries.Fetched(&first, &remote.Page{Summary: summary})
	if got := summaries.Complete(&second, 6, 0); got != poll.FetchNothing || first.Summary != summary || second.Summary != summary {
		t.Errorf("the second time it gives %v", got)
	}
	for summarized, want := range map[uint64]poll.Fetch{0: poll.FetchAside, 10: poll.FetchNothing} {
		if got := summaries.Complete(&remote.Page{Summarized: 10}, 10, summarized); got != want {
			t.Errorf("within a log that is summarized to %d it gives %v", summarized, got)
		}
	}
}

func TestABodyGrowsUntilARequestIsLost(t *testing.T) {
	size := poll.FirstBodySize()
	first := size.Bytes()
	for i, step := range []struct {
		took time.Duration
		err  error
		want int
	}{
		{want: 2 * first}, {took: time.Minute, want: 2 * first}, {err: &api.Error{}, want: 2 * first}, {err: io.EOF, want: first}, {want: first},
	} {
		size.Learn(step.took, step.err)
		if size.Bytes() != step.want {
			t.Fatalf("after request %d it is %d bytes, want %d", i, size.Bytes(), step.want)
		}
	}
}
