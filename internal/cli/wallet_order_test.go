package cli_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/keys"
)

func (s shell) newKey(name string) string {
	return strings.TrimSpace(s.says("wallet new --key " + name))
}

var advisedCancel = regexp.MustCompile(`kestrel (wallet cancel.*)`)

// Each command is cut short with its payment on the way, and then its own advice is followed.
func TestEveryPayingCommandIsNotedAndCanBeCancelled(t *testing.T) {
	net, run := stories(t)
	for _, command := range []string{"pay", "checkout", "pull", "capture"} {
		run(command, func(t *testing.T, s shell, payee string) {
			line, who := "wallet pay "+payee+" 5 --id bill-1", ""
			switch shop := s.newKey("shop.toml"); command {
			case "checkout":
				line = "wallet checkout --yes " + s.says("wallet request 5 --id bill-1 --to "+payee)
			case "pull", "capture":
				s.says("wallet grant make ride --hold 50 --until " + time.Now().Add(time.Hour).Format(time.RFC3339) + " --payee " + shop)
				who = " --key shop.toml --account " + keys.FormatAddress(s.key().Public())
				line = "wallet " + command + " 5 --id bill-1 --grant ride" + who
			}
			s.isLost(net, line)
			s.says("wallet pending"+who, "bill-1", "not paid so far")
			s.says(line, "FINAL")
			s.says("wallet show bill-1"+who, "PAID")
			if who != "" {
				s.fails("wallet show bill-1 --no-record"+who, "Repeat the pull or the capture")
				s.says("wallet show bill-1", "not paid so far") // the customer's own ID is another
				s.fails("wallet show ride", "the name of a grant")
				s.fails("wallet cancel ride", "the name of a grant")
				who += " --grant ride"
			}
			s.fails("wallet cancel bill-1"+who, "PAID", "too late")
		})
	}
	run("a refused pull is cancelled as advised", func(t *testing.T, s shell, payee string) {
		s.says("wallet grant make music --limit 50 --period 1d --payee " + s.newKey("shop.toml"))
		who := " --key shop.toml --account " + keys.FormatAddress(s.key().Public())
		_, said, _ := s.run(strings.Fields("wallet pull 50 --id bill-1 --grant music" + who)...)
		s.says(advisedCancel.FindStringSubmatch(said)[1]+" --key shop.toml", "CANCELLED")
		s.says("wallet cancel bill-2 --no-record --grant music"+who, "CANCELLED")
		for _, id := range []string{"bill-1", "bill-2"} {
			s.fails("wallet pull 5 --grant music --id "+id+who, "the order was cancelled")
		}
		s.says("wallet pay " + payee + " 1 --id bill-3")
		s.fails("wallet show bill-3"+who, "an order of its own")
		s.says("wallet show bill-3 --grant music"+who, "not paid so far")
		s.says("wallet grant end music")
		for _, flags := range []string{"", " --grant music", " --grant music --key none"} {
			s.fails("wallet show bill-3"+who+flags, "an order of its own")
		}
		s.says("wallet show bill-3"+who+" --key none", "PAID")
	})
	run("a hot key finds its own payment, also after its grant", func(t *testing.T, s shell, payee string) {
		s.says("wallet grant make hot --limit 50 --period 1d --signers " + s.newKey("hot.toml"))
		who := " --key hot.toml --account " + keys.FormatAddress(s.key().Public())
		s.says("wallet pay " + payee + " 5 --id bill-1 --grant hot" + who)
		s.says("wallet show bill-1 --no-record"+who, "PAID")
		s.says("wallet grant end hot")
		s.says("wallet show bill-1 --grant hot"+who, "PAID")
	})
	run("an order that a hot key has left open is cancelled by its key", func(t *testing.T, s shell, payee string) {
		hot, who := s.newKey("hot.toml"), " --account "+keys.FormatAddress(s.key().Public())+" --grant hot --key hot.toml --no-record"
		s.says("wallet grant make hot --limit 9000 --period 1d --signers " + hot)
		s.write("pay.csv", longPayroll(payee, 1002))
		s.isHalfPaid(net, "pay.csv"+who, "secret")
		s.says("wallet grant end hot")
		key := strings.Fields(s.says("wallet pending", "holds 2"))[0]
		s.says("wallet cancel "+key+" --unsigned cancel.json", "lacks a signature")
		s.says("wallet sign cancel.json --dry-run")
		s.fails("wallet cancel --name "+key, "CANCELLED, after up to 1,000 rows")
		s.says("wallet grant list", "reserved 0")
		s.fails("wallet cancel "+key, "open no more")
	})
	run("a request is known by its link, and its number", func(t *testing.T, s shell, payee string) {
		link := strings.TrimSpace(s.says("wallet request 5 --reference 1001 --to " + payee))
		s.fails("wallet request 5 --id=", "--id is empty")
		s.fails("wallet checkout --yes "+link+".", "no sound payment request")
		s.fails("wallet checkout "+link, "The fee of 1 comes on top", "add --yes")
		earlier := link[:len(link)-64] + strings.ToLower(link[len(link)-64:])
		s.fails("wallet checkout --yes "+earlier, "--as-read")
		s.says("wallet checkout --yes --as-read "+earlier, "FINAL")
		s.says("wallet await "+earlier, "FINAL")
		s.fails("wallet cancel --no-record "+link, "PAID")
		s.says("wallet history "+payee+" --reference 1001", "+5")
	})
}

