package ledger

import (
	"math"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

func TestMovementsKeepTheBalancesEqualToTheSupply(t *testing.T) {
	alice, stranger := ledgertest.Address(0), ledgertest.Address(9)
	opening := chain.Movement{Kind: chain.MovementOpening, Amount: 130}
	deposit := func(to chain.Key, amount uint64) chain.Movement {
		return chain.Movement{Kind: chain.MovementDeposit, To: to, Amount: amount}
	}
	claim := func(to chain.Key, amount uint64) chain.Movement {
		return chain.Movement{Kind: chain.MovementClaim, To: to, Amount: amount}
	}
	type all = []chain.Movement
	for name, c := range map[string]struct {
		movements all
		sum       uint64
		refusal   string
	}{
		"deposits open an account once": {movements: all{opening, deposit(stranger, 1), deposit(alice, 2), deposit(stranger, 4)}, sum: 137},
		"claims empty an exit":          {movements: all{opening, claim(alice, 10), claim(alice, 20)}, sum: 100},
		"a claim makes room":            {movements: all{opening, claim(alice, 30), deposit(alice, math.MaxUint64-100)}, sum: math.MaxUint64},
		"a false opening":               {movements: all{{Kind: chain.MovementOpening, Amount: 131}}, refusal: "add up to 130"},
		"claims overdraw an exit":       {movements: all{opening, claim(alice, 10), claim(alice, 21)}, refusal: "exit that holds 20"},
		"a claim with no exit":          {movements: all{opening, claim(stranger, 1)}, refusal: "exit that holds 0"},
		"the supply overflows":          {movements: all{opening, deposit(stranger, math.MaxUint64-129)}, refusal: "room for only"},
	} {
		t.Run(name, func(t *testing.T) {
			s := must.Get(Open(Wallets([]Wallet{{alice, 100}, {chain.ExitOf(alice), 30}}), chain.LedgerRules{Fee: 2, FeeAccount: ledgertest.FeeAccount}, chain.BatchRef{}))
			batch, before := new(chain.Batch), s.Root()
			for i, m := range c.movements {
				batch.Body = chain.AppendEntry(batch.Body, new(m.Entry(uint64(i))), chain.Paid)
			}
			change, err := s.Execute(batch)
			if (err != nil) != (c.refusal != "") || (err != nil && !strings.Contains(err.Error(), c.refusal)) {
				t.Fatalf("got %v, want refusal %q", err, c.refusal)
			} else if err != nil {
				return
			}
			s.Apply(chain.BatchRef{Seq: 1}, change, nil)
			if s.Sum() != c.sum || s.Book().Supply.Total != c.sum {
				t.Errorf("the balances add up to %d, and the supply is %+v", s.Sum(), s.Book().Supply)
			}
			if s.Undo(chain.BatchRef{}, []*Change{change}); s.Root() != before {
				t.Error("undoing it leaves another root")
			}
		})
	}
}
