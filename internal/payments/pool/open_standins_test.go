package pool

import (
	"errors"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/payments/ledger"
)

func TestOpenAnOlderRivalPaysWhileTheNewerWaitsForARation(t *testing.T) {
	r := newRig(t, roomy)
	older := pay(1, 0)
	r.hand(0, older)
	spread := ledger.NewLot(chain.Hash{}, r.cut(0, roomy), nil)
	newer := older
	newer.To = key(7)
	r.closed[newer.To], r.cuts.saved.openings = true, 0
	r.hand(1, newer)

	lineup := r.NewLineup(1, roomy, usualRation)
	lineup.AddStandIns(spread, ledger.ReadList(chain.Hash{}, r.StandIns()[r.runs]), roomy)
	lineup.Add(spread)
	var wrong error
	if slices.Contains(lineup.Take(), older) {
		wrong = errors.New("the older payment enters the batch")
	}
	openbug.Expect(t, wrong)
}
