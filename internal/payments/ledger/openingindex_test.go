package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func genesisOfFile(file []byte, feeAccount chain.Key) *chain.Genesis {
	return &chain.Genesis{FeeAccount: feeAccount, LedgerRoot: must.Get(Root(ReadOpening(bytes.NewReader(file)), feeAccount))}
}

func TestAnIndexGivesEveryOpeningBalanceWithItsProof(t *testing.T) {
	const size = api.GenesisRunSize
	for _, count := range []int{0, 1, 16, 17, size - 1, size, size + 1, 2*size + 33} {
		family := TestWallets{Family: "index", Count: count, Balance: 7}
		var wallets []Wallet
		for wallet, err := range family.Derive {
			must.Pass(t, err)
			wallets = append(wallets, wallet)
		}
		var named, plain bytes.Buffer
		must.Pass(t, family.Write(&named))
		must.Pass(t, WriteOpening(&plain, Wallets(wallets)))
		messy := "\ufeff" + strings.TrimSpace(strings.ReplaceAll(plain.String(), "\n", ",\r\n\n# a note\n"))
		for form, file := range map[string][]byte{"named": named.Bytes(), "plain": plain.Bytes(), "messy": []byte(messy)} {
			for _, listsFeeAccount := range slices.Compact([]bool{false, count > 0}) {
				want := append(slices.Clone(wallets), Wallet{Address: chain.Key{9}})
				if listsFeeAccount {
					want = wallets
				}
				g := genesisOfFile(file, want[len(want)-1].Address)
				x, got := must.Get(IndexOpening(t.Context(), bytes.NewReader(file), g)), []Wallet(nil)
				for len(got) < len(want) {
					run := must.Get(api.ReadGenesisRun(must.Get(x.Run(bytes.NewReader(file), uint64(len(got)))).Append(nil), g.LedgerRoot))
					for i, address := range run.Addresses {
						got = append(got, Wallet{address, run.Accounts[i].Balance})
					}
				}
				if !slices.Equal(got, want) {
					t.Errorf("a %s file of %d gives %d other accounts", form, count, len(got))
				}
			}
		}
	}
}

func TestAnIndexRefusesAFileThatIsNotTheChains(t *testing.T) {
	line := func(balance int) []byte { return fmt.Appendf(nil, "%s,%d\n", chain.Key{1}, balance) }
	g := genesisOfFile(line(5), chain.Key{9})
	for _, file := range [][]byte{line(6), nil, []byte("nonsense\n")} {
		if _, err := IndexOpening(t.Context(), bytes.NewReader(file), g); err == nil {
			t.Errorf("%q is indexed", file)
		}
		if _, err := must.Get(IndexOpening(t.Context(), bytes.NewReader(line(5)), g)).Run(bytes.NewReader(file), 0); err == nil {
			t.Errorf("a file that has become %q is served", file)
		}
	}
}
