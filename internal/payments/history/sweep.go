package history

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/calendar"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
)

const (
	// judgedPerBlock, and one more for each of its entries, is the ledger.JudgingCost that a final block spends on pending payments.
	judgedPerBlock = 8192
	// judgedPerTurn are one payer's share, before the next has its turn.
	judgedPerTurn = 8
)

// A sweep finds the pending payments that final blocks rule out. While they are few it judges them all. Otherwise it files
// them, and judges only those that have come due or whose payers have had an entry. Only Drain uses it.
type sweep struct {
	// unfiled have come since the last final block, or are few.
	unfiled []*held
	// due are to be judged as soon as the ledger rests at an announced block.
	due []*held

	byExpiry, bySince calendar.Calendar[uint64, *held]
	payers            map[payerName]*pendingPayer
	// filed counts the payments in there, of which some have ended.
	filed int
	// suspects take turns, so a payer with a long backlog delays only the news of its own drops.
	suspects [grounds][]*pendingPayer
	// newestSeq is that of the highest batch which has been noted, and sweptAt the last block that was swept.
	newestSeq uint64
	sweptAt   chain.Height
}

// A ground is why a payer is suspect. Those that a batch has named nearly always have the drops, so they get most turns.
type ground int

const (
	named ground = iota
	unseen
	grounds
)

// A payerName is the start of a key. Payers that share one only share their turns.
type payerName uint64

func nameOf(payer chain.Key) payerName { return payerName(binary.BigEndian.Uint64(payer[:])) }

type pendingPayer struct {
	// waiting go round, and the first unjudged of them have yet to be judged at the batch judgedFrom or later.
	waiting    []*held
	unjudged   int
	judgedFrom uint64
	// It is suspect until all have been judged at a batch past touchedBefore.
	touchedBefore uint64
	suspect       [grounds]bool
}

func (s *sweep) suspect(payer *pendingPayer, seq uint64, why ground) {
	payer.touchedBefore = max(payer.touchedBefore, seq+1)
	if !payer.suspect[why] {
		payer.suspect[why], s.suspects[why] = true, append(s.suspects[why], payer)
	}
}

// note takes each batch before it is announced. One that never commits costs only a look.
func (s *sweep) note(b *chain.Batch) {
	s.newestSeq = max(s.newestSeq, b.Header.Seq)
	if len(s.payers) == 0 {
		return
	}
	var entry chain.Payment
	for i := range b.Len() {
		entry.Decode(b.Body[i*chain.EntrySize:])
		if payer := s.payers[nameOf(ledger.SpenderOf(&entry))]; payer != nil {
			s.suspect(payer, b.Header.Seq, named)
		}
	}
}

// suspectAll is for blocks whose batches were never noted.
func (s *sweep) suspectAll(seq uint64) {
	for _, name := range slices.Sorted(maps.Keys(s.payers)) {
		s.suspect(s.payers[name], seq, unseen)
	}
}

// file suspects the payer, since any batch so far may have closed the payment.
func (s *sweep) file(p *held) {
	payer := s.payers[nameOf(p.from)]
	if payer == nil {
		payer = &pendingPayer{}
		s.payers[nameOf(p.from)] = payer
	}
	payer.waiting, payer.judgedFrom = append(payer.waiting, p), 0
	s.suspect(payer, s.newestSeq, unseen)
	s.filed++
	payment := p.payment()
	s.byExpiry.Add(payment.Expiry()+1, p)
	if p.attached != nil {
		s.bySince.Add(tx.Of(&payment).Since(), p)
	} else if payment.Kind().NamesOrder() {
		s.bySince.Add(payment.Since(), p)
	}
}

// dropEnded waits until they are most of what is filed, so it costs each payment only a few visits.
func (s *sweep) dropEnded(open int) {
	if s.filed <= 2*open {
		return
	}
	s.byExpiry.DeleteFunc((*held).hasEnded)
	s.bySince.DeleteFunc((*held).hasEnded)
	s.filed = 0
	maps.DeleteFunc(s.payers, func(_ payerName, payer *pendingPayer) bool {
		payer.waiting = slices.DeleteFunc(payer.waiting, (*held).hasEnded)
		payer.unjudged = min(payer.unjudged, len(payer.waiting))
		s.filed += len(payer.waiting)
		return len(payer.waiting) == 0
	})
}

