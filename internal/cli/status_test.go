package cli_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/node/httpapi"
	"harbor.example/kestrel/internal/replica"
)

// An honest cluster never signs twice, so a stand-in node serves the evidence.
func TestStatusShowsEvidenceAndTheCarry(t *testing.T) {
	liar, at := chain.Key{7}, chain.Position{Fork: 1, Height: 9, Step: chain.Prevote}
	overview := httpapi.Overview{ChainID: chain.Hash{1}, Name: "x\x1b[2J", Evidence: 1, NewEvidence: true, Status: replica.Status{Fork: 4, Carry: &replica.CarryStatus{From: 100, Tip: 130, Target: 900}}}
	overview.Warnings = overview.Warn()
	answers := map[string]any{
		"/v1/overview": overview,
		"/v1/validators": httpapi.Validators{TotalStake: 500, VotingStake: 400, Quorum: 334, Validators: []httpapi.Validator{
			{Voter: replica.Voter{Key: chain.Key{1}, Stake: 400}, Voting: true}, {Voter: replica.Voter{Key: liar, Stake: 100, Linked: true, LastVote: 8}},
		}, Uptimes: map[chain.Key]httpapi.Uptime{{1}: {UpMS: 60_000, WatchedMS: 60_000}, liar: {UpMS: 45_000, WatchedMS: 60_000}}},
		"/v1/resets":   api.Resets{Resets: []api.PastReset{{Reset: api.Reset{Fork: 1}, Time: 1000, Partial: true}}},
		"/v1/evidence": api.Evidence{Evidence: []chain.Equivocation{{Validator: liar, First: chain.Vote{Ballot: chain.Ballot{Position: at}}}}},
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answers[r.URL.Path] == nil {
			w.WriteHeader(http.StatusNotFound)
		}
		_ = json.NewEncoder(w).Encode(answers[r.URL.Path])
	}))
	defer node.Close()
	s := shell{t: t, dir: t.TempDir()}
	out := s.says("status --node "+node.URL, "WARNING: A validator has signed twice", liar.String()+" at fork 1 height 9 round 0 prevote", "30 of 800",
		"resets 4", "before 1970-01-01T00:00:01Z: fork 0 to 1",
		"stake 400 of 500; 66 more can fail not voting 070000000000, stake 100, linked, last voted at height 8 uptime 070000000000, 75.0% of 1m0s blocks")
	if strings.Contains(out, "\x1b") {
		t.Errorf("the node's text reached the terminal raw: %q", out)
	}
	s.says("status --json --node "+node.URL, `"validator": "`+liar.String())
	s.fails("status --node "+node.URL+"/elsewhere", "is it a Kestrel node?")
}

func TestAnotherServersAnswerIsNotAllIsWell(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{"ok": true}`)) }))
	defer other.Close()
	shell{t: t, dir: t.TempDir()}.fails("status --check --node "+other.URL, "is it a Kestrel node?")
}
