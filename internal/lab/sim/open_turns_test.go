//go:build faults

package sim

import (
	"testing"

	"harbor.example/kestrel/internal/lab/openbug"
)

// The liars have stopped. The rest have pruned the blocks that the first turns are drawn from, and one guesses differently.
func TestOpenAWrongGuessAtTheTurnsDelaysAPayment(t *testing.T) {
	t.Parallel()
	var wrong error
	if v := Run(Options{Seed: 710284, Coalition: true}).Violation; v != nil {
		if v.Check != checkNormalWait {
			t.Fatal(v)
		}
		wrong = v
	}
	openbug.Expect(t, wrong)
}
