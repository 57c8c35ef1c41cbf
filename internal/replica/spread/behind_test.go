package spread

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
)

func TestANodeThatIsFarBehindPullsNoRunsFromTheProposer(t *testing.T) {
	far := chainstate.Tempo(1).In(farBehind)
	for behind, want := range map[uint64]bool{far: true, far + 1: false} {
		voter, leader := newRigOf(self, 8000, equalStakes...), newRigOf(proposer, 8000, equalStakes...)
		leader.show(2, runOf(0, 200, 0))
		leader.confirm()
		for _, r := range []*rig{voter, leader} {
			r.state.JumpTo(chain.Header{Tip: chain.BatchRef{ID: chain.Hash{1}, Seq: behind}})
		}
		voter.takePart(t, leader.lastPart())
		pulled := false
		if voter.follow(func(Send) { pulled = true }); pulled != want {
			t.Errorf("%d batches behind, it pulled runs: %t", behind, pulled)
		}
	}
}
