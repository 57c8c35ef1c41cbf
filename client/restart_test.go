package client_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func TestReceiptsOutlastRestartsAndASnapshot(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	ctx, payee := net.Context, keys.Generate().Public()
	start := func(node int) {
		must.Pass(t, net.Start(node))
		must.Pass(t, net.Await(ctx, []int{node}, func(s api.Status) bool { return s.Ready }))
	}
	paid := must.Get(net.Client(net.URLs[3]).Settle(ctx, byNonce(net, 0, payee, 1, 0, time.Hour), client.Final))
	rival := byNonce(net, 0, payee, 2, 0, time.Hour)
	wantReplaced := func() {
		t.Helper()
		if got, err := net.Client().Settle(ctx, rival, client.Final); err != nil || got.Receipt.Reason != chain.ReasonReplaced {
			t.Fatalf("got %+v, %v", got, err)
		}
	}
	wantReplaced()
	for i, node := range net.Manifest.Nodes {
		net.Process(i).Kill()
		path := filepath.Join(node.Home, "config.toml")
		config := regexp.MustCompile(`snapshot_every = \d+`).ReplaceAll(must.Get(os.ReadFile(path)), []byte("snapshot_every = 2"))
		if i != 3 { // node 3 will find nobody to replay from
			config = regexp.MustCompile(`retain = .*`).ReplaceAll(config, []byte(`retain = "0GiB"`))
		}
		must.Pass(t, os.WriteFile(path, config, 0o600))
		start(i)
	}
	wantReplaced()

	left := must.Get(net.Status(ctx, 3)).Height
	net.Process(3).Kill()
	must.Pass(t, net.Await(ctx, []int{0, 1, 2}, func(s api.Status) bool { return s.FinalHeight > left+12 }))
	for range 2 { // the second start finds the gap on its disk
		start(3)
		alone := net.Client(net.URLs[3])
		if page := must.Get(alone.History(ctx, client.Query{Account: payee})); page.FromHeight <= left {
			t.Fatalf("it took no snapshot: its history is whole from block %d", page.FromHeight)
		}
		if got, err := alone.Receipt(ctx, paid.Receipt.ID); err != nil || got.Receipt != paid.Receipt {
			t.Fatalf("got %+v, %v", got, err)
		}
		net.Process(3).Kill()
	}
}
