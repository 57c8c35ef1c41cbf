package startup

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/signer"
)

func TestQuestionsDoNotGrowWithThePeersThatCannotAnswerYet(t *testing.T) {
	for peers, want := range map[int]int{100: 2500, 500: 4000, 1000: 4000} {
		r := newRig(t, signer.Marks{})
		r.linked = nil
		for i := range peers {
			r.linked = append(r.linked, chain.Key{1, byte(i), byte(i >> 8)})
		}
		asked := 0
		for end := r.Now.Add(10 * time.Second); r.Now < end; r.Now = r.Now.Add(50 * time.Millisecond) {
			asked += len(r.step().Ask)
		}
		if asked != want {
			t.Errorf("%d peers were asked %d times in 10 s, want %d", peers, asked, want)
		}
	}
}
