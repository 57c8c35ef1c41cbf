//go:build faults

package groupmodel

import "testing"

func TestLatecomersToTwoStartsLoseNoFinalBlockAndHaltNoChain(t *testing.T) {
	chain{starts: 2, restores: 2}.mustHold(t)
}
