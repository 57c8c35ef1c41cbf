package check

import (
	"hash/maphash"
	"math"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/rules"
	"harbor.example/kestrel/keys"
)

// A model is the ledger as the rules for payments say it must be. It holds only the accounts that payments touched.
type model struct {
	*violations
	chainID  chain.Hash
	rules    chain.LedgerRules
	opening  uint64
	accounts map[chain.Key]*chain.Account
	// byIndex finds a test wallet's account faster than accounts does, once it has been met.
	byIndex []*chain.Account
	// wallets knows every test wallet. That takes seconds for millions, so it is asked only about others' payments.
	wallets    func() func(chain.Key) bool
	feeAccount *chain.Account
	// openedWithOthers reports that genesis has more than the test wallets. The model then lacks those balances, and trusted has the accounts that needed one.
	openedWithOthers func() bool
	trusted          map[chain.Key]bool
	// lastChange is the number of the last change of rules, and charged has the fee of each payment in the last batch.
	lastChange uint64
	charged    []uint64
	// orders has every order that has entered. stops has, for each stopped series, the latest since that is barred.
	orders map[orderMark]bool
	stops  map[rules.OrderID]uint64
	seeds  [2]maphash.Seed
	books  books
	yields rules.Yields
	// yielded has the last batch's payments that were covered, and failed.
	yielded []*api.Entry
	// replay is the last batch's, or nil.
	replay *chain.Replay
	transacted
}

// An orderMark stands for an order, of which a long run has hundreds of millions. Were two to share one, the check would fail, not pass.
type orderMark [3]uint32

func (m *model) mark(order rules.OrderID) orderMark {
	wide := maphash.Comparable(m.seeds[0], order)
	return orderMark{uint32(wide), uint32(wide >> 32), uint32(maphash.Comparable(m.seeds[1], order))}
}

func newModel(found *violations, r *load.Record, first chain.LedgerRules, opening uint64) *model {
	m := &model{violations: found, chainID: r.ChainID, rules: first, opening: opening, accounts: map[chain.Key]*chain.Account{},
		orders: map[orderMark]bool{}, stops: map[rules.OrderID]uint64{}, byIndex: make([]*chain.Account, r.Plan.Wallets),
		wallets: sync.OnceValue(r.WalletTest), seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}}
	m.openedWithOthers, m.trusted = func() bool { return false }, map[chain.Key]bool{}
	m.books, m.yields = readBooks(found, r.Anchor), rules.Yields{}
	m.transacted = newTransacted()
	m.noteTable(first.OrderTable)
	m.feeAccount = &chain.Account{} // a test chain's first is none of its wallets
	m.accounts[first.FeeAccount] = m.feeAccount
	return m
}

// account returns an address's state, and whether it exists.
func (m *model) account(address chain.Key, knownWallet bool) (chain.Account, bool) {
	if account, touched := m.accounts[address]; touched {
		return *account, true
	}
	if !load.IsNewPayee(address) && (knownWallet || m.wallets()(address)) {
		return chain.Account{Balance: m.opening}, true
	}
	return chain.Account{}, false
}

// open returns an address's state to be changed, and whether it existed.
func (m *model) open(address chain.Key, knownWallet bool) (*chain.Account, bool) {
	if account := m.accounts[address]; account != nil {
		return account, true
	}
	account, existed := m.account(address, knownWallet)
	m.accounts[address] = &account
	return &account, existed
}

func (m *model) wallet(index uint32, address *chain.Key) *chain.Account {
	if index == load.NoWallet {
		account, _ := m.open(*address, false)
		return account
	}
	if m.byIndex[index] == nil {
		m.byIndex[index], _ = m.open(*address, true)
	}
	return m.byIndex[index]
}

// applyAll executes a batch that the chain holds, and checks its results.
func (m *model) applyAll(batch *load.Contents) {
	m.charged, m.yielded, m.replay = m.charged[:0], nil, nil
	m.books.seq++
	if batch.Change != nil {
		m.amend(batch)
		return
	}
	first, limit := 0, m.rules.MaxBatch
	if len(batch.Payments) > 0 && batch.Payments[0].Payment.IsReplay() {
		defer m.chargeBy(m.rules.Fees())
		first, limit = m.beginReplay(batch), chain.ReplayLimit(limit)
	}
	if roomNeeded(batch.Payments[first:]) > limit {
		m.add(Ledger, "batch %s has %d payments, and its rules allow %d", batch.ID, len(batch.Payments), limit)
	}
	if len(batch.Payments) > 0 && batch.Payments[0].Payment.Kind().Moves() {
		m.moveAll(batch)
		return
	}
	m.attached = batch.Attached
	for i := first; i < len(batch.Payments); i++ {
		entry := &batch.Payments[i]
		if !entry.Payment.Signed() {
			i += m.transact(batch.Payments[i:]) - 1
			continue
		}
		if batch.Parties == nil {
			m.apply(entry)
			continue
		}
		parties := batch.Parties[i]
		m.execute(entry, m.wallet(parties.Sender, &entry.Payment.From), true, func() *chain.Account { return m.wallet(parties.Payee, &entry.Payment.To) })
	}
	for sender, costs := range m.yields {
		m.add(Ledger, "batch %s has paid=false for a payment that costs %d, but its sender %s could spare that", batch.ID, costs[0], sender)
	}
	clear(m.yields)
}

func (m *model) amend(batch *load.Contents) {
	if batch.Change.Number <= m.lastChange || len(batch.Payments) != 1 {
		m.add(Ledger, "batch %s makes change %d of the rules after change %d, or holds more", batch.ID, batch.Change.Number, m.lastChange)
	}
	m.rules, m.lastChange, m.charged = batch.Change.Rules, batch.Change.Number, make([]uint64, len(batch.Payments))
	m.feeAccount, _ = m.open(m.rules.FeeAccount, false)
	m.noteTable(m.rules.OrderTable)
}

