package ledgertest

import (
	"crypto/sha256"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/tx"
)

// WithTransactions makes the Traffic of a new model, which has orders, draw transactions too. Nobody signs them.
func (m *Model) WithTransactions() *Model {
	m.drawsTransactions = true
	return m
}

// A world lets the rules change a model's accounts. They are written back afterwards.
type world struct {
	*rules.Orders
	model  *Model
	opened map[chain.Key]*chain.Account
}

func (w world) Find(address chain.Key) (chain.Account, bool) {
	account, exists := w.model.Accounts[address]
	return account, exists
}

func (w world) Open(address chain.Key) *chain.Account {
	if w.opened[address] == nil {
		w.model.credit(address, 0)
		w.opened[address] = new(w.model.Accounts[address])
	}
	return w.opened[address]
}

// Admits reports whether a payment or a transaction may enter the next batch.
func (m *Model) Admits(p *chain.Payment, at chain.Time) bool {
	if p.Attached != nil {
		_, err := m.Lasting.Judge(world{m.Orders, m, nil}, m.Rules, tx.Of(p), at.Seconds())
		return err == nil
	}
	sender, exists := m.Accounts[p.From]
	return exists && m.Orders.Refusal(sender, p, at.Seconds()) == ""
}

// transact returns the transaction's entries, or nil if it may not enter.
func (m *Model) transact(t *tx.Signed, at chain.Time) []byte {
	w := world{m.Orders, m, map[chain.Key]*chain.Account{}}
	verdict, err := m.Lasting.Judge(w, m.Rules, t, at.Seconds())
	if err != nil {
		return nil
	}
	for _, old := range t.Operations().Imports {
		if id := rules.IDOf(t.Payer(), old.Key); m.Lasting.Orders[id].State == "" {
			m.imported[id] = old.Terms
		}
	}
	verdict.Apply()
	for address, account := range w.opened {
		m.Accounts[address] = *account
	}
	m.credit(m.Rules.FeeAccount, verdict.Fee)
	return t.AppendBody(nil, tx.Effect{Payer: verdict.Postings[0], Sponsor: verdict.Postings[len(verdict.Postings)-1], Count: verdict.Count})
}

// supply is the last part of the annex, on a chain with no escrow.
func (m *Model) supply(index map[chain.Key]uint64) chain.Hash {
	records := m.Lasting.Records(index, m.imported)
	if len(records) == 0 {
		return chain.Hash{}
	}
	top, size := sumOf(records)
	folded := chain.Digest("kestrel/fold/v1", []chain.Hash{{}, chain.Digest("kestrel/trie/v1", []chain.Hash{top}, size)})
	copy(folded[:], "/records")
	return chain.Digest("kestrel/supply/v1", []chain.Hash{folded}, 0, 0)
}

func sumOf(records [][]byte) (chain.Hash, uint64) {
	if all := slices.Concat(records...); len(all) <= 1024 || len(records) == 1 {
		return sha256.Sum256(append([]byte("kestrel/trie-leaf/v1"), all...)), uint64(len(all))
	}
	for bit := 0; ; bit++ {
		if at := slices.IndexFunc(records, func(r []byte) bool { return r[bit/8]<<(bit%8) >= 128 }); at > 0 {
			left, leftSize := sumOf(records[:at])
			right, rightSize := sumOf(records[at:])
			return chain.Digest("kestrel/trie-fork/v1", []chain.Hash{left, right}, uint64(bit), leftSize, rightSize), leftSize + rightSize
		}
	}
}
