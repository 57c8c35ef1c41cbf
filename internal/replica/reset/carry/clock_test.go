package carry

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/replica/reset/view"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx/txtest"
)

func TestALongCheckStopsTheCarrysClockOnlyIfTheOrphanIsGood(t *testing.T) {
	for good, timeouts := range map[bool]int{true: 0, false: 1} {
		r := newRig(t)
		headers, cert := r.Run(2, 1)
		r.Learn(headers, false)
		r.keep(cert)
		r.Known[headers[0].ID()] = view.Batch{Header: headers[0], InHand: true}
		r.Settle()
		r.Idle(int(2 * carryWait / time.Second))
		if p := r.Progress(); p.Timeouts > 0 || p.Done {
			t.Fatalf("it gave up during its own check: %+v", p)
		}
		r.Learn(headers[:1], good)
		if r.Idle(1); r.Progress().Timeouts != timeouts {
			t.Errorf("with a good orphan %t it timed out %d times", good, r.Progress().Timeouts)
		}
	}
}

func TestADownloadThatKeepsUpIsNotGivenUpWhateverItsBatchesHold(t *testing.T) {
	const bytesPerSecond, secondsEach = 7 << 20, 3
	for _, shape := range txtest.Shapes {
		one := txtest.BatchOf(txtest.Payer{Signer: keys.TestWallet("carry", 0)}.Shaped(shape, 0, 1_800_000_000))
		r, items := newRig(t), bytesPerSecond*secondsEach/one.Size()
		headers, cert := r.RunWith(20, uint32(items*one.Len()), 1)
		r.Learn(headers, false)
		r.keep(cert)
		for _, header := range headers {
			r.Idle(secondsEach)
			r.Known[header.ID()] = view.Batch{Header: header, Stored: true, Attached: items * len(one.Attached)}
			r.Changed()
		}
		if r.Progress().Timeouts > 0 {
			t.Errorf("it gave up batches of %s", shape)
		}
	}
}
