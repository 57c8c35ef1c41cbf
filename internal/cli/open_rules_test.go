package cli

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
)

// An idle chain makes one block a second, whatever its block_interval, so a registration can miss such a deadline.
func TestOpenAnEpochOfOneSecondNeedsNoDrasticFlag(t *testing.T) {
	inForce := (&chain.Genesis{Fee: 1, Epoch: time.Minute, BlockInterval: chain.DefaultBlockInterval, MaxValidators: 150, MaxBatch: 1 << 19}).Rules().Settings()
	var wrong error
	if (drasticFlag{}).checkMild(inForce, chain.Settings{"epoch": "1s"}) == nil {
		wrong = errors.New("it passes with no flag")
	}
	openbug.Expect(t, wrong)
}
