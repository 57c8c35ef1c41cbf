package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/openbug"
)

func TestAStolenKeyProvesNothingAfterTheHandover(t *testing.T) {
	t.Parallel()
	net, folder := devnettest.Start(t, time.Minute), t.TempDir()
	thief, running := net.Thief(), net.Client(net.URLs[0])
	wallet := must.Get(running.OpenWallet(devnettest.Wallet(0), folder))
	pay := func() chain.Hash {
		return must.Get(wallet.Pay(net.Context, client.Order{Key: client.NewID(), To: devnettest.Wallet(1).Public(), Amount: 1}, client.Final)).Receipt.ID
	}
	proves := func(who string, c *client.Client, id chain.Hash) {
		t.Helper()
		if outcome, err := c.Receipt(net.Context, id); err != nil || outcome.Receipt.Status != chain.StatusFinal {
			t.Fatalf("%s got %+v, %v", who, outcome.Receipt, err)
		}
	}
	refuses := func(who string, c *client.Client, id chain.Hash, cause string) {
		t.Helper()
		devnettest.Eventually(t, who+" refuse for "+cause, func() bool {
			ctx, cancel := context.WithTimeout(net.Context, 300*time.Millisecond)
			defer cancel()
			outcome, err := c.Receipt(ctx, id)
			if err == nil {
				t.Fatalf("%s believed %+v", who, outcome.Block)
			}
			return strings.Contains(err.Error(), cause)
		})
	}
	before := pay()
	proves("a client of the thief, before the hand-over", net.Client(thief), before)

	key := net.ReplaceAnchorKey()
	after := pay()
	if running.AnchorKey() != key {
		t.Errorf("the client has the key %s", running.AnchorKey())
	}
	for _, id := range []chain.Hash{before, after} {
		proves("a new client", net.Client(net.URLs[0]), id)
		refuses("a new client of the thief", net.Client(thief), id, "its proof does not hold")
	}

	for _, handsOver := range []bool{false, true} {
		members := net.StolenMember(handsOver) + "," + net.Manifest.Anchor.API
		misled := must.Get(client.New(client.Config{Genesis: net.Genesis, Anchor: members, Nodes: []string{thief, net.URLs[0]}}))
		defer misled.Close()
		if proves("a client that lists a stolen member first", misled, after); misled.AnchorKey() != key {
			t.Errorf("it took the key %s", misled.AnchorKey())
		}
	}

	net.Process(devnet.Anchor).Kill()
	refuses("a client of the thief and an honest node", net.Client(thief, net.URLs[0]), before, "key has been replaced")
	remembering := net.Client(thief)
	must.Get(remembering.OpenWallet(devnettest.Wallet(2), folder))
	refuses("a client that remembers", remembering, before, "key has been replaced")
	told := must.Get(client.New(client.Config{Genesis: net.Genesis, Anchor: net.Manifest.Anchor.API, AnchorKey: key, Nodes: []string{thief, net.URLs[0]}}))
	defer told.Close()
	proves("a client that was told the key", told, after)
	refuses("that client", told, before, "the anchor did not confirm it")
}

func TestOpenAnOldReceiptNeedsTheAnchorAfterAHandover(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	wallet := must.Get(net.Client(net.URLs[0]).OpenWallet(devnettest.Wallet(0), t.TempDir()))
	paid := must.Get(wallet.Pay(net.Context, client.Order{Key: client.NewID(), To: devnettest.Wallet(1).Public(), Amount: 1}, client.Final))
	told := must.Get(client.New(client.Config{Genesis: net.Genesis, Anchor: net.Manifest.Anchor.API, AnchorKey: net.ReplaceAnchorKey(), Nodes: net.URLs}))
	defer told.Close()
	net.Process(devnet.Anchor).Kill()
	ctx, cancel := context.WithTimeout(net.Context, 3*time.Second)
	defer cancel()
	_, err := told.Receipt(ctx, paid.Receipt.ID)
	openbug.Expect(t, err)
}
