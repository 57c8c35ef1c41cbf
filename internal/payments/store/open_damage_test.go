package store

import (
	"errors"
	"testing"

	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/lab/openbug"
)

func TestOpenAStartStopsAtDamageInTheNewestFileOfBatches(t *testing.T) {
	w, dir, line := sample(t)
	newest := must.Get(w.open(t, dir).batches.locate(line[8].ref().ID)).record
	disktest.Rewrite(t, dir, reclog.FileName(batchLog, newest.Segment), flip(int(newest.Offset)+bodyOffset))
	_, err := w.openBare(dir)
	if err != nil && !errors.Is(err, reclog.ErrDamaged) {
		t.Fatal(err)
	}
	openbug.Expect(t, err)
}
