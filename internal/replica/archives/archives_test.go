package archives

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
	"harbor.example/kestrel/keys"
)

const none = math.MaxUint64

func signed(after, taken uint64) wire.ArchiveMark {
	key := keys.FromSeed([32]byte{1})
	mark := wire.ArchiveMark{Key: key.Public(), After: after, Taken: taken}
	mark.Signature = key.Sign(mark.Claim(chain.Hash{}).Digest)
	mark.GapSignature = key.Sign(mark.GapClaim(chain.Hash{}).Digest)
	return mark
}

// open returns the marks of a node that has batches 101 to 150.
func open(dir disk.Dir, queue *jobstest.Queue) *Marks {
	clock := new(alarm.Alarm)
	clock.Set(1_000_000)
	return Open(Config{
		Verifier: keys.Verifier{}, Clock: clock, Jobs: queue.Runner, Dir: dir, Log: slog.New(slog.DiscardHandler),
		Kept: func() (uint64, uint64) { return 100, 150 }, Tell: func(*wire.Message) {},
	})
}

func TestANodeKeepsWhateverItHasThatAnArchiveLacks(t *testing.T) {
	altered, stripped := signed(120, 140), signed(120, 140)
	altered.After, stripped.After, stripped.GapSignature = 0, 0, chain.Signature{}
	for name, c := range map[string]struct {
		marks []wire.ArchiveMark
		least uint64
	}{
		"a peer alters the gap":             {[]wire.ArchiveMark{signed(0, 110), altered}, 110},
		"an earlier release was quicker":    {[]wire.ArchiveMark{stripped, signed(120, 140)}, 0},
		"it runs an earlier release":        {[]wire.ArchiveMark{stripped}, 140},
		"it is behind":                      {[]wire.ArchiveMark{signed(0, 110)}, 110},
		"its gap is older than this node":   {[]wire.ArchiveMark{signed(100, 140)}, 140},
		"it has skipped":                    {[]wire.ArchiveMark{signed(0, 110), signed(120, 140)}, 0},
		"it has filled the gap":             {[]wire.ArchiveMark{signed(120, 140), signed(0, 140), signed(120, 140)}, 140},
		"a peer hides the gap":              {[]wire.ArchiveMark{signed(0, 110), stripped}, 110},
		"it has lost some blocks":           {[]wire.ArchiveMark{signed(0, 50)}, 50},
		"it has lost more than there are":   {[]wire.ArchiveMark{signed(0, 49)}, none},
		"it claims what does not exist yet": {[]wire.ArchiveMark{signed(0, 151)}, none},
	} {
		dir, queue := disk.NewMemory(), jobstest.New()
		m := open(dir, queue)
		for i, mark := range c.marks {
			m.Hear(chain.Key{byte(i)}, []wire.ArchiveMark{mark})
			queue.Drain()
		}
		m.Step()
		queue.Drain()
		if before, after := m.Least(), open(dir, queue).Least(); before != c.least || after != c.least {
			t.Errorf("%s: it may prune to %d, and after a restart to %d", name, before, after)
		}
	}
}

func TestThisReleaseAndTheOneBeforeReadEachOthersMarks(t *testing.T) {
	dir, queue, mark := disk.NewMemory(), jobstest.New(), signed(90, 110)
	earlier := append(binary.BigEndian.AppendUint64(mark.Key[:], mark.Taken), mark.Signature[:]...)
	m := open(dir, queue)
	m.Hear(chain.Key{1}, []wire.ArchiveMark{mark})
	queue.Drain()
	m.Step()
	queue.Drain()
	if saved := must.Get(disk.ReadAll(dir, "archives")); !bytes.Equal(saved, earlier) {
		t.Errorf("a node that goes back finds %x", saved)
	}
	must.Do(dir.Remove(wholeFile))
	if least := open(dir, queue).Least(); least != 110 {
		t.Errorf("after an upgrade it may prune to %d", least)
	}
}
