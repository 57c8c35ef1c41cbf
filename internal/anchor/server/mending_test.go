package server_test

import (
	"net"
	"reflect"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

const firstFile = "anchor-000001.log"

// agedDisk has a log of several files, of which a start reads only the last.
func agedDisk(c *anchortest.Chain) (*disk.Memory, []anchor.Entry) {
	dir, entries := disk.NewMemory(), anchortest.NewLife(c, chain.TimeOf(time.Now())).Run(150*time.Minute)
	log := must.Get(reclog.Open(dir, reclog.Name{Chain: c.ID, Log: "anchor"}, 256<<10, nil))
	for i := range entries {
		must.Get(log.Append(codec.Encode(&entries[i])))
	}
	must.Do(log.Sync())
	must.Do(must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, dir)).Shelf().Check(func() error { return nil }))
	return dir, entries
}

func withBadBit(t *testing.T, whole *disk.Memory) *disk.Memory {
	dir := whole.Clone()
	disktest.Rewrite(t, dir, firstFile, func(data []byte) []byte { data[len(data)/2]++; return data })
	return dir
}

// holds reports that a copy of the member's disk has some entries, and finds each registration among them.
func (m *member) holds(entries []anchor.Entry) bool {
	a := must.Get(authority.Load(m.Genesis, m.Anchor, keys.Verifier{}, m.dir.Clone()))
	if got, _ := a.Shelf().Entries(0, len(entries), a.Log().Len()); !reflect.DeepEqual(got, entries) {
		return false
	}
	var seq uint64
	for _, e := range entries {
		if e.Registration != nil {
			if got, _, err := a.Shelf().Registration(seq, a.Log().Len()); err != nil || got.Index != e.Index {
				m.Fatalf("registration %d is entry %d, not %d: %v", seq, got.Index, e.Index, err)
			}
			seq++
		}
	}
	return seq > 0
}

func TestANewDiskGetsWhatTheLeaderCantReadFromAnotherMember(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := anchortest.New(4, 4, time.Minute)
	whole, entries := agedDisk(c)
	members := startGroupOn(t, c, withBadBit(t, whole), whole, disk.NewMemory())
	if fresh := members[2]; !fresh.holds(entries) {
		t.Error("a member votes with a gap that it need not have")
	}
	for _, m := range members {
		m.eventually("named the damage", func() bool { return strings.HasPrefix(m.status().Damage, "anchor-1: ") })
	}
}

func TestAGapIsFilledOnceAMemberWithTheEntriesComes(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := anchortest.New(4, 4, time.Minute)
	whole, entries := agedDisk(c)
	members := startGroupOn(t, c, withBadBit(t, whole), withBadBit(t, whole), disk.NewMemory())
	mended, fresh := members[1], members[2]
	hasGap := func() bool { return fresh.status().Group.Member("anchor-3").LostBefore > 0 }
	fresh.eventually("told of its gap", hasGap)

	mended.must(mended.stop())
	mended.startOn(must.Get(net.Listen("tcp", strings.TrimPrefix(mended.url, "http://"))), whole)
	fresh.eventually("filled its gap", func() bool { return !hasGap() && fresh.holds(entries) })
}
