package httpapi

import (
	"encoding/json"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/archive"
)

func TestBlocksAndOutlinesNeedNotGrowWithACarry(t *testing.T) {
	slow.NeedsFaultsTag(t)
	const depth = archive.OutlineBatches + maxPage + 5
	n := newTestNode(t)
	for range depth {
		n.Commit()
	}
	n.Reset()
	next := n.events("?batches=1", "")
	n.Carry(depth)
	n.Finalize(n.Head().Height)
	var told api.Block
	for e := next(); told.Height != n.Head().Height; e = next() {
		must.Pass(t, json.Unmarshal([]byte(e.data), &told))
	}
	for _, listed := range [][]chain.Hash{told.Batches, get[api.Block](n, "/v1/blocks/latest?batches=1").Batches} {
		if len(listed) != 1 || listed[0] != n.Head().Tip.ID {
			t.Errorf("a block or its event lists %d batches, want only its tip", len(listed))
		}
	}
	// The second archive takes the carry from the first.
	for range 2 {
		if listed := len(get[archive.Outline](n, "/v1/outlines/0").Batches); listed > archive.OutlineBatches {
			t.Errorf("an outline lists %d batches", listed)
		}
		n.keepArchive()
		if kept := len(must.Get(n.server.past.Past.Block(n.Head().Height)).Batches); kept != depth {
			t.Errorf("the archive has %d of the carry's %d batches", kept, depth)
		}
	}
}
