package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

var (
	hexA, hexB = strings.Repeat("ab", 32), strings.Repeat("0c", 32)
	version1   = "# kestrel accounts v1\naddress,balance\n" + hexA + ",18446744073709551610\n" + hexB + ",5\n"
)

func readAll(text string) (wallets []Wallet, err error) {
	for wallet, err := range ReadOpening(strings.NewReader(text)) {
		if err != nil {
			return nil, err
		}
		wallets = append(wallets, wallet)
	}
	return wallets, nil
}

func TestAccountsFileAsPeopleWriteIt(t *testing.T) {
	const wantRoot = "577d4b2e19c05072e1d8a2cca9451d8b628016797886fce96daea04d126bde4a"
	for name, text := range map[string]string{
		"version 1":   version1,
		"padded":      strings.ReplaceAll(version1, "\n", ",\n") + ",,\n",
		"Windows":     "\ufeff" + strings.ReplaceAll(version1, "\n", "\r\n"),
		"by hand":     "\n# treasury\n  0x" + strings.ToUpper(hexA) + " , 18446744073709551610\n\n\t" + hexB + ",5",
		"spreadsheet": "\"Address\",\"Balance\"\n\"" + hexA + "\",\"18446744073709551610\"\n" + hexB + ",5\n",
	} {
		if root, err := Root(ReadOpening(strings.NewReader(text)), chain.Key{1}); err != nil || root.String() != wantRoot {
			t.Errorf("%s: root %s, %v", name, root, err)
		}
		var written strings.Builder
		if err := WriteOpening(&written, ReadOpening(strings.NewReader(text))); err != nil || written.String() != version1 {
			t.Errorf("%s: rewritten as %q, %v", name, &written, err)
		}
	}
}

func TestBadAccountsFiles(t *testing.T) {
	for want, text := range map[string]string{
		"line 1: format version \"2\"":     "# kestrel accounts v2\n",
		"line 2: want \"address,balance\"": "\n" + hexA + " 5",
		"address: want 64 hex digits":      "abcd,5",
		"balance \"-5\"":                   hexA + ",-5",
		"balance \"1,000\"":                hexA + ",1,000",
		"balance \"18446744073709551616\"": hexA + ",18446744073709551616",
		hexA + " is listed twice":          hexA + ",1\n" + hexB + ",1\n" + hexA + ",2",
		"add up to more than":              version1 + strings.Repeat("11", 32) + ",1",
		"line 1: longer than":              strings.Repeat("a", 1<<17),
	} {
		if _, err := Open(ReadOpening(strings.NewReader(text)), chain.LedgerRules{}, chain.BatchRef{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestALongAccountsFileKeepsItsOrderAndLineNumbers(t *testing.T) {
	wallets := make([]Wallet, 3*chunkBytes/70)
	for i := range wallets {
		wallets[i] = Wallet{ledgertest.Address(i), uint64(i) << (i % 64)}
	}
	var file strings.Builder
	must.Pass(t, WriteOpening(&file, Wallets(wallets)))
	if got, err := readAll(strings.TrimSpace(file.String())); err != nil || !slices.Equal(got, wallets) {
		t.Fatalf("read back %d of %d: %v", len(got), len(wallets), err)
	}
	for _, last := range []string{hexA + ",1x\n", "g" + hexA[1:] + ",1\n", strings.Repeat("#", 3*chunkBytes)} {
		if _, err := readAll(file.String() + last); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("line %d:", len(wallets)+3)) {
			t.Fatalf("got %v", err)
		}
	}
}

func FuzzAccountsFile(f *testing.F) {
	f.Add(version1)
	f.Add("\ufeff0X" + hexA + ",\"1\"\r\n#")
	f.Fuzz(func(t *testing.T, text string) {
		wallets, err := readAll(text)
		if err != nil {
			return
		}
		var written bytes.Buffer
		if err := WriteOpening(&written, Wallets(wallets)); err != nil {
			t.Fatal(err)
		}
		if again, err := readAll(written.String()); err != nil || !slices.Equal(again, wallets) {
			t.Fatalf("read back %v, %v", again, err)
		}
	})
}
