package spec

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

const accountsInLeaf = 16

// Account is one address's state.
type Account struct {
	Balance uint64 `json:"balance,string"`
	Nonce   uint64 `json:"nonce"`
}

// Ledger is the state of the accounts that the audit uses.
type Ledger struct {
	Order    []Hash // as they were opened
	Accounts map[Hash]Account
	Table    Table   `json:"-"`
	Supply   Supply  `json:"-"`
	Records  Records `json:"-"`
	amended  amended
	// replay is set while a replay's batch is executed.
	replay Replay
	// oldAccounts are the first in Order, for which that batch charges no opening fee.
	oldAccounts int
}

// ErrNonceUsed means that a payment would be applied on top of itself or a rival.
var ErrNonceUsed = errors.New("its nonce is used already")

func (l *Ledger) Clone() *Ledger {
	return &Ledger{slices.Clip(l.Order), maps.Clone(l.Accounts), l.Table, l.Supply, maps.Clone(l.Records), l.amended, nil, 0}
}

// Yields has the least cost of each sender's covered payments that have failed in a batch. A later payment
// of that sender's must pay and leave less, so a valid batch ends with none.
type Yields map[Hash]uint64

// Apply executes a payment in a batch of some second, and returns its result, with no ID. An error means that no batch may hold it here.
// It believes a claim that a covered payment failed, and notes that in yields.
func (l *Ledger) Apply(g *Genesis, claimed Result, second uint64, yields Yields) (result Result, err error) {
	p := claimed.Payment
	from, ok := l.Accounts[p.From]
	switch {
	case !ok:
		return result, errors.New("its sender has no account that the audit knows")
	case from.Nonce&noPlain != 0:
		return result, errors.New("its sender makes no more plain payments")
	case p.NamesOrder():
		if err := l.Table.admit(p, from, second); err != nil {
			return result, err
		}
	case p.Nonce >= 1<<50:
		return result, errors.New("its nonce is of no kind that the ledger takes")
	case p.Nonce < from.Nonce:
		return result, ErrNonceUsed
	case p.Nonce > from.Nonce:
		return result, fmt.Errorf("its nonce is %d, but the sender's next is %d", p.Nonce, from.Nonce)
	}
	if p.NamesOrder() && from.Nonce < converted {
		from.Nonce += converted + min(from.Nonce, 1)*usedNonces
	}
	from.Nonce = from.Nonce&^noPast + 1
	rules := l.Rules(g)
	_, known := l.Accounts[p.To]
	result = Result{Payment: p, Paid: true, Opened: (!known || claimed.Opened && l.opensAgain(p.To)) && rules.OpeningFee > 0}
	fee := rules.Charge(result)
	covered := from.Balance >= fee && from.Balance-fee >= p.Amount
	least, yielded := yields[p.From]
	if covered && claimed.Paid {
		if from.Balance -= p.Amount + fee; from.Balance < least {
			delete(yields, p.From)
		}
	} else {
		if covered && (l.replay == nil || !l.replay.Forces()) && (!yielded || p.Amount+fee < least) {
			yields[p.From] = p.Amount + fee
		}
		result = Result{Payment: p}
	}
	l.Accounts[p.From] = from
	if p.NamesOrder() {
		l.Table.add(result, slices.Index(l.Order, p.From), second)
	}
	if result.Paid {
		l.Credit(p.To, p.Amount)
		l.Credit(rules.FeeAccount, fee)
	}
	return result, nil
}

// Covers says whether a payment's sender can afford it now.
func (l *Ledger) Covers(g *Genesis, p Payment) bool {
	_, known := l.Accounts[p.To]
	balance, fee := l.Accounts[p.From].Balance, l.Rules(g).Charge(Result{Paid: true, Opened: !known})
	return balance >= fee && balance-fee >= p.Amount
}

// Credit opens the account if it is new.
func (l *Ledger) Credit(address Hash, amount uint64) {
	account, ok := l.Accounts[address]
	if !ok {
		l.Order = append(l.Order, address)
	}
	account.Balance += amount
	l.Accounts[address] = account
}

// Root is the ledger root, if the ledger has all the chain's accounts.
func (l *Ledger) Root() Hash {
	var leaves []Hash
	for addresses := range slices.Chunk(l.Order, accountsInLeaf) {
		var accounts []Account
		for _, address := range addresses {
			accounts = append(accounts, l.Accounts[address])
		}
		leaves = append(leaves, AccountsLeaf(addresses, accounts))
	}
	return LedgerRoot(l.Table.above(MerkleRoot(leaves), l.amended.hash, l.Supply.folded(l.Records.sum())), uint64(len(l.Order)))
}

// AccountsLeaf is one leaf of the ledger's tree.
func AccountsLeaf(addresses []Hash, accounts []Account) Hash {
	var numbers []uint64
	for _, account := range accounts {
		numbers = append(numbers, account.Balance, account.Nonce)
	}
	return H("kestrel/accounts/v1", []Hash{H("kestrel/addresses/v1", addresses)}, numbers...)
}

// LedgerRoot binds the tree's top node to the number of accounts.
func LedgerRoot(top Hash, accounts uint64) Hash { return H("kestrel/ledger/v1", []Hash{top}, accounts) }
