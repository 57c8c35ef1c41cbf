package anchorcopy

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/keys"
)

const smallFiles = 2048

// A copy that version 1 wrote keeps a summary, forgets, reads on, skips and forgets again. Power fails at each write in turn.
func TestNoPowerCutLosesAnEntryThatIsStillNeeded(t *testing.T) {
	world := anchortest.New(3, 3, 4*time.Second)
	entries := anchortest.NewLife(world, 1).Run(3 * time.Minute)
	source := anchor.NewLog(world.Genesis)
	source.Append(entries)
	var summaries []*anchor.Summary
	for range 4 {
		summaries = append(summaries, source.Summarize(world.Anchor, anchor.Period{Batches: 30}))
		must.Do(source.StartFrom(summaries[len(summaries)-1]))
	}
	old, held := disk.NewMemory(), summaries[0].Len()+5
	store := must.Get(reclog.Open(old, reclog.Name{Chain: world.ID, Log: "anchor"}, smallFiles, nil))
	for i := range held {
		must.Get(store.Append(codec.Encode(&entries[i])))
	}
	must.Do(store.Sync())

	for writes := 0; ; writes++ {
		dir := old.Clone()
		c := must.Get(Open(world.Genesis, keys.Verifier{}, dir, smallFiles))
		dir.FailAfter(writes, syscall.EIO)
		saved, failed := held, false
		for _, step := range []func() (Job, error){
			func() (Job, error) { return c.Keep(summaries[0]) },
			func() (Job, error) { return c.Forget(summaries[0].Last.Proof.Height) },
			func() (Job, error) { return c.Extend(entries[held : held+3]) },
			func() (Job, error) {
				return c.SkipTo(summaries[2], summaries[2].BridgeFrom(anchor.Prefix{Len: c.log.Len(), Hash: c.log.Hash()}, world.ID, world.Anchor))
			},
			func() (Job, error) { return c.Extend(entries[c.log.Len():]) },
			func() (Job, error) { return c.Keep(summaries[3]) },
			func() (Job, error) { return c.Forget(chain.Height(1 << 40)) },
		} {
			if failed = must.Get(step())() != nil; failed {
				break
			}
			saved = c.log.Len()
		}
		after := must.Get(Open(world.Genesis, keys.Verifier{}, dir.Crash(rand.New(rand.NewPCG(uint64(writes), 0))), smallFiles))
		log := after.Log()
		if log.Len() < saved || log.First() > c.log.First() || log.Hash() != entries[log.Len()-1].Hash(world.ID) {
			t.Fatalf("after %d writes it holds entries %d to %d, and had saved %d to %d", writes, log.First(), log.Len(), c.log.First(), saved)
		}
		if base := after.Base(); log.First() > 0 && base.Last.Index != log.First() {
			t.Fatalf("after %d writes it could not hand back its summary", writes)
		}
		if !failed {
			if first, _ := after.store.Segments(); log.First() != summaries[3].Last.Index || first < 8 {
				t.Errorf("it still starts at entry %d, in file %d", log.First(), first)
			}
			return
		}
	}
}

func TestTheProofOfEveryKeptBlockStays(t *testing.T) {
	world := anchortest.New(3, 3, time.Minute)
	c := must.Get(Open(world.Genesis, keys.Verifier{}, disk.NewMemory(), smallFiles))
	must.Get(c.Extend(anchortest.NewLife(world, 1).Run(time.Minute)))
	s := c.log.Summarize(world.Anchor, anchor.Period{Batches: 10})
	must.Get(c.Keep(s))
	oldest := s.Last.Proof.Height - 2
	if must.Get(c.Forget(oldest)); c.log.ProofOf(oldest) == nil {
		t.Error("the proof of the oldest kept block is gone")
	}
	if must.Get(c.Forget(oldest + 2)); c.log.ProofOf(oldest) != nil || c.log.ProofOf(oldest+2) == nil {
		t.Errorf("the log starts at entry %d, and the summary ends at %d", c.log.First(), s.Last.Index)
	}
}
