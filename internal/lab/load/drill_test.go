package load

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/lab/load/loadtest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func TestADrillMissesOneDeadlineAndLetsProofsFlowAgain(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = server.Serve(t.Context(), listener, server.Config{
			Genesis: loadtest.Genesis, Key: loadtest.AnchorKey, Token: "secret", Dir: disk.NewMemory(), Alone: true, Log: slog.New(slog.DiscardHandler),
		})
	}()
	config := smallLoad(loadtest.Start(t, 2))
	config.Anchor, config.Plan.Phases[0].For = "http://"+listener.Addr().String(), 0
	authority := remote.NewClient(config.Anchor, chain.Key{})
	held := func() bool {
		err := authority.Prove(t.Context(), []chain.Certificate{{}})
		return err != nil && strings.Contains(err.Error(), string(api.CodeProofsHeld))
	}
	var heldBefore, heldAfter bool
	var height chain.Height
	config.Say = func(news string) { heldBefore = heldBefore || (strings.Contains(news, "are posted") && held()) }
	config.Drill = &Drill{Token: "wrong", MaxLag: time.Second, Blocks: 40, Flood: 30, After: 200 * time.Millisecond,
		OnDeadline: func() {
			status, _ := NewClient().Status(t.Context(), config.Nodes[0])
			heldAfter, height = held(), status.Height
		}}
	for i, stake := range []chain.Stake{100, 100, 0} {
		config.Drill.Members = append(config.Drill.Members, Member{Key: keys.TestWallet("node", i), Stake: stake})
	}
	if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "unauthorized") {
		t.Fatalf("with a wrong token, got %v", err)
	}

	config.Drill.Token = "secret"
	record, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if hold := record.ProofsHeld; hold == nil || hold.To <= hold.From || hold.To > record.End {
		t.Errorf("the record ends at %s, and says that proofs were held for %v", record.End, hold)
	}
	registrations := 0
	for _, entry := range record.Anchor {
		if entry.Registration != nil {
			registrations++
		}
	}
	if !heldBefore || heldAfter || height < 30 || registrations != 33 || record.Sent == 0 {
		t.Errorf("held %t, then %t; the deadline came at height %d; %d registrations; %d payments",
			heldBefore, heldAfter, height, registrations, record.Sent)
	}
}
