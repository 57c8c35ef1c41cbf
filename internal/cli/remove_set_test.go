package cli

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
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
