package httpapi

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"harbor.example/kestrel/api"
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
