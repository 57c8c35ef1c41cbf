package load

import (
	"slices"
	"sync/atomic"
	"testing"

	"harbor.example/kestrel/tx"
)

func TestJobsDoNotPileUpWhileNothingIsFinal(t *testing.T) {
	o, final := &office{run: &run{tracker: &tracker{record: &Record{}}}, open: make(chan struct{}, 3)}, make(chan struct{})
	var begun atomic.Int32
	job := func() { begun.Add(1); <-final }
	for range 10 {
		o.begin(job)
	}
	close(final)
	o.tasks.Wait()
	o.begin(job)
	o.tasks.Wait()
	if got := begun.Load(); got != 4 || o.record.Traffic.JobsLeftOut != 7 {
		t.Errorf("%d jobs began and %d were left out; want three while they were held, and one afterwards", got, o.record.Traffic.JobsLeftOut)
	}
}

// A large chain's wallets are so poor that a payroll's rows can outweigh the payer's share of a firm.
func TestOneTopUpCoversAPoorPayersRowsHoweverPoorTheWallets(t *testing.T) {
	for _, wealth := range []uint64{poorShare, 1 << 40} {
		rows := slices.Repeat([]tx.Transfer{{Amount: 100}}, 56)
		given := (&office{wealth: wealth}).outOfReach(rows)
		if all := 55*100 + rows[55].Amount; all <= given || all > 2*given {
			t.Errorf("with a wealth of %d, the rows need %d, and each funding gives %d", wealth, all, given)
		}
	}
}
