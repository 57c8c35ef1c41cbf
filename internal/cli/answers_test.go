package cli_test

import (
	"encoding/csv"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

func replaceIn(t *testing.T, path, old, fresh string) {
	must.Pass(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(must.Get(os.ReadFile(path))), old, fresh)), 0o600))
}

func TestTwoChainsAreNeverMixed(t *testing.T) {
	one := devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}}
	a, b := devnettest.StartWith(t, one), devnettest.StartWith(t, one)
	s, bob := shell{t: t, dir: t.TempDir()}, keys.Generate().Public()
	genesisA := filepath.Join(a.Manifest.Nodes[0].Home, home.GenesisFile)
	s.says("wallet new --test-wallet 0")
	for _, command := range []string{"balance", "history"} {
		s.fails(fmt.Sprintf("wallet %s --genesis %s --anchor %s --node %s", command, genesisA, a.Manifest.Anchor.API, b.URLs[0]), "wrong_chain")
	}

	inA := func(line string) (string, error) {
		cmd := devnettest.Command(t, strings.Fields(line)...)
		cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "KESTREL_GENESIS="+genesisA, "KESTREL_ANCHOR="+a.Manifest.Anchor.API, "KESTREL_NODE="+a.URLs[0])
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	if out, err := inA(fmt.Sprintf("wallet pay %s 7 --devnet %s", keys.FormatAddress(bob), b.Dir)); err != nil {
		t.Fatal(out)
	}
	onA, onB := must.Get(a.Client().Account(a.Context, bob)), must.Get(b.Client().Account(b.Context, bob))
	if onA.Committed.Balance != 0 || onB.Committed.Balance != 7 {
		t.Errorf("a payment for B left %+v on A and %+v on B", onA, onB)
	}
	if out, _ := inA("status --devnet " + b.Dir); !strings.Contains(out, b.Genesis.ChainID().String()[:12]) {
		t.Errorf("the status of B is:\n%s", out)
	}

	a.Process(0).Kill()
	b.Process(0).Kill()
	signerA, signerB := filepath.Join(a.Manifest.Nodes[0].Home, home.SignerDir), filepath.Join(b.Manifest.Nodes[0].Home, home.SignerDir)
	must.Pass(t, os.RemoveAll(signerB))
	must.Pass(t, os.Rename(signerA, signerB))
	b.Process(devnet.Anchor).Kill() // or a renewal could end the fault before anyone has asked
	must.Pass(t, b.Start(0))
	s.eventually("status --check --devnet "+b.Dir, "The signing record is at fault")

	config := filepath.Join(a.Manifest.Nodes[0].Home, home.ConfigFile)
	replaceIn(t, config, strings.TrimPrefix(a.URLs[0], "http://"), strings.TrimPrefix(b.URLs[0], "http://"))
	s.fails("status --check --home "+a.Manifest.Nodes[0].Home, "another node answers")
}

func TestStatusNoticesWhatTheChainHides(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{
		Epoch: time.Minute, Stakes: []chain.Stake{100, 100, 100, 100, 1}, Absent: 1,
		Configure: func(config *home.Config) { config.Anchor.Relay = true },
	})
	s, first := shell{t, t.TempDir(), net.Dir}, net.Manifest.Nodes[0].Home
	s.eventually("status --check", "This node is well, but")
	s.says("status", "stake 400 of 401; 132 more can fail", fmt.Sprintf("not voting %.12s, stake 1, not linked", net.Manifest.Nodes[4].Key))

	net.SignTwice(4, func() bool { out, _, _ := s.run("status"); return strings.Contains(out, "signed twice") })
	s.fails("status --check", "signed twice", "--acknowledge")
	s.eventually("status", "is suspended, since it has signed two values")
	devnettest.Eventually(t, "the warning end", func() bool { // the last votes may still be on their way
		s.says("status --acknowledge --home "+first, "Acknowledged")
		_, _, err := s.run("status", "--check")
		return err == nil
	})

	// Peers relay the anchor's log, so blocks go on becoming final at a node whose own link is dead.
	link := httptest.NewServer(httputil.NewSingleHostReverseProxy(must.Get(url.Parse(net.Manifest.Anchor.API))))
	net.Process(0).Kill()
	replaceIn(t, filepath.Join(first, home.ConfigFile), net.Manifest.Anchor.API, link.URL)
	must.Pass(t, net.Start(0))
	s.eventually("status", "This node is well, but")
	link.Close()
	s.eventually("status", "has not reached the anchor")
	s.fails("status --check --json", `"code": "anchor_unreachable"`)

	// Without the anchor a restarted validator links to its peers, and signs nothing.
	for _, i := range []int{1, 2} {
		net.Process(i).Kill()
		replaceIn(t, filepath.Join(net.Manifest.Nodes[i].Home, home.ConfigFile), net.Manifest.Anchor.API, link.URL)
		must.Pass(t, net.Start(i))
	}
	last := "status --check --node " + net.URLs[3]
	s.eventually(last, "No block has committed")
	s.fails(last, "a stake of 200 out of 401 is voting", "a block needs 68 more", fmt.Sprintf("%.12s, stake 100, linked", net.Manifest.Nodes[1].Key))
}

