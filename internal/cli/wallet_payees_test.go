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
	s.fails("wallet pay "+ann.String()+" 5", "no checksum", keys.FormatAddress(ann))
	s.says("wallet pay " + keys.FormatAddress(ann) + " 6")
	s.eventually("wallet balance "+ann.String(), "6")
	s.says("wallet pay 0x" + strings.ToUpper(ann.String()) + " 7")
	paid := "wallet pay " + ann.String() + " 3 --id rent --wait final"
	s.says(paid)
	s.says(paid+" --timeout 5s --node "+closedURL(), "FINAL")
	s.write("june.csv", "to,amount\n"+ann.String()+",8\n"+bob.String()+",9\n")
	s.fails("wallet pay --file june.csv", "line 3: the address has no checksum", "--as-read")
	s.says("wallet pay --file june.csv --as-read", "paid now 2")
}
