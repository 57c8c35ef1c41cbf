package pool

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hashtable"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A Lineup lines up payments that no owner has, so that each sender's follow the ledger's nonce with no gap.
// Of rivals that are next, the first added wins. Of those behind a gap, a void does, or else the last.
// It holds only while the head stays where it is, and is not safe for concurrent use.
type Lineup struct {
	pool *Pool
	// ration keeps out what the batch would skip, so that it takes no room.
	ration *ledger.Ration
	at     chain.Time
	limit  int
	picked []*chain.Payment
	// extra is the room that they take beyond one each.
	extra int
	// taken counts the picks that Take has returned.
	taken int
	// accounts are the senders' after the picks.
	accounts *hashtable.Table[chain.Key, linedSender]
	// spare saves an allocation for each sender.
	spare []linedSender
	// early holds payments that wait for an earlier nonce.
	early map[slot]*chain.Payment
	// decided are the nonces in runs whose stand-ins have been picked, and the orders that no later payment may have.
	decided map[slot]bool
	// conversions has the since of each that has been picked.
	conversions map[chain.Key]uint64
	// deferred are the stops and voids that have been kept back.
	deferred      []ledger.Lot
	deferredSlots map[slot]bool
}

type linedSender struct {
	key chain.Key
	chain.Account
}

// NewLineup starts on up to limit payments for a batch that will be dated about at.
func (p *Pool) NewLineup(at chain.Time, limit int, ration ledger.Ration) *Lineup {
	return &Lineup{
		pool: p, ration: &ration, at: at, limit: limit,
		accounts: hashtable.New(func(s *linedSender) chain.Key { return s.key }),
		early:    map[slot]*chain.Payment{}, decided: map[slot]bool{},
		conversions: map[chain.Key]uint64{}, deferredSlots: map[slot]bool{},
	}
}

// Full reports that the lineup has no more room.
func (l *Lineup) Full() bool { return len(l.picked)+l.extra >= l.limit }

// Add gives the lineup some checked payments. The stops and voids of orders go first.
func (l *Lineup) Add(lots ...ledger.Lot) {
	l.addCancels(lots)
	for _, lot := range lots {
		if l.Full() {
			return
		}
		payments := l.pool.withWinners(l.at, lot.Payments)
		for i, its := range l.pool.prospects(lot) {
			l.add(payments[i], its)
		}
	}
}

func (l *Lineup) add(payment *chain.Payment, its prospect) {
	from := payment.From
	account := l.accountOf(from, its)
	if account.Nonce == ledger.NoAccount || its.closed || l.pool.rivalsOwed(payment) {
		return
	}
	if payment.Attached != nil && its.standing != ledger.Ready {
		return
	}
	if isOrder(payment) {
		l.addOrder(payment, account)
		return
	}
	if payment.Nonce < account.Nonce || !l.pool.timely(payment, l.at) {
		return
	}
	if payment.Nonce > account.Nonce {
		at := slotOf(payment)
		if rival, found := l.early[at]; !found || !rival.IsVoid() {
			l.early[at] = payment
		}
		return
	}
	for payment != nil && !l.Full() && !l.pool.mayLackRevokedMoney(payment, account.Balance) && l.pool.spend(l.ration, &account.Balance, payment) {
		l.picked = append(l.picked, payment)
		account.Nonce++
		payment = l.early[slot{from: from, nonce: account.Nonce}]
	}
	l.setAccount(from, account)
}

func (l *Lineup) accountOf(sender chain.Key, its prospect) chain.Account {
	if lined := l.accounts.Get(sender); lined != nil {
		return lined.Account
	}
	return its.Account
}

func (l *Lineup) setAccount(sender chain.Key, account chain.Account) {
	if lined := l.accounts.Get(sender); lined != nil {
		lined.Account = account
		return
	}
	if len(l.spare) == 0 {
		l.spare = make([]linedSender, min(16+len(l.picked), 4096))
	}
	l.spare[0] = linedSender{sender, account}
	l.accounts.Put(&l.spare[0])
	l.spare = l.spare[1:]
}

// AddVoidsFor picks the voids that cancel payments of a run, each once, whether or not they are next.
// They may pass the limit, up to most picks in all. It returns how many it added.
func (l *Lineup) AddVoidsFor(run ledger.Lot, most int) (added int) {
	if l.pool.Stats().Voids == 0 {
		return 0
	}
	for i, chosen := range l.pool.withWinners(l.at, run.Payments) {
		at := slotOf(chosen)
		if chosen.IsVoid() && !run.Payments[i].IsVoid() && !l.decided[at] && len(l.picked) < most {
			l.picked, l.decided[at], added = append(l.picked, chosen), true, added+1
		}
	}
	return added
}

// Take returns the payments that have been lined up since the last call.
func (l *Lineup) Take() []chain.Payment {
	payments := make([]chain.Payment, len(l.picked)-l.taken)
	for i := range payments {
		payments[i] = *l.picked[l.taken+i]
	}
	l.taken = len(l.picked)
	return payments
}
