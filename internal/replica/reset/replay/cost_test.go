package replay

import (
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/replica/reset/view"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx/txtest"
)

// partShaped has the node hold orphans that each take some room with items of one shape. It returns what each costs.
func (r *rig) partShaped(shape txtest.Shape, length, room int) ([]chain.BatchHeader, chain.Cost) {
	item := txtest.Payer{Signer: keys.TestWallet("replay", 0)}.Shaped(shape, 0, 1_800_000_000)
	r.items = slices.Repeat([]chain.Payment{item}, room/item.Room())
	cost := chain.CostOf(r.items)
	headers, cert := r.RunWith(length, uint32(cost.Entries), 1)
	for _, header := range headers {
		r.Known[header.ID()] = view.Batch{Header: header, Stored: true, Attached: cost.Bytes - cost.Entries*chain.EntrySize}
	}
	r.keep(cert)
	return headers, cost
}

func TestAReplayHoldsAsMuchOfEachShape(t *testing.T) {
	for _, shape := range txtest.Shapes {
		r := newRig(t)
		r.in.Resumes = true
		_, each := r.partShaped(shape, 64, largestBatch/2)
		// It must hold more than may wait, or the window would never move on.
		if held := r.Held() / len(r.items) * each.Room; held <= ledger.MostWaiting+largestBatch || held > mostHeld+largestBatch {
			t.Errorf("it holds a room of %d in %s", held, shape)
		}
		if read := len(r.read) * each.Bytes; read > chain.MostContent(mostHeld+largestBatch) {
			t.Errorf("it has read %d bytes of %s", read, shape)
		}
	}
}

// That ledger moves the window on only once so many transactions wait, whatever their size.
func TestOnProtocol8AReplayHoldsAllThatMayWait(t *testing.T) {
	r := newRig(t)
	if r.partShaped(txtest.Rows, 64, largestBatch/2); r.Held() != 64*len(r.items) {
		t.Errorf("it holds %d payrolls of %d", r.Held(), 64*len(r.items))
	}
}

func TestAnInstalmentOfAnyShapeFitsTheDiskAndTheRound(t *testing.T) {
	for _, shape := range txtest.Shapes {
		r := newRig(t)
		r.in.Resumes = true
		headers, each := r.partShaped(shape, 40, 5000)
		r.owe(headers, pausing)
		r.quorumReads(headers, headers[39].Seq)
		for bytes, want := range map[int]int{0: chain.ReplayLimit(0) / each.Room, 3*each.Bytes + 1: 3} {
			if tries := r.Turn.Tries(Round{Bytes: bytes}); len(tries) != 1 || len(tries[0].Orphans) != want {
				t.Errorf("with %d bytes it tries %+v of %s, want %d orphans", bytes, r.tried(Round{Bytes: bytes}), shape, want)
			}
		}
	}
}
