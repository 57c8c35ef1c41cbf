package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// Each letter is a validator: v votes, c votes but is cut off from the anchor, and d is down. The first is removed.
func TestOnlyADeadKeyIsRemovedFromASetThatKeepsNoQuorum(t *testing.T) {
	for set, allowed := range map[string]bool{
		"vvvv": true, "dvvv": true, "ddvv": true,
		"vvvd": false, "vvvdd": false, "vvcd": false, "cvvd": false,
	} {
		var heard []remote.Candidate
		for i, state := range set {
			heard = append(heard, remote.Candidate{Key: chain.Key{byte(i + 1)}, Stake: 100, Seated: true, Up: state != 'd', Able: state == 'v'})
		}
		if err := checkHeard(heard[0].Key, heard); (err == nil) != allowed {
			t.Errorf("%s: got %v", set, err)
		}
	}
}

// Two of four validators don't reach the anchor, and their last votes outlast the command's patience.
func TestARemovalWaitsOutTheLastVotesOfDeadKeys(t *testing.T) {
	slow.Test(t)
	defer func(was time.Duration) { removalPatience = was }(removalPatience)
	removalPatience = 0
	for _, dead := range []bool{true, false} {
		calls := 0
		anchor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			var heard []remote.Candidate
			for i := range 4 {
				v := remote.Candidate{Key: chain.Key{byte(i + 1)}, Stake: 100, Seated: true, Up: i > 1, Able: i > 1}
				if !v.Up && (!dead || calls == 0) {
					v.Up, v.VoteLapses = true, 100
				}
				heard = append(heard, v)
			}
			calls++
			must.Do(json.NewEncoder(w).Encode(heard))
		}))
		client, remove := remote.NewClient(anchor.URL, chain.Key{}), &removeCommand{}
		remove.Key = chain.Key{1}
		if err := remove.checkSetAfter(t.Context(), client); (err == nil) != dead {
			t.Errorf("dead is %v: got %v", dead, err)
		}
		client.Close()
		anchor.Close()
	}
}
