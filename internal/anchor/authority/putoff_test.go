package authority

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/keys"
)

// editEnactments changes each enactment in the anchor's saved summary.
func editEnactments(t *testing.T, a *Authority, edit func(map[string]cbor.RawMessage)) {
	var fold map[string]cbor.RawMessage
	var enacted []map[string]cbor.RawMessage
	must.Pass(t, cbor.Unmarshal(a.summary.Fold, &fold))
	must.Pass(t, cbor.Unmarshal(fold["enacted"], &enacted))
	for _, e := range enacted {
		edit(e)
	}
	fold["enacted"] = must.Get(cbor.Marshal(enacted))
	a.summary = a.log.SignSummary(a.key, anchor.Summary{Last: a.summary.Last, Fold: must.Get(cbor.Marshal(fold))})
	must.Pass(t, a.saveStart())
}

// A fee of 5 is due in three hours. A fee of 9 has a notice of two hours, and is put off by a distant change.
func TestAChangeThatWasPutOffIsDatedByItsOwnEntry(t *testing.T) {
	const start = chain.Time(1_800_000_000_000)
	due, period := start.Add(3*time.Hour), anchor.Period{Batches: 6}
	summaries := map[string]func(map[string]cbor.RawMessage){
		"with no date": func(e map[string]cbor.RawMessage) { delete(e, "asked") },
		"with the earliest": func(e map[string]cbor.RawMessage) {
			if e["asked"] != nil {
				e["asked"] = must.Get(cbor.Marshal(start.Add(2 * time.Hour)))
			}
		},
	}
	for form, edit := range summaries {
		for enactedAfter, isRepair := range map[time.Duration]bool{30 * time.Minute: true, 90 * time.Minute: false} {
			c := anchortest.New(1, 1, 24*time.Hour)
			c.Genesis.FeeAccount, c.Genesis.MaxBatch = c.Key(9).Public(), 1000
			c.ID = c.Genesis.ChainID()
			whole, dir := anchor.NewLog(c.Genesis), disk.NewMemory()
			c.Write(whole, start, anchor.Entry{Epoch: &anchor.Epoch{Ends: start.Add(c.Genesis.Epoch)}})
			c.Write(whole, start, anchor.Founding(release.Overtaking-1))
			c.Enact(whole, start, chain.Settings{"fee": "5"}, 3*time.Hour)
			c.Enact(whole, start, chain.Settings{"max_batch": "900"}, 720*time.Hour)
			c.Enact(whole, start.Add(enactedAfter), chain.Settings{"fee": "9"}, 2*time.Hour)
			goOn := func() *Authority {
				a := must.Get(Load(c.Genesis, c.Anchor, keys.Verifier{}, dir))
				a.SetPeriod(period)
				for range 20 {
					c.Write(whole, start.Add(2*time.Hour), anchor.Entry{Proof: &c.Run(whole, whole.Checkpoint(), 0, 1)[0].Header})
				}
				must.Get(a.Direct().TakeBack(whole.Entries(a.log.Len(), 1000)))
				return a
			}
			editEnactments(t, goOn(), edit)
			upgraded, joiner := goOn(), anchor.NewLog(c.Genesis)
			must.Pass(t, joiner.StartFrom(upgraded.Summary()))
			for name, log := range map[string]*anchor.Log{"the anchor": upgraded.log, "its next summary": joiner} {
				if _, date := log.Rulebook().BeginsWith(log.Rulebook().Due(due)[0], due); (date > due) != isRepair {
					t.Errorf("after a summary %s, and a change after %s, %s begins the fee after %s", form, enactedAfter, name, date.Sub(start))
				}
			}
		}
	}
}
