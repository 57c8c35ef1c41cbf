package tx

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// MinPeriod is the shortest period of a limit, in seconds. It outlasts a transaction, so at most two periods are ever open.
const MinPeriod = 60 * 60

// A Grant lets some keyholders spend from an account. It is known by the key of the order that makes it.
type Grant struct {
	Keyholders Keyholders
	// End is the last second in which its transactions may enter, or Never.
	End uint64
	// Payee is the only address that it may pay, or zero for any.
	Payee chain.Key
	// Amount is its limit for each Period of seconds. With no Period it is a hold, which leaves the balance at once.
	Amount uint64
	Period uint64
}

// Hold returns what the grant reserves.
func (g *Grant) Hold() uint64 {
	if g == nil || g.Period > 0 {
		return 0
	}
	return g.Amount
}

func (g *Grant) check() error {
	switch {
	case g == nil:
		return nil
	case g.Amount == 0:
		return errors.New("a grant needs a hold or a limit of at least 1")
	case g.End == 0 || g.End > Never:
		return fmt.Errorf("a grant ends at %d; want Unix seconds from 1 to %d", g.End, uint64(Never))
	case g.Period != 0 && (g.Period < MinPeriod || g.Period > Never):
		return fmt.Errorf("a grant's period is %d seconds; want %d to %d", g.Period, MinPeriod, uint64(Never))
	}
	return g.Keyholders.check()
}

func (g *Grant) append(buf []byte) []byte {
	return appendU32(appendU64(append(appendU32(g.Keyholders.append(buf), g.End), g.Payee[:]...), g.Amount), g.Period)
}

func (r *reader) grant() *Grant { return &Grant{r.keyholders(), r.u32(), r.key(), r.u64(), r.u32()} }
