package spread

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// guestShare is the part of an inbox that is kept for all guests together.
const guestShare = 0.25

// An inbox holds peers' payments until they are checked. Its room and its turns follow stake, since anyone can open a link.
type inbox struct {
	Config
	forgers *forgers
	limit   func() int
	// sources are in the order of their next turns.
	sources []*source
	// held counts the payments that take room, and waiting those of them that are yet to be checked.
	held, waiting int
}

type source struct {
	key     chain.Key
	guest   bool
	held    int
	parcels []parcel
}

// A parcel is a list of payments. The inbox counts its cells.
type parcel struct {
	from    *source
	bytes   []byte
	arrived chain.Time
}

func (p parcel) count() int { return len(p.bytes) / chain.PaymentSize }

// add keeps what there is room for. The sender still holds the rest, so a full inbox is nobody's fault.
func (b *inbox) add(from chain.Key, payments []byte) error {
	if len(payments)%chain.PaymentSize != 0 {
		return fmt.Errorf("%d bytes are no whole number of payments", len(payments))
	}
	if b.forgers.barred(from) {
		return nil
	}
	s := &source{key: from, guest: !b.Turns.Set().Has(from)}
	at := slices.IndexFunc(b.sources, func(s *source) bool { return s.key == from })
	if at >= 0 {
		s = b.sources[at]
	}
	payments, _ = chain.CutList(payments, max(b.limit()-b.held, int(b.shareOf(s)*float64(b.limit()))-s.held))
	count := len(payments) / chain.PaymentSize
	if count == 0 {
		return nil
	}
	if at < 0 {
		b.sources = append(b.sources, s)
	}
	// A copy lets go of the part that found no room.
	s.parcels = append(s.parcels, parcel{s, slices.Clone(payments), b.Clock.Now()})
	s.held, b.held, b.waiting = s.held+count, b.held+count, b.waiting+count
	return nil
}

func (b *inbox) shareOf(s *source) float64 {
	set := b.Turns.Set()
	if i, member := set.Index(s.key); member {
		return float64(set.At(i).Stake) / float64(set.Total())
	}
	guests := 1
	for _, other := range b.sources {
		if other.guest && other != s {
			guests++
		}
	}
	return guestShare / float64(guests)
}

// holdsAnyBefore reports that a payment which came before some time is still waiting.
func (b *inbox) holdsAnyBefore(t chain.Time) bool {
	return slices.ContainsFunc(b.sources, func(s *source) bool { return len(s.parcels) > 0 && s.parcels[0].arrived < t })
}

// take returns about most payments, from each source in turn. They keep their room until they are released.
func (b *inbox) take(most int) (taken []parcel) {
	for left := most; left > 0 && b.waiting > 0; {
		s := b.sources[0]
		b.sources = append(b.sources[1:], s)
		for turn := 1 + int(b.shareOf(s)*float64(most)); turn > 0 && len(s.parcels) > 0; {
			p := s.parcels[0]
			p.bytes, s.parcels[0].bytes = chain.CutList(p.bytes, turn)
			if len(s.parcels[0].bytes) == 0 {
				s.parcels = s.parcels[1:]
			}
			taken = append(taken, p)
			turn, left, b.waiting = turn-p.count(), left-p.count(), b.waiting-p.count()
		}
	}
	return taken
}

func (b *inbox) release(parcels []parcel) {
	for _, p := range parcels {
		p.from.held -= p.count()
		b.held -= p.count()
	}
	b.sources = slices.DeleteFunc(b.sources, func(s *source) bool { return s.held == 0 })
}

// dropWhere lets go of each source's oldest unchecked parcels, for as long as they are unwanted.
func (b *inbox) dropWhere(unwanted func(parcel) bool) {
	var dropped []parcel
	for _, s := range b.sources {
		for len(s.parcels) > 0 && unwanted(s.parcels[0]) {
			b.waiting -= s.parcels[0].count()
			dropped, s.parcels = append(dropped, s.parcels[0]), s.parcels[1:]
		}
	}
	b.release(dropped)
}

// check runs off the loop. Of each parcel it checks the payments that wanted returns, and returns the sound ones.
// done bars the forgers, on the loop.
func (b *inbox) check(parcels []parcel, wanted func(parcel, ledger.Lot) ledger.Lot) (lots []ledger.Lot, done func()) {
	lots = make([]ledger.Lot, len(parcels))
	for i, p := range parcels {
		lots[i] = wanted(p, ledger.ReadList(b.ChainID, p.bytes))
	}
	faulty := ledger.DropForged(b.Verifier, lots)
	return lots, func() {
		for _, i := range faulty {
			b.forgers.bar(parcels[i].from.key)
		}
		b.dropWhere(func(p parcel) bool { return b.forgers.barred(p.from.key) })
	}
}

func appendPayments(buf []byte, payments []chain.Payment) []byte {
	for i := range payments {
		buf = payments[i].Append(buf)
	}
	return buf
}
