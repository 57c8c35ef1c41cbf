package spread

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
	"harbor.example/kestrel/internal/peer/wire"
)

// hands collects one beat's hand-overs, off the loop.
type hands struct {
	owners *owners
	self   chain.Key
	// batch is the unit of credit, which is more than a small maxBatch.
	batch    float64
	maxBatch int
	// health says which owners can take payments, and handed has those of each. They are encoded later, since Hand runs under the pool's lock.
	health   []pool.Health
	handed   [][]*chain.Payment
	respites respites
	// notices are for the peers in told.
	notices map[chain.Key][]byte
	told    []chain.Key
}

func (o *Owner) newHands(spreads bool) *hands {
	owners := o.runs.owners.present()
	h := &hands{owners: owners, self: o.Self, batch: o.runs.credit.batch(), health: make([]pool.Health, len(owners.members)), handed: make([][]*chain.Payment, len(owners.members))}
	h.notices, h.maxBatch, h.respites = map[chain.Key][]byte{}, o.maxBatch(), o.respites
	if o.reach.ownersStart {
		return h // they become able one by one, so a sender's backlog would be split among several, and none could spread it
	}
	for i, v := range owners.members {
		h.health[i] = o.healthOf(owners.set, v.Key, spreads)
	}
	return h
}

// healthOf does not go by this node's links, or nodes would split a sender's nonces among owners, and none could spread them.
func (o *Owner) healthOf(set *chain.Set, owner chain.Key, selfSpreads bool) pool.Health {
	switch p := o.Peers.Get(owner); {
	case o.Peers.Silent(set, owner), o.Peers.Excused(set, owner):
		return pool.Lost
	case owner == o.Self && selfSpreads, o.Peers.Live(p) && p.Status.Spreads:
		return pool.Able
	}
	return pool.Unable
}

func (h *hands) Hand(payment *chain.Payment, by chain.Key, from int) (to pool.Owner, ok bool) {
	ranked := h.owners.of(&by)
	rank := from
	for rank < len(ranked) && h.health[ranked[rank]] != pool.Able {
		rank++
	}
	if rank >= len(ranked) {
		return to, false
	}
	i := ranked[rank]
	key := h.owners.members[i].Key
	_, rests := h.respites[key]
	if key != h.self && !rests {
		h.handed[i] = append(h.handed[i], payment)
	}
	return pool.Owner{Key: key, Rank: rank, IsSelf: key == h.self, Rests: rests}, true
}

func (h *hands) Share(owner chain.Key) (payments int, health pool.Health) {
	if i, member := h.owners.indexes[owner]; member {
		health = h.health[i]
	}
	// A cheap seat's own part may be nothing, and it could then keep a sender by dripping.
	share := max(h.owners.shares[owner], 1/float64(len(h.owners.members)))
	return int(share * h.batch), health
}

func (h *hands) Batch() int { return h.maxBatch }

func (h *hands) Tell(payment *chain.Payment, peers []chain.Key, also pool.Audience) (sent int) {
	return h.tellWhere(payment, peers, also, func(chain.Key) bool { return true })
}

func (h *hands) tellWhere(payment *chain.Payment, peers []chain.Key, also pool.Audience, wanted func(chain.Key) bool) (sent int) {
	tell := func(peer chain.Key) {
		if !wanted(peer) {
			return
		}
		if h.notices[peer] == nil {
			h.told = append(h.told, peer)
		}
		h.notices[peer], sent = payment.Append(h.notices[peer]), sent+1
	}
	tellToo := func(v chain.Validator) {
		if v.Key != h.self && !slices.Contains(peers, v.Key) {
			tell(v.Key)
		}
	}
	for _, peer := range peers {
		tell(peer)
	}
	switch also {
	case pool.NobodyElse:
	case pool.ItsOwners:
		for _, i := range h.owners.of(&payment.From) {
			tellToo(h.owners.members[i])
		}
	case pool.AllValidators:
		for _, v := range h.owners.set.Members() {
			tellToo(v)
		}
	}
	return sent
}

// messages has the notices first, since a hand-over may close the gap below what they cancel.
func (h *hands) messages() (sends []Send) {
	for _, peer := range h.told {
		for some := range slices.Chunk(h.notices[peer], MaxRun*chain.PaymentSize) {
			sends = append(sends, Send{peer, wire.About(wire.Handed{Payments: some, Notice: true})})
		}
	}
	for i, handed := range h.handed {
		list := make([]byte, 0, len(handed)*chain.PaymentSize)
		for _, payment := range handed {
			list = payment.Append(list)
		}
		for some := range chain.ListPieces(list, MaxRun) {
			sends = append(sends, Send{h.owners.members[i].Key, wire.About(wire.Handed{Payments: some})})
		}
	}
	return sends
}
