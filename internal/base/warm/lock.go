package warm

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// Fewer than worthACore warmed values are not worth a core's wait.
	worthACore = 64
	// A round of spins takes about half a millisecond, and mostRounds outlast any usual holder.
	spins      = 1 << 18
	mostRounds = 64
)

// A Mutex is a sync.Mutex that can be waited for on the core. A goroutine that sleeps for one mostly wakes on another core,
// whose cache has nothing that it warmed. And once several have slept, each must be woken before the next can have it.
type Mutex struct {
	// The padding keeps those that wait off the cache lines that the holder writes.
	_ [2 * cacheLine]byte
	sync.Mutex
	urgent atomic.Int32
	_      [2 * cacheLine]byte
}

// LockFirst takes the lock for so many warmed values, ahead of those that wait in LockSecond.
func (m *Mutex) LockFirst(warmed int) {
	m.urgent.Add(1)
	defer m.urgent.Add(-1)
	m.spin(warmed, true)
}

// LockSecond takes the lock for so many warmed values.
func (m *Mutex) LockSecond(warmed int) { m.spin(warmed, false) }

func (m *Mutex) spin(warmed int, first bool) {
	for round := 0; round < mostRounds && warmed >= worthACore; round++ {
		for range spins {
			if (first || m.urgent.Load() == 0) && m.TryLock() {
				return
			}
		}
		runtime.Gosched()
	}
	m.Lock()
}
