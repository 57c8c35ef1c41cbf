package cli_test

import (
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

func TestAnAccountsOtherKeys(t *testing.T) {
	_, run := stories(t)
	run("advice names the account and the grant", func(_ *testing.T, s shell, payee string) {
		hot := strings.TrimSpace(s.says("wallet new --key hot.toml"))
		who := " --account " + keys.FormatAddress(s.key().Public()) + " --grant hot"
		s.says("wallet pay " + hot + " 100")
		s.says("wallet grant make hot --limit 50 --period 1d --signers " + hot)
		s.fails("wallet pay "+payee+" 50 --id c2 --key hot.toml"+who, "a limit of 50 every day", "kestrel wallet cancel"+who+" c2")
		s.fails("wallet cancel c2 --key hot.toml", "from another account")
		if out, notes, _ := s.run("wallet", "pending", "--key", "hot.toml"); out != "" || !strings.Contains(notes, who) {
			s.t.Errorf("pending says %s%s", out, notes)
		}
		s.says("wallet cancel c2 --key hot.toml"+who, "CANCELLED")
		s.fails("wallet pay "+payee+" 50 --id c2", "the order was cancelled")
	})
	run("a proposal is signed only with consent, and can be cancelled", func(_ *testing.T, s shell, payee string) {
		propose := "wallet grant make late --limit 5 --period 1h --signers " + payee + " --unsigned "
		s.fails(propose+"wallet.toml", "only a proposal is overwritten")
		s.says(propose+"late.json", "lacks a signature")
		s.fails("wallet sign late.json", "a limit of 5 every hour", "add --yes")
		s.says("wallet sign late.json --yes", "has all its signatures")
		s.fails("wallet grant end late", "cancel --proposal")
		s.says("wallet cancel --proposal late.json", "is cancelled")
		s.fails("wallet send late.json", "the order was cancelled")
	})
	run("slips are named", func(_ *testing.T, s shell, payee string) {
		for flags, said := range map[string]string{
			"--hold 5": "needs --until", "--hold 5 --until 2020-01-01T00:00:00Z": "in the past", "--hold 5 --until 2072-01-01T00:00:00Z": "can't take this hold back", "--limit 5": "either --limit and --period", "--limit 5 --period 1m": "at least an hour",
			"--limit 5 --period 1d --need 1 --signers " + payee: "twice", "--limit 5 --period 1d --signers " + payee: "with --need",
		} {
			s.fails("wallet grant make g --signers "+payee+" "+flags, said)
		}
		s.fails("wallet withdraw 5 --account "+payee, "give --to")
	})
	run("a QR code is its link's, with a margin", func(t *testing.T, s shell, _ string) {
		code := must.Get(must.Get(client.ParseRequest(s.says("wallet request 5 --qr code.png"))).QR())
		page, side := must.Get(png.Decode(strings.NewReader(string(must.Get(os.ReadFile(filepath.Join(s.dir, "code.png"))))))), code.Bounds().Dx()
		for i := range (side + 8) * (side + 8) {
			x, y, want := i%(side+8)-4, i/(side+8)-4, uint32(0xffff)
			if min(x, y) >= 0 && max(x, y) < side {
				want, _, _, _ = code.At(x, y).RGBA()
			}
			if got, _, _, _ := page.At(8*(x+4), 8*(y+4)).RGBA(); got != want {
				t.Fatalf("the module at %d, %d is wrong", x, y)
			}
		}
	})
}
