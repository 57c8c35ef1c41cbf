package pool

import (
	"encoding/binary"
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/hashtable"
	"harbor.example/kestrel/internal/payments/ledger"
)

// never is before any time, with room to add to it.
const never = math.MinInt64 / 2

// noNonce is above any.
const noNonce = math.MaxUint64

// A queue has one payment on its way for each nonce of each sender.
type queue struct {
	senders *hashtable.Table[chain.Key, sequence]
	// all has the senders in no order, and swept is how far FollowHead has got through them.
	all         []*sender
	swept       int
	sweptAt     chain.Time
	senderRound round
	// judgingCost is that of all that waits.
	judgingCost int
	// A sender is in one of these lines while the next payment to spread is here.
	ready, overdrawn line
	opening          openers
	// replaced counts the rivals that were let in since the last FollowHead.
	replaced int
	// aside has the entries that are set aside, and some that have gone. ownedAside counts those in the owner's room.
	aside      []*entry
	ownedAside int
	// trimDebt is the share of sweeps that must pass after a trim which freed too little.
	trimDebt int
	// postedAndOwned counts those that are in both rooms.
	postedAndOwned int
	counts         Stats
}

func newQueue() queue {
	return queue{senders: hashtable.New(func(s *sequence) chain.Key { return s.of.key })}
}

// senderOf returns a sender of nonce payments, or nil if it has none here.
func (q *queue) senderOf(key chain.Key) *sender {
	if its := q.senders.Get(key); its != nil {
		return &its.of
	}
	return nil
}

// A sender is what the pool keeps of a key. It is the first part of either a sequence or a payer.
type sender struct {
	key     chain.Key
	account chain.Account
	// movedAt is when its nonce was last seen to change, and moved by how much it rose.
	movedAt chain.Time
	moved   uint64
	// spent is what its payments in this node's runs will cost.
	spent uint64
	// rationedAt is when it last had a ration, and leastBalance its lowest since then, or since it came.
	rationedAt   chain.Time
	leastBalance uint64
	// One of these is nil.
	*sequence
	payer *payer
	// hash is that of its key, in the table that has it.
	hash hashtable.Hash
	// paid counts its payments in runs since rationedAt, until they have earned an overdraft.
	paid uint16
	// parked says that some of its payments are handed on only when its nonce moves.
	parked bool
	// spoiled says that it has left an empty place in a run. Its next payment then needs a ration even if it is covered.
	spoiled bool
}

// A sequence is a sender of nonce payments.
type sequence struct {
	of      sender
	waiting byNonce
	// gap is the first nonce that is neither used nor here, and unsent the first that is in none of this node's runs.
	gap, unsent uint64
	tickets     tickets
	// pastFleeting is the nonce after the last that was spread although it may expire on its way.
	pastFleeting uint64
	// overdueBelow is the nonce after its last that proposers did not take in time.
	overdueBelow uint64
	index        int
	place
	// lone is the room in which waiting and tickets begin, since most senders have one payment here.
	lone struct {
		chunks  [1][]numbered
		entries [1]numbered
		tickets [1]chain.Time
	}
}

// An entry is a waiting payment. Its pointers come first, since the collector reads it only as far as the last.
type entry struct {
	sender  *sender
	holders *holders
	notice  *notice
	// beneath is a client's older rival, which comes back if this one leaves with the nonce unused.
	beneath *entry
	orderState
	chain.Payment
	id chain.Hash

	arrived chain.Time
	// ticket is its place in line, while its sender does not hold that.
	ticket chain.Time
	// since is when it came to its stop.
	since chain.Time
	// mark is that of its newest offer.
	mark uint64
	// run is the number of the run that it is in, and cost its part of the sender's spent.
	cost uint64
	run  uint32
	// nonceThen is the low half of its sender's nonce when it came to its stop.
	nonceThen uint32
	orderMarks
	handing
	// aside says that it takes no room as posted or owned.
	aside bool
	// gone says that it has left the queue. Lists that still point to it skip it.
	posted, owned, gone bool
	// accepted says that a client posted it here, even if it takes the clients' room no more.
	accepted bool
	// guards says that it takes an owner's room only to keep rivals out, and is another's to spread.
	guards bool
	// awaited says that its sender's later ones are not spread until it has committed.
	awaited bool
}

