package httpapi

import (
	"context"
	"time"

	"harbor.example/kestrel/internal/base/wait"
)

const (
	// ledgerPercent of the memory leaves room for a busy pool, for garbage, for catching up, and for hours of new accounts.
	ledgerPercent = 60
	// A large machine needs less: the largest pool does not grow with the ledger, and catching up takes an eighth of that at worst.
	largestPool = 2_200_000_000
	weighEvery  = 10 * time.Second
	remindEvery = time.Hour
)

// MemoryStatus compares the ledger with the memory of the machine or its container.
type MemoryStatus struct {
	Ledger uint64 `json:"ledger_bytes"`
	// Limit is 0 if it is not known.
	Limit uint64 `json:"limit_bytes"`
}

// wanted is the room that a node should have beside its ledger.
func (m MemoryStatus) wanted() uint64 {
	return min(m.Limit-m.Limit/100*ledgerPercent, max(largestPool, m.Ledger/8))
}

func (m MemoryStatus) low() bool { return m.Limit > 0 && m.Ledger+m.wanted() > m.Limit }

// Full reports that more accounts would take the memory that the node needs to run.
func (m MemoryStatus) Full() bool { return m.Limit > 0 && m.Ledger+m.wanted()/4*3 > m.Limit }

func (con *console) memoryStatus() MemoryStatus {
	return MemoryStatus{Ledger: con.Store.MemoryBytes(), Limit: con.MemoryLimit}
}

func (con *console) watchMemory(ctx context.Context) {
	for pause := time.Duration(0); wait.For(ctx, pause) == nil; {
		pause = weighEvery
		if m := con.memoryStatus(); m.low() {
			con.Log.Warn("the ledger is outgrowing this node's memory", "ledger_bytes", m.Ledger, "limit_bytes", m.Limit)
			pause = remindEvery
		}
	}
}