// apply executes a payment that only a node vouches for.
func (m *model) apply(entry *api.Entry) {
	p := &entry.Payment
	fromLoad := load.FromLoad(p.Reference)
	// The load's own payments need no signature check: its clients found them by the IDs that they signed.
	if p.ID(m.chainID) != entry.ID || (!fromLoad && !(keys.Verifier{}).Verify(p.Claim(m.chainID))) {
		m.add(Ledger, "payment %s is not what its sender signed", entry.ID)
	}
	if !fromLoad {
		m.trustOpenings(entry)
	}
	sender, existed := m.open(p.From, fromLoad)
	if !existed {
		m.add(Ledger, "payment %s is from an account that does not exist", entry.ID)
	}
	m.execute(entry, sender, fromLoad, func() *chain.Account {
		payee, _ := m.open(p.To, fromLoad)
		return payee
	})
}

// trustOpenings gives the parties of a payment what they must have had at genesis for its result to be right, unless they are test wallets.
func (m *model) trustOpenings(entry *api.Entry) {
	p := &entry.Payment
	if !entry.Paid {
		m.trust(p.From, 0)
		return
	}
	fee, _ := rules.Fee(m.rules, !entry.Opened)
	m.trust(p.From, p.Amount+fee)
	if m.rules.OpeningFee > 0 && !entry.Opened {
		m.trust(p.To, 0)
	}
}

func (m *model) trust(address chain.Key, least uint64) {
	if account, exists := m.account(address, false); (!exists || account.Balance < least) && !m.wallets()(address) && m.openedWithOthers() {
		opened, _ := m.open(address, false)
		opened.Balance, m.trusted[address] = least, true
	}
}

func (m *model) execute(entry *api.Entry, sender *chain.Account, fromLoad bool, payee func() *chain.Account) {
	p, before := &entry.Payment, *sender
	if rules.BarsPlain(before) {
		m.add(Ledger, "payment %s is from an account that pays only by transactions", entry.ID)
	}
	if order, isOrder := rules.ReadOrder(p); isOrder {
		m.enterOrder(entry, order, before)
	} else if p.Nonce < sender.Nonce {
		m.add(AtMostOnce, "payment %s uses nonce %d of %s again", entry.ID, p.Nonce, p.From)
	} else if p.Nonce > sender.Nonce {
		m.add(Ledger, "payment %s has nonce %d, but its sender's next is %d", entry.ID, p.Nonce, sender.Nonce)
	}
	fee, pays, yields := m.charge(entry, sender, fromLoad)
	if yields {
		m.yielded = append(m.yielded, entry)
	}
	if pays != entry.Paid {
		m.add(Ledger, "payment %s of %d has paid=%t, but its sender held %d", entry.ID, p.Amount, entry.Paid, before.Balance)
	}
	if pays && p.To.IsExit() {
		m.books.unclaimed[p.To] = append(m.books.unclaimed[p.To], withdrawal{m.books.seq, p.Amount})
	}
	if pays {
		payee().Balance += p.Amount
		m.feeAccount.Balance += fee
	} else {
		fee = 0
	}
	m.charged = append(m.charged, fee)
}

// charge takes an entry's cost from its sender, if it pays. One that yields is covered, and fails.
func (m *model) charge(entry *api.Entry, sender *chain.Account, fromLoad bool) (fee uint64, pays, yields bool) {
	p, payee, exists := &entry.Payment, chain.Account{}, true
	if m.rules.OpeningFee > 0 {
		payee, exists = m.account(p.To, fromLoad)
	}
	fee, _ = rules.Fee(m.rules, exists)
	if m.replay == nil {
		before := len(m.yields[p.From])
		pays = m.yields.Charge(sender, p, fee, entry.Paid)
		return fee, pays, len(m.yields[p.From]) > before
	}
	if exists && entry.Opened {
		fee, _ = rules.FeeInReplay(m.rules, p, &payee, chain.PaidOpening)
	}
	if pays, yields = rules.ChargeInReplay(sender, p, fee, entry.Paid); yields && !m.replay.Forced {
		m.add(Ledger, "the covered payment %s fails, and its batch does not say that any is forced to", entry.ID)
	}
	return fee, pays, yields
}

// enterOrder holds the chain to what the rule for orders promises those who sign by it, whatever the table has forgotten.
func (m *model) enterOrder(entry *api.Entry, order rules.Order, sender chain.Account) {
	mark, stop := m.mark(order.OrderID), rules.OrderID{Payer: order.Payer, Series: order.Series}
	switch converts := order.Number == 0 && order.Series == 0; {
	case converts != rules.MustConvert(sender) || (converts && entry.Payment.Reference != sender.Nonce):
		m.add(Ledger, "payment %s names an order or a conversion that its sender's nonce %d does not allow", entry.ID, sender.Nonce)
	case order.Kind == rules.Stop && load.FromLoad(entry.Payment.Reference):
		// Its own series has no rows. Another that shares its short hash is ended only if it is dated no later.
		m.stops[stop] = max(m.stops[stop], order.Since)
	case order.Kind == rules.Stop:
		m.stops[stop] = math.MaxUint64
	case m.orders[mark]:
		m.add(AtMostOnce, "payment %s is for an order that had already entered", entry.ID)
	case order.InSeries() && order.Since <= m.stops[stop]:
		m.add(AtMostOnce, "payment %s passed the stop of its series", entry.ID)
	}
	m.orders[mark] = true
	m.records++
}
