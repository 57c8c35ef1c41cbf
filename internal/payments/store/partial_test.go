package store

import (
	"slices"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func TestNothingInAPartialFileIsTrusted(t *testing.T) {
	w := newWorld(t, 16*leastPartialPieces, 1)
	tip := w.child(w.root)
	source, height := w.snapshotted(t, disk.NewMemory(), tip), tip.block().Height
	feed := func(d *Download, most int) (fetched int) {
		for ; fetched < most && !d.Done(); fetched++ {
			must.Pass(t, d.Accept(must.Get(source.Piece(uint64(height), slices.Max(d.Missing(8))))))
		}
		return fetched
	}
	begun := disk.NewMemory()
	feed(w.open(t, begun).NewDownload(tip.block()), 100)
	name := snapshotName{height, tip.ref().Seq}.String() + partialSuffix
	for at := int64(0); at < must.Get(must.Get(begun.Open(name)).Size()); at += 9973 {
		dir := begun.Clone()
		must.Get(must.Get(dir.Open(name)).WriteAt(slices.Repeat([]byte{byte(at)}, 600), at))
		b := w.open(t, dir)
		d := b.NewDownload(tip.block())
		if fetched := feed(d, 1000); fetched > 40 || b.PartialSnapshot() != height {
			t.Fatalf("with damage at %d, %d pieces were fetched", at, fetched)
		}
		must.Pass(t, b.Restore(d, Shortfall{}))
		b = w.open(t, dir)
		w.wantState(t, b.Final, tip)
		if b.PartialSnapshot() != 0 {
			t.Fatal("the partial file is left")
		}
	}
}

func TestADownloadOutlivesItsPartialFile(t *testing.T) {
	w, dir := newWorld(t, 16*leastPartialPieces, 1), disk.NewMemory()
	tip := w.child(w.root)
	b := w.open(t, dir)
	d := fetch(t, b, w.snapshotted(t, disk.NewMemory(), tip), tip.block())
	must.Pass(t, b.DropPartialSnapshot(), b.Restore(d, Shortfall{}))
	w.wantState(t, w.open(t, dir).Final, tip)
}
