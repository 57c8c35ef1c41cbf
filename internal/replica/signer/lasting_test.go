package signer

import (
	"errors"
	"math/rand/v2"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// The power fails at each write in turn, on both volumes. The record is then the last one, or any earlier copy.
func TestAWitnessOnADiskPassesNoRecordThatLacksASignature(t *testing.T) {
	key, chainID := keys.Generate(), chain.Hash{1}
	for seed := range uint64(200) {
		dir, volume, dice := disk.NewMemory(), disk.NewMemory(), rand.New(rand.NewPCG(seed, 0))
		s := must.Get(Open(dir, volume, chainID, key))
		must.Pass(t, s.Mark(Marks{}))
		writesLeft := int(seed % 20)
		fuse := func(disk.Op, string) error {
			if writesLeft--; writesLeft < 0 {
				return errors.New("no power")
			}
			return nil
		}
		dir.SetHook(fuse)
		volume.SetHook(fuse)
		var copies []*disk.Memory
		var signed chain.Height
		for ; signed < 3; signed++ {
			copies = append(copies, dir.Crash(dice))
			if _, err := s.Sign(chain.Ballot{Position: chain.Position{Height: signed + 1, Step: chain.Prevote}}); err != nil {
				break
			}
		}
		for i, copied := range append(copies, dir.Crash(dice)) {
			record := must.Get(Open(copied, volume.Crash(dice), chainID, key)).Record()
			if !record.Recovering && record.Last.Height < signed {
				t.Fatalf("seed %d: a record of height %d passed after a vote at %d", seed, record.Last.Height, signed)
			}
			if record.Recovering && i == len(copies) && writesLeft >= 0 {
				t.Fatalf("seed %d: the last record is doubted, though no write was under way", seed)
			}
		}
	}
}
