package anchorcopy

import (
	"encoding/binary"
	"log/slog"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
	"harbor.example/kestrel/keys"
)

// A noticeRig is an anchor's log, and a node that has saved its first entry.
type noticeRig struct {
	*Feed
	world        *anchortest.Chain
	source       *anchor.Log
	dir          *disk.Memory
	queue        *jobstest.Queue
	acknowledged int
}

func newNoticeRig() *noticeRig {
	r := &noticeRig{world: anchortest.New(3, 4, time.Minute), dir: disk.NewMemory(), queue: jobstest.New()}
	r.source = anchor.NewLog(r.world.Genesis)
	r.open()
	must.Do(r.Entries(r.add(anchor.Entry{Epoch: &anchor.Epoch{Ends: 60_000}})))
	r.queue.Drain()
	return r
}

func (r *noticeRig) open() {
	r.Feed = NewFeed(FeedConfig{
		Copy:  must.Get(Open(r.world.Genesis, keys.Verifier{}, r.dir, smallFiles)),
		Clock: &alarm.Alarm{}, Jobs: r.queue.Runner, Log: slog.New(slog.DiscardHandler), Extended: func() {}, Acknowledge: func() { r.acknowledged++ },
	})
}

func (r *noticeRig) add(entries ...anchor.Entry) []anchor.Entry {
	r.source.Seal(r.world.Anchor, 1, entries)
	r.source.Append(entries)
	return entries
}

func (r *noticeRig) sign(height chain.Height, cursor uint64) *anchor.Notice {
	return new(r.source.SignNotice(r.world.Anchor, chain.Header{Height: height, Cursor: cursor, CursorHash: r.source.CursorHash(cursor)}, 1))
}

// push returns the height of the notice that ends up on the disk.
func (r *noticeRig) push(n *anchor.Notice) chain.Height {
	must.Do(r.HearNotice(n))
	for range 3 {
		r.Step()
		r.queue.Drain()
	}
	if saved := r.SavedNotice(); saved != nil {
		return saved.Block.Height
	}
	return 0
}

func TestANoticeIsAcknowledgedOnlyOnceItAndItsEntriesAreOnDisk(t *testing.T) {
	r := newNoticeRig()
	entries := r.add(anchor.Entry{Proof: &chain.Header{Height: 1}})
	n := r.sign(2, 0)
	if r.push(n) != 0 {
		t.Fatal("it kept a notice without the checkpoint that this follows")
	}
	must.Do(r.Entries(entries))
	must.Do(r.HearNotice(n))
	if r.Step(); r.queue.Len() != 1 {
		t.Fatal("it writes the notice beside the entries")
	}
	r.queue.Drain()
	if r.Step(); r.acknowledged > 0 || r.SavedNotice() != nil {
		t.Fatal("it vouches for a notice that is not written")
	}
	r.queue.Drain()
	if r.open(); r.acknowledged != 1 || *r.SavedNotice() != *n {
		t.Errorf("after %d acknowledgements, a restart finds %+v", r.acknowledged, r.SavedNotice())
	}
}

func TestPeersCannotReplaceANoticeWithAStaleOne(t *testing.T) {
	r := newNoticeRig()
	must.Do(r.Entries(r.add(anchor.Entry{Registration: new(r.world.Registration(3, 1, 0))})))
	r.push(r.sign(5, 1))
	beforeStart, roll := r.sign(9, 1), anchor.NameRoll(r.world.ID, r.world.Anchor, 1, 0)
	if r.push(r.sign(4, 1)) != 5 || r.push(r.sign(6, 0)) != 5 {
		t.Error("it took a lower notice, or one of an earlier set")
	}
	if r.Answering(roll); r.push(beforeStart) != 5 || r.SavedRoll() != roll {
		t.Error("it took a notice during a roll call, or did not save that")
	}
	must.Do(r.Entries(r.add(anchor.Entry{Token: &chain.Hash{1}, Record: &roll})))
	if r.push(beforeStart) != 5 || r.push(r.sign(7, 1)) != 7 {
		t.Error("it took a notice from before the roll call, or none from after it")
	}
	forged := r.sign(8, 1)
	if forged.Block.Height++; r.HearNotice(forged) == nil {
		t.Error("a forgery gave no error")
	}
}

func TestANoticeThatTheLastReleaseSavedStillCounts(t *testing.T) {
	r := newNoticeRig()
	block := r.sign(5, 0).Block
	digest := chain.Digest("kestrel/anchor-notice/v1", []chain.Hash{r.world.ID, r.source.OpeningHash(0), block.Hash()}, 1)
	old := struct {
		Block     chain.Header
		Time      chain.Time
		Signature chain.Signature
	}{block, 1, r.world.Anchor.Sign(digest)}
	must.Do(disk.Replace(r.dir, promisesName, disk.Bytes(must.Get(binary.Append(nil, binary.BigEndian, old)))))
	if r.open(); r.push(nil) != 5 || binary.Size(Promises{}) > 512 {
		t.Errorf("it holds %+v, in %d bytes", r.SavedNotice(), binary.Size(Promises{}))
	}
}
