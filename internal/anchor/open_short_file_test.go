package anchor_test

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/lab/openbug"
)

// As TestAFileFromABackupThatWasTooEarlyIsNamed, but the next file starts with a restore's gap.
func TestOpenAShortFileBeforeAGapPassesTheCheck(t *testing.T) {
	life, entries, dir := oldHome(10 * time.Minute)
	whole := anchor.NewLog(life.Genesis)
	whole.Append(entries)
	whole.Append(life.Run(30 * time.Minute))
	a := must.Get(authority.Load(life.Genesis, life.Anchor, verifier, dir))
	numbers, summary := must.Get(reclog.Numbers(dir, "anchor")), whole.Summarize(life.Anchor, anchor.Period{Batches: 900})
	full := must.Get(reclog.Open(dir, reclog.Name{Chain: life.ID, Log: "anchor"}, 1, func(reclog.Ref, []byte) error { return nil }))
	must.Get(full.Append(summary.Record()))
	must.Pass(t, full.Sync())
	if summary.Len() <= a.Log().Len() || len(must.Get(reclog.Numbers(dir, "anchor"))) != len(numbers)+1 {
		t.Fatal("no gap starts a file")
	}

	name, early := reclog.FileName("anchor", numbers[len(numbers)-1]), disk.NewMemory()
	data := must.Get(disk.ReadAll(dir, name))
	must.Pass(t, disk.Replace(early, name, disk.Bytes(data[:len(data)/2])))
	must.Get(reclog.Open(early, reclog.Name{Chain: life.ID, Log: "anchor"}, 1<<30, func(reclog.Ref, []byte) error { return nil }))
	must.Pass(t, disk.Replace(dir, name, disk.Bytes(must.Get(disk.ReadAll(early, name)))))
	var wrong error
	if a.Shelf().Check(func() error { return nil }) == nil {
		wrong = errors.New(name + " has lost half of its entries, and the check finds nothing")
	}
	openbug.Expect(t, wrong)
}
