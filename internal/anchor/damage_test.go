package anchor_test

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
)

func TestAFileFromABackupThatWasTooEarlyIsNamed(t *testing.T) {
	life, entries, whole := oldHome(150 * time.Minute)
	a := wantWhole(t, life, whole, entries)
	must.Pass(t, a.Shelf().Check(func() error { return nil }))
	numbers := must.Get(reclog.Numbers(whole, "anchor"))
	for _, number := range []uint32{1, uint32(len(numbers) - 1)} {
		// The copy is as the anchor left it after a sync, so its header says that it is whole.
		name, early := reclog.FileName("anchor", number), disk.NewMemory()
		data := must.Get(disk.ReadAll(whole, name))
		must.Pass(t, disk.Replace(early, name, disk.Bytes(data[:len(data)/2])))
		must.Get(reclog.Open(early, reclog.Name{Chain: life.ID, Log: "anchor"}, 1<<30, func(reclog.Ref, []byte) error { return nil }))
		must.Pass(t, disk.Replace(whole, name, disk.Bytes(must.Get(disk.ReadAll(early, name)))))

		wantError(t, a.Shelf().Check(func() error { return nil }), name+" is damaged: it lacks entries")
		unsummarized := whole.Clone()
		must.Pass(t, unsummarized.Remove("start"))
		_, err := authority.Load(life.Genesis, life.Anchor, verifier, unsummarized)
		wantError(t, err, name+" is damaged: it lacks entries")
		must.Pass(t, disk.Replace(whole, name, disk.Bytes(data)))
	}
}

func TestAShortFileIsNamedThoughTheNextStartsWithAGap(t *testing.T) {
	life, entries, dir := oldHome(10 * time.Minute)
	whole := anchor.NewLog(life.Genesis)
	whole.Append(entries)
	whole.Append(life.Run(30 * time.Minute))
	a := must.Get(authority.Load(life.Genesis, life.Anchor, verifier, dir))
	numbers, summary := must.Get(reclog.Numbers(dir, "anchor")), whole.Summarize(life.Anchor, anchor.Period{Batches: 900})
	full := must.Get(reclog.Open(dir, reclog.Name{Chain: life.ID, Log: "anchor"}, 1, func(reclog.Ref, []byte) error { return nil }))
	must.Get(full.Append(summary.GapRecord(a.Log().Len())))
	must.Pass(t, full.Sync())
	if summary.Len() <= a.Log().Len() || len(must.Get(reclog.Numbers(dir, "anchor"))) != len(numbers)+1 {
		t.Fatal("no gap starts a file")
	}
	must.Pass(t, a.Shelf().Check(func() error { return nil }))

	name, early := reclog.FileName("anchor", numbers[len(numbers)-1]), disk.NewMemory()
	data := must.Get(disk.ReadAll(dir, name))
	must.Pass(t, disk.Replace(early, name, disk.Bytes(data[:len(data)/2])))
	must.Get(reclog.Open(early, reclog.Name{Chain: life.ID, Log: "anchor"}, 1<<30, func(reclog.Ref, []byte) error { return nil }))
	must.Pass(t, disk.Replace(dir, name, disk.Bytes(must.Get(disk.ReadAll(early, name)))))
	wantError(t, a.Shelf().Check(func() error { return nil }), name+" is damaged: it lacks entries")
}

func TestADamagedTableIsNamedStopsNothingAndIsRebuilt(t *testing.T) {
	life, entries, whole := oldHome(150 * time.Minute)
	wantWhole(t, life, whole, entries)
	for _, name := range []string{"departed", "index"} {
		dir := whole.Clone()
		a := wantWhole(t, life, dir, entries)
		disktest.Rewrite(t, dir, name, func(data []byte) []byte { data[0]++; return data })
		wantError(t, a.TableCheck()(), name+" is damaged")
		var failures error
		for i := range life.Left {
			_, err := a.Stakes.Standing(life.Key(i).Public())
			failures = errors.Join(failures, err)
		}
		if errors.Is(failures, reclog.ErrDamaged) != (name == "departed") || a.Err() != nil {
			t.Fatalf("%s: look-ups gave %v, and the anchor %v", name, failures, a.Err())
		}
		must.Pass(t, wantWhole(t, life, dir, entries).TableCheck()())
	}
}
