package check

import (
	"runtime"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/keys"
)

// A model is the ledger as the rules for payments say it must be. It holds only the accounts that payments touched.
type model struct {
	*violations
	chainID      chain.Hash
	fee, opening uint64
	accounts     map[chain.Key]chain.Account
	// wallets gives every test wallet. That takes a minute for millions, so it is asked only about others' payments.
	wallets func() map[chain.Key]bool
	// Clients are not told the fee account. It is the one sender that neither is a test wallet nor was paid.
	feeAccount *chain.Key
	fees       uint64
}

func newModel(found *violations, r *load.Record, fee, opening uint64) *model {
	return &model{violations: found, chainID: r.ChainID, fee: fee, opening: opening, accounts: map[chain.Key]chain.Account{},
		wallets: sync.OnceValue(func() map[chain.Key]bool {
			addresses := make([]chain.Key, r.Plan.Wallets)
			load.Each(len(addresses), runtime.GOMAXPROCS(0), func(i int) { addresses[i] = keys.TestWallet(r.Plan.Family, i).Public() })
			wallets := make(map[chain.Key]bool, len(addresses))
			for _, address := range addresses {
				wallets[address] = true
			}
			return wallets
		})}
}

// account returns an address's state, and whether it exists.
func (m *model) account(address chain.Key, knownWallet bool) (chain.Account, bool) {
	if account, touched := m.accounts[address]; touched {
		return account, true
	}
	if knownWallet || m.wallets()[address] {
		return chain.Account{Balance: m.opening}, true
	}
	return chain.Account{}, false
}

// apply executes a payment that the chain holds, and checks its result.
func (m *model) apply(entry *api.Entry) {
	p := &entry.Payment
	fromLoad := load.FromLoad(p.Reference)
	// The load's own payments need no signature check: its clients found them by the IDs that they signed.
	if p.ID(m.chainID) != entry.ID || (!fromLoad && !(keys.Verifier{}).Verify(p.Claim(m.chainID))) {
		m.add(Ledger, "payment %s is not what its sender signed", entry.ID)
	}
	sender, exists := m.account(p.From, fromLoad)
	if !exists && m.feeAccount != nil {
		m.add(Ledger, "payment %s is from an account that does not exist", entry.ID)
	} else if !exists {
		m.feeAccount = new(p.From)
	}
	if m.feeAccount != nil && p.From == *m.feeAccount {
		sender.Balance, m.fees = sender.Balance+m.fees, 0
	}
	if p.Nonce < sender.Nonce {
		m.add(AtMostOnce, "payment %s uses nonce %d of %s again", entry.ID, p.Nonce, p.From)
	} else if p.Nonce > sender.Nonce {
		m.add(Ledger, "payment %s has nonce %d, but its sender's next is %d", entry.ID, p.Nonce, sender.Nonce)
	}
	pays := sender.Balance >= m.fee && sender.Balance-m.fee >= p.Amount
	if pays != entry.Paid {
		m.add(Ledger, "payment %s of %d has paid=%t, but its sender held %d", entry.ID, p.Amount, entry.Paid, sender.Balance)
	}
	sender.Nonce = max(sender.Nonce, p.Nonce+1)
	if pays {
		sender.Balance -= p.Amount + m.fee
	}
	m.accounts[p.From] = sender
	if pays {
		payee, _ := m.account(p.To, fromLoad)
		payee.Balance += p.Amount
		m.accounts[p.To] = payee
		m.fees += m.fee
	}
}
