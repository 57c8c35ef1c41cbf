package pool

import (
	"errors"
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
	newer.Amount, r.cuts.saved.overdrafts = 2*plenty, 0
	r.hand(1, newer)

	lineup := r.NewLineup(1, roomy, usualRation)
	lineup.AddStandIns(spread, ledger.ReadList(chain.Hash{}, r.StandIns()[r.runs]), roomy)
	lineup.Add(spread)
	var wrong error
	if lineup.Take()[0] == older {
		wrong = errors.New("the older payment comes first in the batch")
	}
	openbug.Expect(t, wrong)
}
