package fallback

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/view"
)

func backedBy(nodes ...byte) Backers {
	return func(k chain.Key) bool { return slices.Contains(nodes, k[0]) }
}

func TestOnceFewVotersHaveFailedSixBatchesOnlyAThirdStillRefuses(t *testing.T) {
	r := newRig(t)
	r.in.Owed = 3
	r.part(1, true)
	for _, peer := range []byte{12, 13} { // 14 is down
		r.report(peer, wire.Report{Owes: true})
	}
	expect := func(backers Backers, want view.Verdict, when string) {
		t.Helper()
		if got := r.Guard.Judge(chain.Position{Height: 20}, backers, func() (Comparison, bool) { return Comparison{Wrongs: true}, true }); got != want {
			t.Errorf("%s, the verdict on a rival is %d, want %d", when, got, want)
		}
	}
	for range 2 * refusalsInCompany {
		r.Guard.Failed(backedBy(11))
		r.Guard.Failed(backedBy(11, 12, 13))
	}
	expect(backedBy(12, 13), view.Refuse, "after rounds that failed for other causes")
	for range refusalsAlone {
		r.Guard.Failed(backedBy(11, 13))
	}
	expect(backedBy(12, 14), view.Wait, "while a third may refuse it")
	expect(backedBy(12, 13), view.Accept, "once it is alone")
}
