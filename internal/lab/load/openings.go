package load

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"harbor.example/kestrel/chain"
)

// An Opener says who, if anyone, opens an account with a payment.
type Opener int

// Nine in ten new accounts are opened by a few rich payers, as by exchanges, and the rest by any wallet.
const (
	NoOpener Opener = iota
	RichOpener
	OrdinaryOpener
)

const (
	// richPayers are the last of the senders. A load that opens accounts begins with a gift to each.
	richPayers = 1000
	// giftShare of a balance outweighs what ordinary payments move, and all the gifts together make no overdraft good.
	giftShare = 100_000
	// newPayeeMark ends the address of every account that a load opens.
	newPayeeMark = "newpayee"
	// NoWallet is the index of a payee that is no test wallet.
	NoWallet = math.MaxUint32
)

// Opener tells whether payment i goes to a new account, and from whom.
func (p *Plan) Opener(i int) Opener {
	if !p.opensAccounts() || i < richPayers || p.Overdraft(i) || i%cycle == swappedAt || i%cycle == swappedAt+1 {
		return NoOpener
	}
	// Multiples of the golden ratio fall evenly, so every stretch of the load has its share.
	const golden = 0x9e3779b9
	percentile := 100 * float64(uint32(i)*golden) / (1 << 32)
	_, phase := p.Due(i)
	switch share := p.Phases[phase].NewAccounts; {
	case percentile >= share:
		return NoOpener
	case percentile < share/10 && !p.OneOpener:
		return OrdinaryOpener
	}
	return RichOpener
}

func (p *Plan) opensAccounts() bool {
	return slices.ContainsFunc(p.Phases, func(phase Phase) bool { return phase.NewAccounts > 0 })
}

func (p *Plan) isGift(i int) bool { return i < min(richPayers, p.senders()) && p.opensAccounts() }

// newPayee makes an address that nobody has a key to. The reference keeps loads with one seed apart.
func newPayee(rng *rand.Rand, reference uint64) (address chain.Key) {
	for at := 0; at < len(address)-len(newPayeeMark); at += 8 {
		binary.BigEndian.PutUint64(address[at:], rng.Uint64()^reference)
	}
	copy(address[len(address)-len(newPayeeMark):], newPayeeMark)
	return address
}

// IsNewPayee reports whether a load made up the address, so that it had no opening balance.
func IsNewPayee(address chain.Key) bool {
	return string(address[len(address)-len(newPayeeMark):]) == newPayeeMark
}
