package spread

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/alarm"
)

// knownLag is how long peers get to see an account anchored, before the compact form names it by its index.
const knownLag = 10 * time.Second

// knownAccounts follows the count of anchored accounts, some time behind.
type knownAccounts struct {
	clock          *alarm.Alarm
	packer         Packer
	settled, newer int
	at             chain.Time
}

// count is how many accounts peers can be taken to have seen anchored.
func (k *knownAccounts) count() int {
	now := k.clock.Now()
	if k.at == 0 {
		k.newer = k.packer.AnchoredAccounts()
	}
	if now.Sub(k.at) >= knownLag {
		k.settled, k.newer, k.at = k.newer, k.packer.AnchoredAccounts(), now
	}
	return k.settled
}
