package load

import (
	"slices"
	"testing"

	"harbor.example/kestrel/tx"
)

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
