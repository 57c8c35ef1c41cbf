package anchor_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// proveOn writes enough proofs for a summary of all before them.
func proveOn(c *anchortest.Chain, log *anchor.Log) {
	for range 3 {
		block := log.Child(log.Checkpoint(), 0)
		block.Tip.Seq += tiny.Batches
		c.Write(log, log.Time().Add(tiny.Age+time.Second), anchor.Entry{Proof: &block})
	}
}

func TestABuildReadsOnUntilAVersionThatItLacksBegins(t *testing.T) {
	c, next := anchortest.New(4, 4, epoch), release.Newest()+1
	whole, reader := begunLog(c), anchor.NewLog(c.Genesis)
	id := c.Enact(whole, start, chain.Settings{"protocol": fmt.Sprint(next)}, 0)
	must.Get(reader.Extend(verifier, whole.Entries(0, 100)))
	if reader.Allows(next) || !reader.Allows(release.FirstProtocol) {
		t.Errorf("version %d is on before it has begun", reader.Protocol())
	}

	c.Write(whole, start, anchor.RuleStep{ID: id}.Entry(anchor.RulesBegun))
	proveOn(c, whole)
	_, read := reader.Extend(verifier, whole.Entries(0, 100))
	joined := anchor.NewLog(c.Genesis).StartFrom(whole.Summarize(c.Anchor, tiny))
	if !errors.Is(read, anchor.ErrTooOld) || !errors.Is(joined, anchor.ErrTooOld) || reader.Checkpoint().Height > 0 || !whole.Allows(next) {
		t.Errorf("a reader got %v and block %d, and a joiner %v", read, reader.Checkpoint().Height, joined)
	}
}