// at returns nil if the nonce is not here, or if s is nil.
func (s *sender) at(nonce uint64) *entry {
	if s == nil {
		return nil
	}
	return s.waiting.at(nonce)
}

// insert adds a payment whose nonce is unused. It takes the place of a rival.
func (p *Pool) insert(now chain.Time, a *arrival) *entry {
	s, e := a.sender, p.newEntry(now, a)
	p.count(e, 1)
	if s == nil {
		p.addSender(e, a)
		return e
	}
	p.follow(now, s, a.its.Account)
	if rival := s.at(e.Nonce); rival != nil {
		p.oust(now, rival, e)
		s.leaveLine()
	}
	s.waiting.put(e)
	if e.Nonce == s.gap {
		s.closeGaps()
	}
	return e
}

func (p *Pool) newEntry(now chain.Time, a *arrival) *entry {
	e := p.stock.entries.take()
	e.Payment = *a.Payment
	e.id, e.sender, e.arrived, e.ticket = *a.id, a.sender, now, now
	return e
}

func (s *sender) start(first *arrival) {
	s.key, s.hash, s.account = first.From, first.senderHash, orEmpty(first.its.Account)
	s.leastBalance, s.movedAt = s.account.Balance, never
}

// addSender starts a sender with its first payment.
func (p *Pool) addSender(first *entry, a *arrival) {
	its := p.stock.sequences.take()
	s := &its.of
	s.sequence = its
	s.start(a)
	s.unsent, s.gap, s.index, s.sender, first.sender = s.account.Nonce, s.account.Nonce, len(p.all), s, s
	s.lone.entries[0], s.lone.chunks[0] = numbered{first.Nonce, first}, s.lone.entries[:]
	s.waiting, s.tickets = s.lone.chunks[:], s.lone.tickets[:0]
	s.closeGaps()
	p.senders.Add(s.hash, its)
	p.all = append(p.all, s)
}

// follow brings a sender up to its account, and drops the payments whose nonces are used. The caller then calls settle.
func (p *Pool) follow(now chain.Time, s *sender, account chain.Account) {
	account = orEmpty(account)
	if account == s.account {
		return
	}
	before := s.account.Nonce
	s.account, s.leastBalance = account, min(s.leastBalance, account.Balance)
	s.leaveLine()
	if account.Nonce == before {
		return
	}
	for e := range s.waiting.between(0, account.Nonce) {
		p.handovers.noteWait(now, e)
		p.cuts.notePaid(e)
		for ; e != nil; e = e.beneath {
			p.forget(e)
		}
	}
	s.waiting.dropBelow(account.Nonce)
	if account.Nonce < before {
		s.returnTickets()
		s.rewind(account.Nonce)
		s.retakeTickets()
	}
	for ; s.unsent < account.Nonce && len(s.tickets) > 0; s.unsent++ {
		s.tickets.spend()
	}
	s.moved = account.Nonce - min(before, account.Nonce)
	if s.spent > account.Balance {
		p.cuts.risks.waryUntil = now.Add(staysWary)
	}
	s.movedAt, s.unsent, s.gap = now, max(s.unsent, account.Nonce), max(s.gap, account.Nonce)
	s.closeGaps()
	p.handovers.unpark(s, before)
}

// refresh is follow for many senders, whose cache misses then overlap.
func (p *Pool) refresh(now chain.Time, senders []*sender, accounts []chain.Account) {
	warmLaterPayments(senders)
	for i, s := range senders {
		p.follow(now, s, accounts[i])
	}
}