// takeTurns makes suspects' payments due, as far as a budget goes. None has two turns at one payment.
func (s *sweep) takeTurns(why ground, finalSeq uint64, budget int) (left int) {
	var notYet []*pendingPayer
	for len(s.suspects[why]) > 0 && budget > 0 {
		payer := s.suspects[why][0]
		s.suspects[why][0], s.suspects[why] = nil, s.suspects[why][1:]
		if payer.judgedFrom < min(payer.touchedBefore, finalSeq+1) {
			payer.unjudged, payer.judgedFrom = len(payer.waiting), finalSeq+1
		}
		budget--
		for judged := 0; payer.unjudged > 0 && judged < judgedPerTurn; payer.unjudged-- {
			p := payer.waiting[0]
			payer.waiting[0], payer.waiting = nil, payer.waiting[1:]
			if !p.hasEnded() {
				payer.waiting, s.due, judged, budget = append(payer.waiting, p), append(s.due, p), judged+1, budget-p.judgingCost()
			}
		}
		switch {
		case payer.unjudged > 0:
			s.suspects[why] = append(s.suspects[why], payer)
		case payer.judgedFrom < payer.touchedBefore:
			notYet = append(notYet, payer)
		default:
			payer.suspect[why] = false
		}
	}
	s.suspects[why] = append(s.suspects[why], notYet...)
	return budget
}

func costsAtMost(payments []*held, budget int) bool {
	for i := 0; i < len(payments) && budget >= 0; i++ {
		budget -= payments[i].judgingCost()
	}
	return budget >= 0
}

// ruledOutBy returns the held payments that an anchored block lets enter no more.
func (w *Writer) ruledOutBy(height chain.Height) (ids []chain.Hash) {
	s, final := &w.sweep, w.line.block(height)
	arrived, open := w.pending.takeArrived()
	s.unfiled = slices.DeleteFunc(append(s.unfiled, arrived...), (*held).hasEnded)
	s.newestSeq = max(s.newestSeq, w.line.head().tip.Seq)
	budget := judgedPerBlock + int(final.payments-w.line.block(w.line.final).payments)
	if !costsAtMost(s.unfiled, budget) {
		for _, p := range s.unfiled {
			s.file(p)
		}
		s.unfiled = nil
	}
	s.dropEnded(open)
	if !w.ledgerIsAt(final) {
		return nil // it is already at a later block, whose turn will come
	}
	if w.line.start() > s.sweptAt {
		s.suspectAll(s.newestSeq)
	}
	s.sweptAt = height
	for _, p := range s.byExpiry.Take(final.time.Seconds(), math.MaxInt) {
		if !p.hasEnded() {
			ids = append(ids, p.id)
		}
	}
	if len(s.due) == 0 {
		s.due = slices.DeleteFunc(s.bySince.Take(w.store.FinalFloor(), math.MaxInt), (*held).hasEnded)
		spare := s.takeTurns(unseen, final.tip.Seq, budget/4)
		spare = s.takeTurns(named, final.tip.Seq, budget-budget/4+spare)
		s.takeTurns(unseen, final.tip.Seq, spare)
	}
	looked := slices.Concat(s.due, s.unfiled)
	ruledOut, judged := make([]bool, len(looked)), make([]bool, len(looked))
	cores.Split(len(looked), func(from, to int) {
		for count := w.judge(looked[from:to], final, ruledOut[from:]); count > 0; count-- {
			judged[from+count-1] = true
		}
	})
	due := len(s.due)
	s.due = nil
	for i, p := range looked {
		if ruledOut[i] {
			ids = append(ids, p.id)
		} else if !judged[i] && i < due {
			s.due = append(s.due, p)
		}
	}
	return ids
}

func (w *Writer) ledgerIsAt(final block) bool {
	_, _, at := w.store.Final(chain.Key{})
	return at == final.tip
}

// judge returns how many of the first payments it got through before the ledger moved on.
func (w *Writer) judge(all []*held, final block, ruledOut []bool) (judged int) {
	var payments []chain.Payment
	for some := range slices.Chunk(all, pendingAtOnce) {
		payments = payments[:0]
		for _, p := range some {
			payments = append(payments, p.payment())
		}
		standings := w.store.FinalStandings(len(some), func(i int) *chain.Payment { return &payments[i] })
		if !w.ledgerIsAt(final) {
			break
		}
		for i := range some {
			ruledOut[judged+i] = standings[i].Closed() || payments[i].ExpiredAt(final.time)
		}
		judged += len(some)
	}
	return judged
}
