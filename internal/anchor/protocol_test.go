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
	c.Write(whole, start, anchor.Founding(release.Newest()))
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

func TestANewChainStartsOnTheVersionThatItsLogNames(t *testing.T) {
	c := anchortest.New(4, 4, epoch)
	whole, reader, joiner := begunLog(c), anchor.NewLog(c.Genesis), anchor.NewLog(c.Genesis)
	c.Write(whole, start, anchor.Founding(release.Newest()))
	c.ChangeRules(whole, start, chain.Settings{"block_interval": "7ms"})
	proveOn(c, whole)
	must.Get(reader.Extend(verifier, whole.Entries(0, 100)))
	must.Do(joiner.StartFrom(whole.Summarize(c.Anchor, tiny)))
	for _, log := range []*anchor.Log{reader, joiner} {
		if _, kept := log.Fact(anchor.FoundingKind); !kept {
			t.Error("nothing tells a build from before such facts that it is too old")
		}
		if log.Protocol() != release.Newest() || log.Rulebook().Newest() != log.Rules() {
			t.Errorf("the rules in force are %+v, and the newest %+v", log.Rules(), log.Rulebook().Newest())
		}
	}
}

func TestTheAnchorAloneCanNotSwitchARunningChain(t *testing.T) {
	c := anchortest.New(4, 4, epoch)
	whole := begunLog(c)
	proveOn(c, whole)
	c.Write(whole, whole.Time(), anchor.Founding(release.Newest()))
	if _, err := anchor.NewLog(c.Genesis).Extend(verifier, whole.Entries(0, 100)); err == nil {
		t.Error("a reader took a late first protocol")
	}
}

func TestABuildIsTooOldForAChainThatStartsPastIt(t *testing.T) {
	c := anchortest.New(4, 4, epoch)
	whole := begunLog(c)
	c.Write(whole, start, anchor.Founding(release.Newest()+1))
	if _, err := anchor.NewLog(c.Genesis).Extend(verifier, whole.Entries(0, 100)); !errors.Is(err, anchor.ErrTooOld) {
		t.Errorf("got %v", err)
	}
}
