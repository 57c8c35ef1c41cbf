package cli_test

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func closedURL() string {
	server := httptest.NewServer(nil)
	server.Close()
	return server.URL
}

func TestAnAddressWithNoChecksumAndNoAccountIsNotPaidUnasked(t *testing.T) {
	net := devnettest.Start(t, time.Minute)
	s, ann, bob := shell{t, t.TempDir(), net.Dir}, keys.Generate().Public(), keys.Generate().Public()
	s.says("wallet new --test-wallet 0")
	s.fails("wallet pay "+ann.String()+" 5", "no checksum", "--as-read")
	s.fails("wallet withdraw 5 --to "+ann.String(), "no checksum", "--as-read")
	s.says("wallet pay " + keys.Generate().Public().String() + " 5 --as-read")
	operator := " --anchor " + net.Manifest.Anchor.API + " --token " + net.Manifest.Anchor.Token
	for _, s := range []shell{s, {t, s.dir, ""}} {
		s.fails("deposit "+ann.String()+" 5 --id wire"+operator, "no checksum", "--as-read")
		s.fails("rules propose fee_account="+ann.String()+operator, "no checksum", "--as-read")
	}
	s.fails("deposit "+ann.String()+" 5 --id wire --as-read"+operator, "the rule escrow is false")
	s.says("rules propose fee_account=" + devnettest.Wallet(1).Public().String() + operator)
	s.write("balances.csv", "address,balance\n"+ann.String()+",5\n")
	launch := "launch assemble . --out bundle --chain c --balances balances.csv --fee-account "
	s.fails(launch+bob.String(), "--fee-account", "no checksum")
	s.fails(launch+keys.FormatAddress(bob), "line 2", "no checksum", "--as-read")
	slip := keys.FormatAddress(ann)[:32] + keys.FormatAddress(bob)[32:]
	for _, command := range []string{"balance", "history", "claim"} {
		s.fails("wallet "+command+" "+slip, "fails the checksum")
	}
	s.says("wallet pay " + keys.FormatAddress(ann) + " 6")
	s.eventually("wallet balance "+ann.String(), "6")
	s.says("wallet pay 0x" + strings.ToUpper(ann.String()) + " 7")
	paid := "wallet pay " + ann.String() + " 3 --id rent --wait final"
	s.says(paid)
	s.says(paid, "FINAL")
	s.write("june.csv", "to,amount\n"+ann.String()+",8\n"+bob.String()+",9\n")
	s.fails("wallet pay --file june.csv", "line 3: the address has no checksum", "--as-read")
	s.says("wallet pay --file june.csv --as-read", "paid now 2")
}
