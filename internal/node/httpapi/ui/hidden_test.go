package ui_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/node/httpapi/ui"
	"harbor.example/kestrel/internal/replica"
)

func TestAFollowersPageDoesNotCountAHiddenValidatorAsDown(t *testing.T) {
	slow.Test(t)
	chromium := findChromium(t)
	follower := http.NewServeMux()
	follower.Handle("/", ui.Handler())
	follower.HandleFunc("/v1/validators", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(httpapi.Validators{TotalStake: 400, VotingStake: 300, Quorum: 267, Validators: []httpapi.Validator{
			{Voter: replica.Voter{Key: chain.Key{1}, Stake: 300}, Voting: true}, {Voter: replica.Voter{Key: chain.Key{2}, Stake: 100, OutOfSight: true}},
		}})
	})
	node := httptest.NewServer(follower)
	defer node.Close()
	page := openTab(t, chromium, node.URL)
	page.see("#voting", "33 more can fail")
	if said := page.MustElement("#voting").MustText(); !strings.Contains(said, "leaves out a hidden stake of 100") {
		t.Errorf("the page says %q", said)
	}
}
