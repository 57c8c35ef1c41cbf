package store

import (
	"fmt"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

// A carry is anchored, and the node crashes before its next snapshot.
func TestOpenARestartAfterACarryIsAnchoredExecutesItAgain(t *testing.T) {
	w, dir := orderWorld(t, 50, 4), disk.NewMemory()
	line, b := w.line(w.root, 8), w.open(t, dir)
	tip := line[8]
	left := func() uint64 { return tip.Header.Seq - w.check(t, w.open(t, dir.Crash(w.rng)).Head, 0).Header.Seq }
	addAll(t, b, line)
	if must.Pass(t, b.SaveHead(must.Get(b.Freeze(tip.ref())))); left() > 0 {
		t.Fatal("a start makes no use of the saved head")
	}
	var wrong error
	if must.Pass(t, b.Finalize(tip.block())); left() > 0 {
		wrong = fmt.Errorf("a start must execute %d batches, and before they were anchored none", left())
	}
	openbug.Expect(t, wrong)
}
