package tx_test

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx/txtest"
)

func TestACostIsWhatAnItemTakesOfABatch(t *testing.T) {
	payer := txtest.Payer{Chain: chain.Hash{1}, Signer: keys.TestWallet("cost", 0)}
	for shape, want := range map[txtest.Shape]chain.Cost{
		txtest.Plain:       {Work: 1, Openings: 1, Room: 1},
		txtest.OneTransfer: {Work: 1, Openings: 2, Room: 3},
		txtest.Rows:        {Work: 1000, Openings: 1001, Room: 1002},
		txtest.Imports:     {Work: 1000, Openings: 1001, Room: 1000},
		txtest.Passkeys:    {Work: 64, Openings: 2, Room: 64},
	} {
		item := payer.Shaped(shape, 0, 1_800_000_000)
		batch := txtest.BatchOf(item)
		if want.Entries, want.Bytes = batch.Len(), batch.Size(); item.Cost() != want {
			t.Errorf("%s costs %+v, want %+v", shape, item.Cost(), want)
		}
		if both := chain.CostOf([]chain.Payment{item, item}); both.Bytes != 2*want.Bytes || both.Room != 2*want.Room {
			t.Errorf("two of %s cost %+v", shape, both)
		}
	}
}
