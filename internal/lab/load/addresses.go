package load

import (
	"encoding/binary"
	"iter"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/keys"
)

// mostListed wallets take half a gigabyte, and some seconds to derive.
const mostListed = 1 << 24

// An addressBook gives the test wallets' addresses. Those of a large chain are derived for each payment, which costs about as much as signing it.
type addressBook struct {
	family string
	listed []chain.Key
}

func newAddressBook(plan *Plan) addressBook {
	book := addressBook{family: plan.Family}
	if plan.Wallets <= mostListed {
		book.listed = plan.derive(0, make([]chain.Key, plan.Wallets))
	}
	return book
}

func (b *addressBook) find(wallets []uint32) []chain.Key {
	addresses := make([]chain.Key, len(wallets))
	if b.listed == nil {
		keys.TestAddressesOf(b.family, func(i int) int { return int(wallets[i]) }, addresses)
		return addresses
	}
	for i, wallet := range wallets {
		addresses[i] = b.listed[wallet]
	}
	return addresses
}

func (p *Plan) derive(first int, into []chain.Key) []chain.Key {
	cores.Split(len(into), func(from, to int) { keys.TestAddresses(p.Family, first+from, into[from:to]) })
	return into
}

// addresses yields every test wallet's index and address.
func (p *Plan) addresses() iter.Seq2[int, chain.Key] {
	return func(yield func(int, chain.Key) bool) {
		chunk := make([]chain.Key, min(p.Wallets, 1<<18))
		for first := 0; first < p.Wallets; first += len(chunk) {
			for i, address := range p.derive(first, chunk[:min(len(chunk), p.Wallets-first)]) {
				if !yield(first+i, address) {
					return
				}
			}
		}
	}
}

// WalletTest returns a test of whether an address is a test wallet's. Deriving them all takes a large chain
// minutes, so it first tries the office's payers, and the last senders, among which its banker usually is.
func (r *Record) WalletTest() func(chain.Key) bool {
	const lastSenders = 256
	known, first := map[chain.Key]bool{}, max(r.Plan.senders()-lastSenders, 0)
	for _, address := range r.Plan.derive(first, make([]chain.Key, r.Plan.senders()-first)) {
		known[address] = true
	}
	for n := 0; r.Plan.Transactions > 0 && n < firms+int(min(r.End, time.Hour)/jobEvery); n++ {
		known[r.officePayer(n).Public()] = false
	}
	all := sync.OnceValue(r.Plan.walletTest)
	return func(address chain.Key) bool {
		if is, found := known[address]; found {
			return is
		}
		return all()(address)
	}
}

// walletTest goes by the first eight bytes, which are random.
func (p *Plan) walletTest() func(chain.Key) bool {
	starts := make([]uint64, p.Wallets)
	for i, address := range p.addresses() {
		starts[i] = binary.BigEndian.Uint64(address[:])
	}
	slices.Sort(starts)
	return func(address chain.Key) bool {
		_, found := slices.BinarySearch(starts, binary.BigEndian.Uint64(address[:]))
		return found
	}
}
