// Package ledgertest owns a slow and plain ledger for tests to compare the real
// one with. It shares no code with it: it charges by the test rigs' rules, and spells out the hashes again.
package ledgertest

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/tx"
)

// Address returns the n-th test address. It is no one's public key.
func Address(n int) chain.Key {
	var address chain.Key
	binary.BigEndian.PutUint64(address[:], uint64(n)*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(address[24:], uint64(n))
	return address
}

// FeeAccount is the address that a Model pays fees to at first.
var FeeAccount = Address(-1)

// A Model is a ledger after one batch.
type Model struct {
	Rules    chain.LedgerRules
	Order    []chain.Key
	Accounts map[chain.Key]chain.Account
	// Time is that of the batch.
	Time chain.Time

	Orders      *rules.Orders
	drawsOrders bool

	// ChainID is for the transactions that it draws, and Attached has the bytes of its batch's.
	ChainID           chain.Hash
	Attached          []byte
	Lasting           *rules.Transactions
	imported          map[rules.OrderID]tx.Terms
	drawsTransactions bool

	// changes counts those of Changes that it is past.
	changes    int
	amendments chain.Hash
}

// NewModel opens the first wallets addresses with balance each, then the fee account.
func NewModel(wallets int, balance, fee uint64) *Model {
	m := &Model{Accounts: map[chain.Key]chain.Account{}, Orders: rules.NewOrders(0), Lasting: rules.NewTransactions(), imported: map[rules.OrderID]tx.Terms{}}
	m.Rules = (&chain.Genesis{Fee: fee, FeeAccount: FeeAccount}).LedgerRules()
	for n := range wallets {
		m.credit(Address(n), balance)
	}
	m.credit(FeeAccount, 0)
	return m
}

func (m *Model) credit(address chain.Key, amount uint64) {
	account, exists := m.Accounts[address]
	if !exists {
		m.Order = append(m.Order, address)
	}
	account.Balance += amount
	m.Accounts[address] = account
}

func (m *Model) clone() *Model {
	clone := *m
	clone.Order, clone.Accounts, clone.Orders = slices.Clone(m.Order), maps.Clone(m.Accounts), m.Orders.Clone()
	clone.Attached, clone.Lasting, clone.imported = nil, m.Lasting.Clone(), maps.Clone(m.imported)
	return &clone
}

func (m *Model) pay(p *chain.Payment, at chain.Time) (entered bool, result chain.Result) {
	sender, now := m.Accounts[p.From], uint64(at/1000)
	if !m.Admits(p, at) {
		return false, chain.Failed
	}
	_, payeeExists := m.Accounts[p.To]
	fee, result := rules.Fee(m.Rules, payeeExists)
	paid := rules.Charge(&sender, p, fee)
	m.Accounts[p.From] = sender
	m.Orders.Enter(p, now, paid)
	if !paid {
		return true, chain.Failed
	}
	m.credit(p.To, p.Amount)
	m.credit(m.Rules.FeeAccount, fee)
	return true, result
}

// enter returns the entries of a payment or a transaction, or nil if it may not enter.
func (m *Model) enter(p *chain.Payment, at chain.Time) (entries []byte) {
	if p.Attached != nil {
		entries = m.transact(tx.Of(p), at)
		if entries != nil {
			m.Attached = chain.Attach(m.Attached, p.Attached.Bytes)
		}
	} else if entered, result := m.pay(p, at); entered {
		entries = chain.AppendEntry(nil, p, result)
	}
	return entries
}

// Next returns the ledger and the body after the first candidates that may enter and begin within a limit of room.
func (m *Model) Next(candidates []chain.Payment, at chain.Time, limit int) (next *Model, body []byte) {
	next = m.clone()
	for i := 0; i < len(candidates) && limit > 0; i++ {
		if entries := next.enter(&candidates[i], at); entries != nil {
			body, limit = append(body, entries...), limit-candidates[i].Room()
		}
	}
	next.Time = at
	next.Orders.EndBatch()
	return next, body
}

// Root hashes the whole ledger.
func (m *Model) Root() chain.Hash {
	var leaves []chain.Hash
	for addresses := range slices.Chunk(m.Order, 16) {
		names, accounts := []byte("kestrel/addresses/v1"), []byte{}
		for _, address := range addresses {
			names = append(names, address[:]...)
			accounts = binary.BigEndian.AppendUint64(accounts, m.Accounts[address].Balance)
			accounts = binary.BigEndian.AppendUint64(accounts, m.Accounts[address].Nonce)
		}
		sum := sha256.Sum256(names)
		leaves = append(leaves, sha256.Sum256(slices.Concat([]byte("kestrel/accounts/v1"), sum[:], accounts)))
	}
	top := chain.NewMerkleTree(leaves).Root()
	if len(m.Orders.Spans) > 0 || m.changes > 0 || len(m.Lasting.Orders) > 0 {
		top = chain.MerkleParent(top, m.annex())
	}
	return chain.Digest("kestrel/ledger/v1", []chain.Hash{top}, uint64(len(m.Order)))
}

// Traffic returns n candidates for the next batch. Most pay, many to new
// addresses that other branches open too, and the rest try each way of not paying.
func (m *Model) Traffic(rng *rand.Rand, n int, at chain.Time) []chain.Payment {
	ahead := m.clone()
	anyone := func() chain.Key { return ahead.Order[rng.IntN(len(ahead.Order))] }
	payments := make([]chain.Payment, n)
	for i := range payments {
		p := chain.Payment{From: anyone(), To: anyone(), Expires: at.Seconds() + rng.Uint64N(3600), Reference: rng.Uint64()}
		sender := ahead.Accounts[p.From]
		p.Nonce, p.Amount = sender.Nonce, rng.Uint64N(sender.Balance/4+1)
		if rng.IntN(3) == 0 {
			p.To = Address(rng.IntN(2*len(ahead.Order) + 20))
		}
		switch rng.IntN(24) {
		case 0:
			p.To = p.From
		case 1:
			p.To = m.Rules.FeeAccount
		case 2:
			p.Amount = sender.Balance - m.Rules.Fee + rng.Uint64N(2)
		case 3:
			p.Amount = math.MaxUint64 - rng.Uint64N(m.Rules.Fee+1)
		case 4:
			p.Nonce += 2*rng.Uint64N(2) - 1
		case 5:
			p.Expires = at.Seconds() - rng.Uint64N(2)
		case 6:
			p.Expires = at.Seconds() + 61*60 + rng.Uint64N(2)
		case 7:
			p.From, p.Nonce = Address(-2), 0
		}
		p.Expires = chain.Salted(p.Expires, p.Reference*(p.Reference>>63))
		if m.drawsOrders && (rng.IntN(4) == 0 || sender.Converted() && rng.IntN(8) > 0) {
			p = ahead.asOrder(rng, p, at.Seconds(), 3+n/len(m.Order))
		}
		if m.drawsTransactions && rng.IntN(3) > 0 {
			if handle, drawn := (drawing{ahead, rng, at.Seconds()}).transaction(); drawn {
				p = handle
			}
		}
		ahead.enter(&p, at)
		payments[i] = p
	}
	return payments
}
