package pool

import (
	"cmp"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// never is before any time, with room to add to it.
const never = math.MinInt64 / 2

// A queue has one payment on its way for each nonce of each sender.
type queue struct {
	senders map[chain.Key]*sender
	// all has the senders in no order, and swept is how far Prune has got through them.
	all    []*sender
	swept  int
	posted map[chain.Hash]struct{}
	// A sender is in one of these lines while the next payment to spread is here.
	ready, overdrawn, opening line
	// replaced counts the rivals that were let in since the last Prune.
	replaced int
	counts   Stats
}

func newQueue() queue {
	return queue{senders: map[chain.Key]*sender{}, posted: map[chain.Hash]struct{}{}}
}

type sender struct {
	key     chain.Key
	account chain.Account
	// movedAt is when its nonce was last seen to change.
	movedAt chain.Time
	// waiting is by rising nonce.
	waiting []*entry
	// tickets are their places in line.
	tickets []chain.Time
	// unsent is the first nonce that is in none of this node's runs, and spent what those before it will cost.
	unsent, spent uint64
	// rationedAt is when it last had a ration, and paid counts its payments in runs since.
	rationedAt chain.Time
	paid       int
	// parked says that some of its payments are handed on only when its nonce moves.
	parked bool
	index  int
	place
}

type entry struct {
	chain.Payment
	id      chain.Hash
	sender  *sender
	arrived chain.Time
	// gone says that it has left the queue. Lists that still point to it skip it.
	posted, owned, gone bool
	// accepted says that a client posted it here, even if it takes the clients' room no more.
	accepted bool
	// guards says that it takes an owner's room only to keep rivals out, and is another's to spread.
	guards  bool
	holders *holders
	notice  *notice
	handing
	// run is the number of the run that it is in, and cost its part of the sender's spent.
	run  uint32
	cost uint64
	// fleeting says that it may expire before that run enters a batch.
	fleeting bool
	// beneath is a client's older rival, which comes back if this one leaves with the nonce unused.
	beneath *entry
}

func (s *sender) search(nonce uint64) (at int, found bool) {
	return slices.BinarySearchFunc(s.waiting, nonce, func(e *entry, nonce uint64) int { return cmp.Compare(e.Nonce, nonce) })
}

// at returns nil if the nonce is not here, or if s is nil.
func (s *sender) at(nonce uint64) *entry {
	if s == nil {
		return nil
	}
	if i, found := s.search(nonce); found {
		return s.waiting[i]
	}
	return nil
}

// gapless counts the payments that follow the ledger's nonce with no gap.
func (s *sender) gapless() int {
	low, high := 0, len(s.waiting)
	for low < high {
		if mid := (low + high) / 2; s.waiting[mid].Nonce == s.account.Nonce+uint64(mid) {
			low = mid + 1
		} else {
			high = mid
		}
	}
	return low
}

// insert adds a payment whose nonce is unused. It takes the place of a rival.
func (p *Pool) insert(now chain.Time, payment *chain.Payment, id chain.Hash, account chain.Account) *entry {
	s := p.senders[payment.From]
	if s == nil {
		s = &sender{key: payment.From, account: account, unsent: account.Nonce, movedAt: never, index: len(p.all)}
		p.senders[s.key], p.all = s, append(p.all, s)
	}
	p.follow(now, s, account)
	e := &entry{Payment: *payment, id: id, sender: s, arrived: now}
	p.counts.Waiting++
	if e.IsVoid() {
		p.counts.Voids++
	}
	at, found := s.search(e.Nonce)
	if !found {
		s.waiting, s.tickets = slices.Insert(s.waiting, at, e), slices.Insert(s.tickets, at, now)
		s.issueTicket(now, at)
		return e
	}
	p.oust(s.waiting[at], e)
	s.waiting[at] = e
	s.issueTicket(now, at)
	s.leaveLine()
	return e
}

// follow brings a sender up to its account, and drops the payments whose nonces are used. The caller then calls settle.
func (p *Pool) follow(now chain.Time, s *sender, account chain.Account) {
	if account.Nonce == ledger.NoAccount {
		account = chain.Account{} // a reset has closed it
	}
	if account == s.account {
		return
	}
	before := s.account.Nonce
	s.account = account
	s.leaveLine()
	if account.Nonce == before {
		return
	}
	used, _ := s.search(account.Nonce)
	for _, e := range s.waiting[:used] {
		p.handovers.noteWait(now, e)
		for ; e != nil; e = e.beneath {
			p.forget(e)
		}
	}
	clear(s.waiting[:used])
	s.waiting, s.tickets = s.waiting[used:], s.tickets[used:]
	s.movedAt, s.unsent = now, max(s.unsent, account.Nonce)
	if account.Nonce < before {
		s.rewind(account.Nonce)
	}
	p.handovers.unpark(s)
}

// refresh is follow for many senders, whose cache misses then overlap.
func (p *Pool) refresh(now chain.Time, senders []*sender) {
	accounts := p.head.HeadSenders(len(senders), func(i int) (*chain.Key, ledger.Places) { return &senders[i].key, ledger.Places{} })
	for i, s := range senders {
		p.follow(now, s, accounts[i])
	}
}

// settle puts a sender that has changed where it belongs: in line, or out of the queue.
func (p *Pool) settle(s *sender) {
	if at, found := s.search(s.unsent); found && s.waiting[at].isReady() {
		if s.line == nil {
			p.ready.join(s, s.tickets[at])
		}
		return
	}
	s.leaveLine()
	if len(s.waiting) == 0 && p.senders[s.key] == s {
		last := p.all[len(p.all)-1]
		p.all[s.index], last.index = last, s.index
		p.all = slices.Delete(p.all, len(p.all)-1, len(p.all))
		delete(p.senders, s.key)
	}
}

// rewind makes a sender's payments from a nonce on unsent again.
func (s *sender) rewind(nonce uint64) {
	if nonce >= s.unsent {
		return
	}
	from, _ := s.search(nonce)
	to, _ := s.search(s.unsent)
	for _, e := range s.waiting[from:to] {
		s.spent -= e.cost
		e.run, e.cost = 0, 0
	}
	s.unsent = nonce
	s.leaveLine()
}

// dropWhere lets go of some of a sender's payments, although their nonces are unused.
func (p *Pool) dropWhere(now chain.Time, s *sender, unwanted func(i int, e *entry) bool) {
	for i := range s.waiting {
		for e := s.waiting[i]; !e.gone && unwanted(i, e); e = s.waiting[i] {
			s.rewind(e.Nonce)
			s.leaveLine()
			if e.accepted && !e.ExpiredAt(now) {
				p.counts.GivenUp++
			}
			p.forget(e)
			if e.beneath != nil {
				s.waiting[i] = e.beneath
				p.offer(now, e.beneath, unhanded)
				p.succeed(e.beneath, e)
			}
		}
	}
	kept := 0
	for i, e := range s.waiting {
		if !e.gone {
			s.waiting[kept], s.tickets[kept] = e, s.tickets[i]
			kept++
		}
	}
	clear(s.waiting[kept:])
	s.waiting, s.tickets = s.waiting[:kept], s.tickets[:kept]
}

func (p *Pool) notePosted(e *entry) {
	e.posted, e.accepted, p.posted[e.id] = true, true, struct{}{}
	p.counts.Posted++
}

func (p *Pool) dropPosted(e *entry) {
	e.posted = false
	p.counts.Posted--
	delete(p.posted, e.id)
}

func (p *Pool) forget(e *entry) {
	e.gone = true
	e.sender.spent -= e.cost
	e.cost = 0
	p.counts.Waiting--
	if e.IsVoid() {
		p.counts.Voids--
	}
	if e.owned {
		p.counts.Owned--
	}
	if e.posted {
		p.dropPosted(e)
	}
}
