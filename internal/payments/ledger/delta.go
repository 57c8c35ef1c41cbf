package ledger

import (
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// A delta is what one batch adds to an account. The balance wraps, so that it can fall too.
// Unlike a new value, it serves to undo the batch, and a payee's account need not be read to make it.
type delta struct {
	balance uint64
	index   uint32
	// nonce counts payments, under the change of the four flags, which is signed since one can be cleared.
	nonce uint32
}

// flagShift moves an account's flags to the top of a delta's nonce.
const flagShift = 22

// flagsStep returns what a delta's nonce gains when an account's gains some flags. They wrap if it loses one.
func flagsStep(gained uint64) uint32 { return uint32(gained >> flagShift) }

func (d *delta) nonces() uint64 {
	const count = chain.NoPastFlag>>flagShift - 1
	return uint64(d.nonce&count) | uint64(int32(d.nonce&^count))<<flagShift
}

func (d *delta) addTo(account *chain.Account) {
	account.Balance += d.balance
	account.Nonce += d.nonces()
}

// A direction says whether deltas are made or undone. It is the factor for their amounts.
type direction uint64

const (
	forward  direction = 1
	backward direction = 1<<64 - 1
)

func (d *delta) amount(way direction) chain.Account {
	return chain.Account{Balance: d.balance * uint64(way), Nonce: d.nonces() * uint64(way)}
}

// firstFrom returns how many of the rising deltas are for accounts before index.
func firstFrom(deltas []delta, index int) int {
	return sort.Search(len(deltas), func(i int) bool { return int(deltas[i].index) >= index })
}

// splitByPage shares rising deltas out among the cores, so that no two have the same page.
func splitByPage(deltas []delta, work func([]delta)) {
	const perItem = 8 // Split counts in hashes, which cost more
	cut := func(item int) int {
		if item*perItem >= len(deltas) {
			return len(deltas)
		}
		return firstFrom(deltas, int(deltas[item*perItem].index)&^(pageLen-1))
	}
	cores.Split((len(deltas)+perItem-1)/perItem, func(from, to int) { work(deltas[cut(from):cut(to)]) })
}
