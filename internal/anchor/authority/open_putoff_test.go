package authority

import (
	"fmt"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/keys"
)

// The changes are those of TestAChangeThatWasPutOffIsDatedByItsOwnEntry, but the anchor has only an earlier release's summary of them.
func TestOpenAnOldSummaryHoldsBackAFeeWhileItsEntryIsMissing(t *testing.T) {
	const start = chain.Time(1_800_000_000_000)
	c, due := anchortest.New(1, 1, 24*time.Hour), start.Add(3*time.Hour)
	c.Genesis.FeeAccount, c.Genesis.MaxBatch = c.Key(9).Public(), 1000
	c.ID = c.Genesis.ChainID()
	whole := anchor.NewLog(c.Genesis)
	c.Write(whole, start, anchor.Entry{Epoch: &anchor.Epoch{Ends: start.Add(c.Genesis.Epoch)}})
	c.Write(whole, start, anchor.Founding(release.Overtaking-1))
	c.Enact(whole, start, chain.Settings{"fee": "5"}, 3*time.Hour)
	c.Enact(whole, start, chain.Settings{"max_batch": "900"}, 720*time.Hour)
	c.Enact(whole, start.Add(90*time.Minute), chain.Settings{"fee": "9"}, 2*time.Hour)
	for range 20 {
		c.Write(whole, start.Add(2*time.Hour), anchor.Entry{Proof: &c.Run(whole, whole.Checkpoint(), 0, 1)[0].Header})
	}
	lateBy := func(log *anchor.Log) time.Duration {
		_, date := log.Rulebook().BeginsWith(log.Rulebook().Due(due)[0], due)
		return date.Sub(due)
	}
	old, restored := must.Get(Load(c.Genesis, c.Anchor, keys.Verifier{}, disk.NewMemory())), must.Get(Load(c.Genesis, c.Anchor, keys.Verifier{}, disk.NewMemory()))
	old.SetPeriod(anchor.Period{Batches: 6})
	must.Get(old.Direct().TakeBack(whole.Entries(0, 1000)))
	editEnactments(t, old, func(e map[string]cbor.RawMessage) { delete(e, "asked") })
	must.Pass(t, restored.Direct().SkipTo(old.Summary()))
	var wrong error
	if lateBy(whole) > 0 {
		t.Fatal("the whole log holds the fee back too")
	} else if late := lateBy(restored.log); late > 0 {
		wrong = fmt.Errorf("the fee begins %s late", late)
	}
	openbug.Expect(t, wrong)
}
