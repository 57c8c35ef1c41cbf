package anchor_test

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
)

func TestASummarySaysWhereEachResetCutTheChain(t *testing.T) {
	c := anchortest.New(3, 3, 4*time.Second)
	life, whole, log := anchortest.NewLife(c, start), anchor.NewLog(c.Genesis), anchor.NewLog(c.Genesis)
	life.Token = &chain.Hash{1}
	entries := life.Run(20 * time.Minute)
	whole.Append(entries)
	log.Append(entries)
	for s := log.Summarize(c.Anchor, tiny); s != nil; s = log.Summarize(c.Anchor, tiny) {
		for fork := range whole.Fork() + 1 {
			if cut, known := s.Cut(fork); known != (fork < s.Last.Proof.Fork) || (known && cut != whole.Base(fork+1)) {
				t.Fatalf("a summary of fork %d says of fork %d: %v, %+v", s.Last.Proof.Fork, fork, known, cut)
			}
		}
		must.Pass(t, log.StartFrom(s))
	}
	if log.FirstFork() < 3 || !slices.Equal(log.Lineage(), whole.Lineage()) {
		t.Errorf("the summaries reached fork %d, with the lineage %v", log.FirstFork(), log.Lineage())
	}
}