func (p *Pool) accountsOf(senders []*sender) []chain.Account {
	return p.head.HeadSenders(len(senders), func(i int) (*chain.Key, ledger.Places) { return &senders[i].key, ledger.Places{} })
}

// settle puts a sender that has changed where it belongs: in line, or out of the queue.
func (p *Pool) settle(s *sender) {
	if s.payer != nil {
		p.settlePayer(s)
		return
	}
	if s.unsent < s.gap && p.isReady(s.at(s.unsent)) {
		if s.line == nil {
			p.ready.join(&s.place, s.tickets[0])
		}
		return
	}
	s.leaveLine()
	if len(s.waiting) == 0 && s.index < len(p.all) && p.all[s.index] == s {
		last := p.all[len(p.all)-1]
		p.all[s.index], last.index = last, s.index
		p.all[len(p.all)-1], p.all = nil, p.all[:len(p.all)-1]
		p.senders.Remove(s.hash, s.sequence)
	}
}

// settleGain is settle for a sender that has only gained a payment, which takes none out of its line.
func (p *Pool) settleGain(s *sender) {
	if s.payer != nil || s.line == nil {
		p.settle(s)
	}
}

// rewind makes a sender's payments from a nonce on unsent again.
func (s *sender) rewind(nonce uint64) {
	if nonce >= s.unsent {
		return
	}
	for e := range s.waiting.between(nonce, s.unsent) {
		s.spent -= e.cost
		e.run, e.cost = 0, 0
		s.tickets.add(e.ticket)
	}
	s.unsent = nonce
	s.leaveLine()
}

// dropWhere lets go of some of a sender's payments, although their nonces are unused.
func (p *Pool) dropWhere(now chain.Time, s *sender, unwanted func(*entry) bool) {
	s.returnTickets()
	s.waiting.replaceEach(func(e *entry) *entry {
		for ; e != nil && unwanted(e); e = e.beneath {
			s.rewind(e.Nonce)
			if e.accepted && !p.expired(&e.Payment, now) {
				p.counts.GivenUp++
			}
			p.forget(e)
			if e.beneath != nil {
				e.beneath.ticket = e.ticket
				p.offer(now, e.beneath, unhanded)
				p.succeed(e.beneath, e)
			}
		}
		return e
	})
	s.retakeTickets()
}

// count adds an entry to the counts, or with -1 takes it out. A change to what they go by must come between the two.
func (p *Pool) count(e *entry, sign int) {
	p.counts.Waiting += sign
	p.judgingCost += sign * ledger.JudgingCost(&e.Payment)
	if isOrder(&e.Payment) {
		p.counts.Orders += sign
	} else if e.IsVoid() {
		p.counts.Voids += sign
		p.counts.VoidsSum += uint64(sign) * binary.BigEndian.Uint64(e.Signature[:])
	} else if e.hasWonBelow() {
		p.counts.WonBelow += sign
	}
	room := sign * e.Room()
	if e.aside {
		p.counts.Aside += room
		if e.owned {
			p.ownedAside += room
		}
		return
	}
	posted, owned := &p.counts.Posted, &p.counts.Owned
	if isCancel(&e.Payment) {
		posted, owned = &p.orders.postedCancels, &p.orders.ownedCancels
	}
	if e.posted {
		*posted += room
	}
	if e.owned {
		*owned += room
	}
	if e.posted && e.owned {
		p.postedAndOwned += room
	}
}

func (p *Pool) notePosted(e *entry) {
	p.count(e, -1)
	e.posted, e.accepted = true, true
	p.count(e, 1)
}

func (p *Pool) dropPosted(e *entry) {
	p.count(e, -1)
	e.posted = false
	p.count(e, 1)
}

func (p *Pool) forget(e *entry) {
	if e.posted {
		p.dropPosted(e)
	}
	p.count(e, -1)
	e.sender.spent -= e.cost
	e.gone, e.cost = true, 0
}