func TestAStatementAddsUp(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	s, c, alice, bob := shell{t, t.TempDir(), net.Dir}, net.Client(), devnettest.Wallet(0), keys.Generate()
	pay := func(from *keys.Private, to chain.Key, amount uint64) time.Time {
		outcome, err := c.Wallet(from).Pay(net.Context, client.Order{Key: client.NewID(), To: to, Amount: amount}, client.Final)
		must.Pass(t, err)
		return time.UnixMilli(int64(outcome.Receipt.Time)).UTC()
	}
	pay(alice, bob.Public(), 1000)
	second := pay(bob, alice.Public(), 300)
	plain := func(from *keys.Private, id int, to chain.Key, amount uint64) *chain.Payment {
		p := chain.Order{Payer: from.Public(), ID: strconv.Itoa(id)}.Pay(to, amount, 0, uint64(second.Unix()))
		p.Sign(net.Genesis.ChainID(), from)
		return &p
	}
	must.Get(c.Settle(net.Context, plain(bob, 0, alice.Public(), 5000), client.Final))
	fourth := pay(bob, bob.Public(), 10)
	wallet := c.Wallet(alice)
	var last *chain.Payment
	for id := range 120 { // more than a page
		last = plain(alice, id, bob.Public(), 1)
		must.Pass(t, c.Send(net.Context, last))
	}
	must.Get(c.Settle(net.Context, last, client.Final))

	export := func(flags string) (lines []string) {
		rows := must.Get(csv.NewReader(strings.NewReader(s.says("wallet history --csv " + bob.Public().String() + flags))).ReadAll())
		for i, row := range rows[1:] {
			cell := func(row []string, column int) int { return must.Get(strconv.Atoi(row[column])) }
			if i > 0 && cell(rows[i], 8)+cell(row, 5)-cell(row, 6)-cell(row, 7) != cell(row, 8) {
				t.Errorf("%v does not follow from %v", row, rows[i])
			}
			lines = append(lines, row[1]+" "+strings.Join(row[5:9], " "))
		}
		return lines
	}
	if all := export(""); len(all) != 125 || all[0] != "opening balance 0 0 0 0" || all[4] != "final 10 10 1 698" || all[124] != "final 1 0 0 818" {
		t.Errorf("the whole statement is %q", all)
	}
	part := strings.Join(export(" --from "+second.Format(time.RFC3339Nano)+" --to "+fourth.Format(time.RFC3339Nano)), "; ")
	if part != "opening balance 0 0 0 1000; final 0 300 1 699; dropped 0 0 0 699" {
		t.Errorf("a part is %q", part)
	}
	if later := export(" --from " + time.Now().Format(time.RFC3339Nano)); len(later) != 1 || later[0] != "opening balance 0 0 0 818" {
		t.Errorf("a later span is %q", later)
	}
	s.fails("wallet history --csv "+bob.Public().String()+" --from "+fourth.AddDate(0, 0, 2).Format(time.DateOnly), "has not come yet")
	s.says("wallet history --to 9999-12-31 " + bob.Public().String())
	s.fails("wallet history --csv --from 31/01/2027", "is not a day")
	s.fails("wallet history --csv --from 2027-02-01 --to 2027-01-31", "before --from")

	// A span that has ended is exported whole or not at all.
	net.Hold()
	late := time.UnixMilli(int64(must.Get(wallet.Pay(net.Context, client.Order{Key: client.NewID(), To: bob.Public(), Amount: 7}, client.Committed)).Receipt.Time)).UTC()
	before, after := " --to "+fourth.Format(time.RFC3339Nano), " --to "+late.Add(time.Millisecond).Format(time.RFC3339Nano)
	s.fails("wallet history --timeout 3s --csv "+bob.Public().String()+after, "not anchored yet")
	if len(export(before)) != 4 || len(export("")) != 125 {
		t.Error("a span that is anchored, or one that has not ended, should list what is final")
	}
	net.Release()
	s.hasFinal(bob.Public().String(), 825)
	if all := export(after); all[len(all)-1] != "final 7 0 0 825" {
		t.Errorf("the last line is %q", all[len(all)-1])
	}
}

func TestPrunedHistoryIsNeverTakenForNone(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100},
		Configure: func(config *home.Config) { config.Storage.SnapshotEvery, config.Storage.Retain = 2, 0 }})
	s, bob := shell{t, t.TempDir(), net.Dir}, keys.Generate().Public()
	c := net.Client()
	payment := chain.Payment{To: bob, Amount: 5, Reference: 8, Expires: uint64(time.Now().Add(time.Hour).Unix())}
	payment.Sign(net.Genesis.ChainID(), devnettest.Wallet(0))
	must.Pass(t, c.Send(net.Context, &payment))
	devnettest.Eventually(t, "the payment made and pruned", func() bool {
		return must.Get(c.Account(net.Context, bob)).Final.Balance == 5 && len(must.Get(c.History(net.Context, client.Query{Account: bob})).Outcomes) == 0
	})
	s.fails("wallet history "+bob.String(), "can't tell")
	s.fails("wallet history --csv "+bob.String(), "keep no payments from before block")
	s.fails("wallet history --reference 8 "+bob.String(), "no payments with the reference 8 from block")
	s.eventually("wallet history --reference 8 --from "+time.Now().Add(time.Hour).UTC().Format(time.RFC3339)+" "+bob.String(), "No payments.")
}

func TestAHistoryNamesTheFeeAccountInForce(t *testing.T) {
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	s, heir := shell{t, t.TempDir(), net.Dir}, devnettest.Wallet(5).Public().String()
	net.ChangeRules(chain.Settings{"fee_account": heir})
	for address, want := range map[string]string{heir: "is paid the chain's fees", net.Genesis.FeeAccount.String(): "was once paid the chain's fees"} {
		devnettest.Eventually(t, want, func() bool {
			_, said, err := s.run("wallet", "history", address)
			return err == nil && strings.Contains(said, want)
		})
	}
}
