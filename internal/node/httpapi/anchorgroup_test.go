package httpapi

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/group"
)

func TestTheAnchorsMembersAreShownWithoutTheirURLs(t *testing.T) {
	asked := 0
	n := newTestNode(t, func(cfg *Config) {
		cfg.AnchorGroup = func(context.Context) (*api.AnchorGroup, error) {
			asked++
			return &api.AnchorGroup{SeenBy: "a", Leader: "a", Members: []api.AnchorMember{{Name: "a", URL: "http://10.0.0.1:1", Role: "leader"}}}, nil
		}
	})
	const readers = 20
	for range readers {
		if g := get[api.AnchorGroup](n, "/v1/anchor"); g.Leader != "a" || g.Members[0].URL != "" {
			t.Fatalf("got %+v", g)
		}
	}
	if asked == readers {
		t.Error("each reader made a call to the anchor")
	}

	silent := newTestNode(t, func(cfg *Config) {
		cfg.AnchorGroup = func(context.Context) (*api.AnchorGroup, error) { return nil, errors.New("10.0.0.1 refused") }
	})
	wantRefusal(t, silent.do(http.MethodGet, "/v1/anchor", nil), 503, api.CodeNotReady, "did not say")
}

func TestAShortListOfMembersIsSeenHoweverItsURLsAreWritten(t *testing.T) {
	apart, together := []string{"http://a:7100", "http://b:7100", "http://c:7100"}, []string{"http://a:1", "http://a:2", "http://a:3"}
	for _, c := range []struct {
		roster   []string
		list     string
		unlisted int
	}{
		{apart, "http://a:7100/", 2}, {apart, "https://A:7443", 2}, {apart, "http://nodes:KEY@a:7100", 2},
		{apart, "https://a:7443,https://b:7443", 0}, {apart, "https://balancer", 0},
		{together, "http://nodes:KEY@a:1", 2}, {together, "http://a:9", 0},
	} {
		var seats []group.Seat
		for _, url := range c.roster {
			seats = append(seats, group.Seat{Name: url, URL: url, Votes: true})
		}
		if got := unlistedAmong(seats, api.SplitURLs(c.list)); len(got) != c.unlisted {
			t.Errorf("%s lacks %v", c.list, got)
		}
	}
}
