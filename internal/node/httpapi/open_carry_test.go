package httpapi

import (
	"errors"
	"fmt"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/archive"
)

func TestOpenBlocksAndOutlinesGrowWithACarry(t *testing.T) {
	const depth = 2 * archive.MaxOutline
	n := newTestNode(t)
	for range depth {
		n.Commit()
	}
	n.Reset()
	n.Carry(depth)
	n.Finalize(n.Head().Height)
	var wrong error
	if listed := len(get[api.Block](n, "/v1/blocks/latest").Batches); listed >= depth {
		wrong = fmt.Errorf("a block, and so its event, lists %d batches", listed)
	}
	if listed := len(get[archive.Outline](n, "/v1/outlines/0").Batches); listed >= depth {
		wrong = errors.Join(wrong, fmt.Errorf("an outline lists %d", listed))
	}
	openbug.Expect(t, wrong)
}