func TestAReplacedKeyGetsNothingByDefault(t *testing.T) {
	net, run := stories(t)
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "1000"})
	devnettest.Eventually(t, "the escrow", func() bool { return must.Get(net.Client().Escrow(net.Context)).On })
	run("no withdrawal, and no grant", func(t *testing.T, s shell, _ string) {
		own, next, rider := keys.FormatAddress(s.key().Public()), s.newKey("next.toml"), s.newKey("rider.toml")
		s.says("wallet pay " + rider + " 100")
		earlier := "wallet grant make gym --limit 50 --period 1d --key rider.toml --payee " + own
		s.says(earlier)
		s.says("wallet control --cosigner next.toml --signers " + next)
		s.says(earlier, "made earlier, for "+own)
		s.fails("wallet withdraw 5 --id out --cosigner next.toml", "with --to")
		s.fails("wallet withdraw 5 --id out --cosigner next.toml --force", "with --to")
		s.says("wallet grant make music --limit 50 --period 1d --key rider.toml --payee " + own)
		s.says("wallet grant list music --key rider.toml", "from which "+next)
	})
	run("a proposed withdrawal is paid out", func(t *testing.T, s shell, _ string) {
		s.says("wallet withdraw 5 --unsigned out.json")
		s.says("wallet sign out.json --yes")
		s.says("wallet send out.json", "The anchor has paid out 5")
		if p := must.Get(client.ReadProposal([]byte(s.read("out.json")))); !p.Envelope().Lasting() {
			t.Error("a proposal with no --id could not be made again")
		}
		s.fails("wallet withdraw 5 --unsigned old.json --id old --placed "+time.Now().Add(-time.Hour).Format(time.RFC3339), "no approver could sign it")
	})
	run("one proposal ends all its grants", func(t *testing.T, s shell, payee string) {
		for _, name := range []string{"hot", "spare", "gone"} {
			s.says("wallet grant make " + name + " --limit 5 --period 1d --signers " + payee)
		}
		s.says("wallet grant end gone")
		s.says("wallet control --end hot --end gone --end spare --unsigned end.json --signers " + keys.FormatAddress(s.key().Public()))
		s.says("wallet sign end.json --yes")
		s.says("wallet send end.json")
		s.says("wallet grant list --json", `"grants": []`)
	})
}

func TestAFinalBalanceIsProven(t *testing.T) {
	net, run := stories(t)
	run("whatever the only node says", func(t *testing.T, s shell, payee string) {
		s.says("wallet pay " + payee + " 7777")
		proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.URLs[0])))
		proxy.ModifyResponse = func(r *http.Response) error {
			if body, err := io.ReadAll(r.Body); err == nil {
				if strings.EqualFold(r.Request.URL.Path, "/v1/accounts/"+payee) {
					body = bytes.ReplaceAll(body, []byte(`"7777"`), []byte(`"9999"`))
				}
				r.Body = io.NopCloser(bytes.NewReader(body))
			}
			return nil
		}
		liar := httptest.NewServer(proxy)
		defer liar.Close()
		s.says("wallet balance "+payee+" --node "+liar.URL, "FINAL 7,777 committed (reversible) 9,999")
	})
}

func TestATestWalletIsCalledPublicAndGetsNoRealMoney(t *testing.T) {
	s := shell{t: t, dir: t.TempDir()}
	for _, line := range []string{"wallet new --test-wallet 0", "wallet address"} {
		if _, said, err := s.run(strings.Fields(line)...); err != nil || !strings.Contains(said, "anyone can spend") || strings.Contains(said, "nobody else") {
			t.Errorf("%s says %q: %v", line, said, err)
		}
	}
	s.says("testnet --dir net --hosts a.example --wallets 2")
	s.write("genesis.toml", strings.Replace(string(must.Get(os.ReadFile(filepath.Join(s.dir, "net/node0/genesis.toml")))), "kestrel-devnet", "Shop", 1))
	address, where := keys.FormatAddress(devnettest.Wallet(0).Public()), " --genesis genesis.toml --anchor http://127.0.0.1:99999 --node http://127.0.0.1:99999"
	for _, line := range []string{"deposit " + address + " 5 --id wire --token t", "wallet pay " + address + " 5", "wallet request 5"} {
		s.fails(line+where, "no test chain")
	}
}
