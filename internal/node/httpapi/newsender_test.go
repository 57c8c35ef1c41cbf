package httpapi

import (
	"net/http"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/keys"
)

func TestAPostWaitsForItsSenderByTheIntervalInForce(t *testing.T) {
	n := serveChain(t, historytest.New(2, chain.TimeOf(time.Now()), func(g *chain.Genesis) { g.BlockInterval = time.Millisecond }))
	n.server.Pool.SetBlockInterval(time.Minute)
	n.tick(time.Minute)
	p, answered := n.Pay(0, 1, 5, 0), make(chan answer, 1)
	p.Sign(n.ChainID, keys.Generate())
	go func() { answered <- n.post(p) }()
	waitUntil(t, "the call waits", func() bool { return n.server.waiters.Used() > 0 })
	time.Sleep(api.NewSenderHold(n.Genesis) * 3 / 2)
	n.Commit()
	wantRefusal(t, <-answered, http.StatusUnprocessableEntity, api.CodeUnknownSender, "no account")
}
