package test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// holdMany has a wallet make holds of 1 for eight keys, and waits until they are final.
func holdMany(t *testing.T, net *devnettest.Net, wallet, count int) {
	var holders []tx.Keyholder
	for i := range tx.MaxKeyholders {
		holders = append(holders, tx.Keyholder{Scheme: tx.Ed25519, Key: devnettest.Wallet(i).Public()})
	}
	hold := tx.Grant{Keyholders: must.Get(tx.NewKeyholders(1, holders...)), End: tx.Never, Amount: 1}
	payer, nodes := txtest.Payer{Chain: net.Genesis.ChainID(), Signer: devnettest.Wallet(wallet)}, net.Client()
	var body []byte
	for i := range count {
		signed := payer.One(payer.Envelope(fmt.Sprint("hold-", i), uint64(time.Now().Unix())), tx.Step{Grant: &hold}).Bytes()
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(signed))), signed...)
		if (i+1)%1000 != 0 {
			continue
		}
		devnettest.Eventually(t, "the holds become final", func() bool {
			answer, err := http.Post(net.URLs[0]+"/v1/transactions", api.TransactionsType, bytes.NewReader(body))
			must.Pass(t, err)
			must.Pass(t, answer.Body.Close())
			time.Sleep(time.Second)
			return must.Get(must.Get(nodes.Records(net.Context, payer.Signer.Public())).Reserved()) == uint64(i+1)
		})
		body = nil
	}
}

func TestBothLibrariesListAndClaimAnAccountThatTakesSeveralPages(t *testing.T) {
	slow.NeedsFaultsTag(t) // the anchor gives the chain a last chance of 30 s
	t.Parallel()
	const holds = 7000
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: 3 * time.Second, BlockInterval: 100 * time.Millisecond, Stakes: []chain.Stake{1}})
	net.ChangeRules(chain.Settings{"escrow": "true", "max_outflow": "10", "close_after": "10s"})
	j := startJob(t, openSite(t), net, "", map[string]int{"second": 1, "backup": 2})
	holdMany(t, net, 0, holds)
	holdMany(t, net, 1, holds)
	j.tab.want(`client.holdings(wallet.address).then((h) => [h.reserved, new Set(h.grants.map((g) => g.name)).size])`, fmt.Sprint(holds, ",", holds))

	net.Hold()
	nodes := net.Client()
	var closed *api.Closed
	devnettest.Eventually(t, "the closing", func() bool { closed = must.Get(nodes.Escrow(net.Context)).Closed; return closed != nil })
	const told = `.then((p) => [p.amount, p.earlier])`
	all := net.Manifest.Balance - holds // in fees
	j.tab.want(`wallet.claimAccount(backupAddress)`+told, fmt.Sprint(all, ",false"))

	owner := devnettest.Wallet(1)
	worth := must.Get(nodes.Worth(net.Context, closed, owner.Public()))
	var lines []string
	for _, page := range slices.Concat([]*tx.Worth{worth}, worth.Pages) {
		lines = append(lines, string(must.Get(json.Marshal(page))))
	}
	j.MustEval(`(text) => { window.proofs = text }`, strings.Join(lines[:len(lines)-1], "\n"))
	j.wantError(`new Wallet(client, second).claimAccount(backupAddress, {proofs})`, "Refusal", "page")

	key := filepath.Join(t.TempDir(), "key.toml")
	must.Pass(t, devnettest.Command(t, "wallet", "new", "--key", key, "--test-wallet", "1").Run())
	said, err := devnettest.Command(t, "wallet", "claim", "--key", key, "--genesis", writeFile(t, "genesis.toml", fileOf(net.Genesis)),
		"--anchor", net.Manifest.Anchor.API, "--proofs", writeFile(t, "proofs.jsonl", strings.Join(lines, "\n")), "--json").CombinedOutput()
	if err != nil || !strings.Contains(string(said), fmt.Sprintf(`"%d"`, all)) {
		t.Fatalf("the command says %s: %v", said, err)
	}
	j.MustEval(`(text) => { window.proofs = text }`, strings.Join(lines, "\n"))
	j.tab.want(`new Wallet(client, second).claimAccount(backupAddress, {proofs})`+told, fmt.Sprint(all, ",true"))
}
