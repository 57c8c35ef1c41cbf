package launch

import (
	"fmt"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/keys"
)

func TestAnExportOpensTheChainThatTheSameSheetDoes(t *testing.T) {
	key := func(i int) chain.Key { return keys.TestWallet("export", i).Public() }
	lines := []string{"address,balance"}
	for i := range 600 {
		lines = append(lines, fmt.Sprint(key(i), ",", i))
	}
	text := strings.Join(lines, "\r\n")
	sheet, _, err := readSheet(write(t, text), true)
	must.Pass(t, err)
	export := must.Get(readExport(strings.NewReader(text), keys.CheckPayees, nil))
	if must.Get(ledger.Root(export, key(0))) != must.Get(ledger.Root(ledger.Wallets(sheet), key(0))) {
		t.Error("the roots differ")
	}
	for last, want := range map[string]string{
		key(3).String() + ",1":              "is on two lines",
		chain.Key{}.String() + ",1":         "no wallet's address",
		key(600).String() + ",1,000":        "line 602",
		"#" + key(600).String() + ",1":      "line 602",
		keys.FormatAddress(key(600)) + ",1": "line 602",
	} {
		_, err := readExport(strings.NewReader(text+"\n"+last), keys.CheckPayees, nil)
		expectError(t, err, want)
	}
}

func TestABundleListsNoAddressTwice(t *testing.T) {
	wallet := ledger.Wallet{Address: keys.TestWallet("export", 0).Public()}
	_, err := (&Bundle{Genesis: &chain.Genesis{}}).count(ledger.Wallets([]ledger.Wallet{wallet, wallet}))
	expectError(t, err, "listed twice")
}

func TestAnExportNeedsItsChecksums(t *testing.T) {
	ann := keys.TestWallet("export", 0).Public()
	for address, refused := range map[string]bool{keys.FormatAddress(ann): false, ann.String(): true} {
		if err := refuseExport(strings.NewReader("address,balance\n" + address + ",5\n")); (err != nil) != refused {
			t.Errorf("%s: got %v", address, err)
		}
	}
}
