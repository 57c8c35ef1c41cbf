package spread

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// Each run is a pick, and a part with too many would be refused by every voter.
func TestAVoterCanFollowAPartThatNamesManyTinyRuns(t *testing.T) {
	const batch, tiny, honest = 1 << 17, 8300, 100
	for _, stake := range []chain.Stake{1, 999} {
		for name, nonce := range map[string]uint64{"behind a gap": 5, "paying": 0} {
			stakes := append(slices.Clone(equalStakes), stake)
			leader, voter := newRigOf(proposer, batch, stakes...), newRigOf(self, batch, stakes...)
			for _, r := range []*rig{leader, voter} {
				for i := range tiny {
					r.show(20, runOf(1000+i, 1, nonce))
				}
				r.show(3, runOf(0, honest, 0))
			}
			leader.confirm()
			var part wire.Message
			if err := codec.Decode(codec.Encode(leader.lastPart()), &part); err != nil {
				t.Fatal(err)
			}
			voter.takePart(t, &part)
			voter.execute(voter.follow(func(Send) { t.Error("the voter pulls runs that it was shown") }))
			if voter.nonces[pay(honest-1, 0).From] != 1 {
				t.Errorf("%s, with a stake of %d: the voter's draft lacks the honest payments", name, stake)
			}
		}
	}
}
