//go:build faults

package groupmodel

import "testing"

func TestLatecomersToTwoStartsLoseNoFinalBlockAndHaltNoChain(t *testing.T) {
	chain{starts: 2, restores: 2}.mustHold(t)
}

func TestCommitsOfTwoBlocksSurviveARestore(t *testing.T) { twoBlocks.mustHold(t) }

func TestACommitSurvivesTwoRestores(t *testing.T) { twoRestores.mustHold(t) }
