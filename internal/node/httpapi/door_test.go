package httpapi

import (
	"encoding/binary"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/history"
)

func TestPaymentsThatThePoolLetGoDoNotCloseTheNode(t *testing.T) {
	slow.Test(t)
	n := newTestNode(t)
	held, evicted := n.Pay(1, 0, 5, 7), n.Pay(2, 0, 5, 7)
	decode[chain.Receipt](t, n.post(held))
	var id chain.Hash
	for i := range uint64(history.PendingRoom - 1) {
		binary.BigEndian.PutUint64(id[:], i)
		must.Get(n.server.History.Admit(&evicted, id, func() error { return nil }))
	}
	decode[chain.Receipt](t, n.post(n.Pay(0, 1, 5, 0)))
	n.wantStatus(held, chain.StatusPending)
}
