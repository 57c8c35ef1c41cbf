package keywatch_test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/keywatch"
	"harbor.example/kestrel/keys"
)

func TestNewsOfAHandOverStopsAnswersUntilTheLogHasIt(t *testing.T) {
	c := anchortest.New(3, 3, time.Minute)
	log := anchor.NewLog(c.Genesis)
	old := log.Keys()
	c.HandOver(log, 1, keys.TestWallet("anchor", 1))
	for _, hearsPeers := range []bool{true, false} {
		sent, now := 0, time.Unix(100, 0)
		w := keywatch.New(keywatch.Config{
			Retired: new(remote.Retirements), HearsPeers: hearsPeers,
			Send: func(chain.Key, *wire.Message) { sent++ }, Broadcast: func(*wire.Message) { sent++ },
		}, old)
		w.Greet(chain.Key{1})
		w.Step(old, true, now)
		w.Hear(chain.Key{1}, log.Keys().Handovers)
		soon, later := w.Step(old, true, now.Add(time.Second)), w.Step(old, true, now.Add(time.Minute))
		if soon || later != hearsPeers || sent != 0 {
			t.Errorf("hearing peers: %t. It stopped soon: %t, later: %t, and sent %d", hearsPeers, soon, later, sent)
		}
		stopped := w.Step(log.Keys(), true, now.Add(time.Minute))
		w.Greet(chain.Key{1})
		if stopped || sent != 2 {
			t.Errorf("with the entry it stopped: %t, and sent %d", stopped, sent)
		}
	}
}
