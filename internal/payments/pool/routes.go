package pool

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// Owners are those of all senders, as one node sees them at a beat.
type Owners interface {
	// Hand gives a payment to the first of a key's owners, from some rank on, that is able to take it.
	// The key is the sender's, or else Scattered.
	Hand(payment *chain.Payment, by chain.Key, from int) (to Owner, ok bool)
	// Share returns an owner's part of a batch, and whether it is able to take payments.
	Share(owner chain.Key) (payments int, health Health)
	// Batch returns how many payments a block can take.
	Batch() int
	// Tell sends a payment as a notice to some peers and an audience, and returns to how many.
	Tell(payment *chain.Payment, peers []chain.Key, also Audience) (sent int)
}

// Health is whether an owner can take payments.
type Health uint8

// An Unable owner keeps its payments for a while, since it may be back in a moment. A Lost one gives them up at once.
const (
	Unable Health = iota
	Able
	Lost
)

// An Audience is who is sent a notice although it is not known to have a rival.
type Audience int

// The audiences, of which each includes the one before.
const (
	NobodyElse Audience = iota
	ItsOwners
	AllValidators
)

// An Owner is one of a sender's.
type Owner struct {
	Key    chain.Key
	Rank   int
	IsSelf bool
	// Rests says that it was not given the payment, which is to wait for a later beat.
	Rests bool
}

// A route has the clients' payments that are with one owner on the same lap, so they fall overdue in order.
type route struct {
	routeName
	entries fifo
	// holder is the owner alone.
	holder *holders
	// ableAt is when the owner was last able to take payments.
	ableAt chain.Time
}

type routeName struct {
	owner chain.Key
	laps  int8
}

type routes struct {
	all    []*route
	byName map[routeName]*route
}

func (rs *routes) to(now chain.Time, owner chain.Key, laps int8) *route {
	name := routeName{owner, laps}
	r := rs.byName[name]
	if r == nil {
		r = &route{routeName: name, holder: &holders{key: owner, given: true}, ableAt: now}
		rs.all, rs.byName[name] = append(rs.all, r), r
	}
	return r
}

func (rs *routes) dropEmpty() {
	rs.all = slices.DeleteFunc(rs.all, func(r *route) bool {
		if r.entries.len == 0 {
			delete(rs.byName, r.routeName)
		}
		return r.entries.len == 0
	})
}

func (r *route) add(now chain.Time, e *entry) {
	e.since, e.nonceThen = now, uint32(e.sender.account.Nonce)
	r.entries.push(e)
}

// takeOverdue returns the payments that are for a further owner. Two owners at the head of one chain waste each
// other's credit, so a sender stays while it moves by its owner's share. One that has stood still at an earlier nonce
// is parked, since that one's own node will hand it on. An order stays only while its payer has older ones here, since an
// owner could pass it over for ever.
func (p *Pool) takeOverdue(now chain.Time, r *route, owners Owners) (due []*entry) {
	share, health := owners.Share(r.owner)
	if health == Able {
		r.ableAt = now
	}
	// The usual wait is no reason to stay with an owner that has gone.
	lost := health == Lost || r.ableAt.Add(Patience) <= chain.Time(p.reached.Load())
	for left := r.entries.len; left > 0; left-- {
		e := r.entries.first()
		if !e.gone && !lost && !p.isOverdue(e.since, e.laps) {
			break
		}
		r.entries.pop()
		switch s := e.sender; {
		case e.gone:
		case lost:
			p.handovers.outbox.add(e, e.stop)
		case int(int32(uint32(s.account.Nonce)-e.nonceThen)) > share && (!isOrder(&e.Payment) || e.ahead() > 0):
			r.add(now, e)
		case !isOrder(&e.Payment) && e.Nonce > s.account.Nonce && s.movedAt <= e.since:
			e.parked, s.parked = true, true
		default:
			due = append(due, e)
		}
	}
	return due
}
