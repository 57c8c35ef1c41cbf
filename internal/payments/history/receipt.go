package history

import (
	"cmp"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// A Record is a receipt with what stands behind it.
type Record struct {
	Receipt chain.Receipt
	// Payment lacks its signature if it is in no batch. A transaction's is its lead while it is in a block, and otherwise its handle.
	Payment chain.Payment
	// Rival is the place of the anchored payment whose inclusion proves that a dropped one never entered, if any does.
	Rival *chain.Receipt
	// Parent is the block before the one that holds the payment, while that one is not anchored.
	Parent *chain.Header
	// WaitsFor is the sender's next nonce, if the payment is in no block and can't enter one before that is used.
	WaitsFor *uint64
	// FailedBefore says that a replay made it fail as it had, whatever the balance.
	FailedBefore bool
	// settledBy is the seq of the batch that dropped a payment which is in no block, or 0 if that is not known.
	settledBy uint64
	// nonceTaken says that the ledger has anchored a rival, in a block that is yet to be announced as final.
	nonceTaken bool
}

// Receipt returns a payment's present receipt.
func (h *History) Receipt(id chain.Hash) (chain.Receipt, error) {
	record, err := h.Record(id)
	return record.Receipt, err
}

// Record returns a payment's present receipt, and what a proof of it needs.
func (h *History) Record(id chain.Hash) (Record, error) { return h.Watch(id).Record() }

// A Watch asks for one receipt again and again, and does not search twice where it found nothing.
type Watch struct {
	h       *History
	id      chain.Hash
	fromRun uint32
	// absent says that the payment is in none of the first searched batches that were indexed.
	absent   bool
	searched uint64
	// read is the payment in some batch, once it has been found there.
	read *reading
}

// foundNothing needs the lock.
func (w *Watch) foundNothing() {
	w.fromRun, w.absent, w.searched = w.h.index.openRun(), true, w.h.index.added
}

// Watch starts to watch a payment. It needs no closing.
func (h *History) Watch(id chain.Hash) *Watch { return &Watch{h: h, id: id} }

// Receipt returns the present receipt.
func (w *Watch) Receipt() (chain.Receipt, error) {
	record, err := w.Record()
	return record.Receipt, err
}

// Record returns the present receipt, and what stands behind it.
func (w *Watch) Record() (Record, error) {
	if _, isPending := w.h.pending.get(w.id); !isPending {
		w.readAhead()
	}
	w.h.mu.RLock()
	defer w.h.mu.RUnlock()
	record, err := w.lookUp()
	if w.h.line.doubts(record.Receipt.Height) {
		return Record{}, errDoubted
	}
	if err == nil && !record.Receipt.Status.Decided() && record.Payment.Kind() == chain.KindNonce {
		if sender, _, _ := w.h.store.Head(record.Payment.From); sender.Nonce < record.Payment.Nonce {
			record.WaitsFor = &sender.Nonce
		}
	}
	return record, err
}

func (w *Watch) lookUp() (Record, error) {
	h := w.h
	if p, ok := h.pending.get(w.id); ok {
		return h.fate(Record{Receipt: chain.Receipt{ID: w.id, Status: chain.StatusPending}, Payment: p})
	}
	return w.search()
}

// isAbsent reports that the payment is known to be in no indexed batch. It needs the lock.
func (w *Watch) isAbsent() bool { return w.absent && w.searched == w.h.index.added }

// search looks in the index.
func (w *Watch) search() (Record, error) {
	h := w.h
	if w.isAbsent() {
		return Record{}, ErrUnknown
	}
	if r := w.read; r != nil && r.at.batch.height != 0 && !r.at.batch.gone {
		return h.recordOf(w.id, r), nil
	}
	var found Record
	var foundAt place
	var inBlock *reading
	var failure error
	sawGone := false
	err := h.index.find(search{table: byID, key: w.id, first: w.fromRun, last: lastRun, backward: true}, func(at place) bool {
		p, result, err := w.entryAt(at)
		switch {
		case errors.Is(err, ErrGone):
			sawGone = true
		case err != nil:
			failure = err
		case p.ID(h.chainID) != w.id:
		case at.batch.height != 0:
			inBlock = &reading{at: at, payment: p, result: result}
			return false
		case found.Receipt.Status != chain.StatusReverted || (!at.batch.hidden && at.batch.time > found.Receipt.Time):
			// Of several discarded batches the newest counts, and a start may have indexed an older one after it.
			found, foundAt = Record{Receipt: h.receipt(h.standingOf(at.batch), w.id, at, &p, result), Payment: p}, at
		}
		return failure == nil
	})
	switch {
	case err != nil:
		return Record{}, fmt.Errorf("read the receipt index: %w", err)
	case failure != nil:
		return Record{}, failure
	case inBlock != nil:
		err := inBlock.complete(h.entriesOf(inBlock.at.batch))
		return h.recordOf(w.id, inBlock), err
	case found.Receipt.Status != "" && found.Payment.IsLead():
		t, err := w.transactionAt(foundAt)
		if err != nil {
			return Record{}, err
		}
		found.Payment = t.Handle()
		return h.fate(found)
	case found.Receipt.Status != "":
		return h.fate(found)
	case sawGone:
		return Record{}, ErrGone
	}
	w.foundNothing()
	return Record{}, ErrUnknown
}

func (w *Watch) entryAt(at place) (chain.Payment, chain.Result, error) {
	if w.read.isAt(at) {
		return w.read.payment, w.read.result, nil
	}
	return w.h.read(at)
}

func (w *Watch) transactionAt(lead place) (*tx.Signed, error) {
	if w.read.isAt(lead) && w.read.transaction != nil {
		return w.read.transaction, nil
	}
	return w.h.transactionAt(lead)
}

// read returns the payment at a place. The caller holds the lock.
func (h *History) read(at place) (chain.Payment, chain.Result, error) {
	if at.batch.gone {
		return chain.Payment{}, chain.Failed, ErrGone
	}
	return h.readStored(at, at.batch.height > h.line.base)
}

// readStored needs no lock. The store prunes before history hears of it, and until then a batch that is covered is not called gone.
func (h *History) readStored(at place, covered bool) (chain.Payment, chain.Result, error) {
	body, err := h.store.Entries(at.batch.ID, int(at.index), 1)
	if err != nil {
		return chain.Payment{}, chain.Failed, h.readFailure(at, covered, err)
	}
	one := chain.Batch{Body: body}
	return one.Payment(0), one.Result(0), nil
}

func (h *History) readFailure(at place, covered bool, err error) error {
	switch _, kept := h.store.BatchHeader(at.batch.ID); {
	case kept:
		return err
	case covered:
		return ErrBusy
	}
	return ErrGone
}

// A standing is where a batch is in the chain, and so the status of its payments that paid.
type standing struct {
	status chain.Status
	fork   chain.Fork
	height chain.Height
}

func (h *History) standingOf(b *batch) standing {
	switch {
	case b.hidden:
		return standing{status: chain.StatusPending}
	case b.height == 0:
		return standing{status: chain.StatusReverted}
	case b.height <= h.line.final:
		return standing{chain.StatusFinal, b.fork, b.height}
	default:
		return standing{chain.StatusCommitted, b.fork, b.height}
	}
}

func (h *History) rulesOf(b *batch, s standing) chain.LedgerRules {
	if noted := b.rules.Load(); noted != nil && s.status != chain.StatusFinal {
		return *noted
	}
	return h.store.RulesOf(b.BatchRef)
}

func (h *History) receipt(s standing, id chain.Hash, at place, p *chain.Payment, result chain.Result) chain.Receipt {
	if s.status == chain.StatusPending {
		return chain.Receipt{ID: id, Status: s.status}
	}
	r := chain.Receipt{ID: id, Status: s.status, Fork: s.fork, Height: s.height, Batch: at.batch.ID, Index: at.index, Time: at.batch.time}
	switch {
	case s.status == chain.StatusReverted:
	case result != chain.Failed:
		r.Fee = h.rulesOf(at.batch, s).ChargeOf(p, result)
	case s.status == chain.StatusCommitted:
		r.Status, r.Reason = chain.StatusFailed, chain.ReasonInsufficientFunds
	case s.status == chain.StatusFinal:
		r.Status, r.Reason = chain.StatusDropped, chain.ReasonInsufficientFunds
	}
	return r
}

// fate drops a payment that is in no block, if anchored data proves that it never can be.
func (h *History) fate(open Record) (Record, error) {
	p, final := &open.Payment, h.line.block(h.line.final)
	account, _, at := h.store.Final(p.From)
	if at.Seq < final.tip.Seq {
		return Record{}, ErrBusy
	}
	if p.Attached != nil {
		return h.transactionFate(open)
	}
	if transaction, made := TransactionOf(p); made {
		return h.revokedFate(open, transaction)
	}
	if p.Kind() == chain.KindChange || p.Kind() == chain.KindSpare {
		return Record{}, ErrUnknown // it is no payment, and the new fork may make it yet
	}
	if p.Kind().Moves() {
		return h.movementFate(open)
	}
	if p.Kind().NamesOrder() {
		return h.orderFate(open)
	}
	if account.Converted() {
		if dropped, stranded, err := h.strandedFate(open, account); stranded || err != nil {
			return dropped, err
		}
	}
	dropped := Record{Receipt: chain.Receipt{ID: open.Receipt.ID, Status: chain.StatusDropped, Reason: chain.ReasonExpired}, Payment: *p}
	if account.Nonce > p.Nonce {
		// A used nonce proves nothing by itself: this very payment may have used it, in history that is gone.
		rival, used, err := h.spender(p.From, p.Nonce, min(at.Seq, h.line.head().tip.Seq))
		switch {
		case err != nil:
			return Record{}, err
		case used == nil && h.line.holds(at):
			return Record{}, ErrGone
		case used == nil || rival.Receipt.ID == open.Receipt.ID:
			return Record{}, ErrBusy
		case used.height <= h.line.final:
			dropped.Rival = &rival.Receipt
			// One that was already expired stays so, whatever comes later.
			if !p.ExpiredAt(used.time) {
				dropped.Receipt.Reason, dropped.settledBy = chain.ReasonReplaced, used.Seq
				return dropped, nil
			}
		default:
			open.nonceTaken = true
		}
	}
	if !p.ExpiredAt(final.time) {
		return open, nil
	}
	dropped.settledBy = h.line.expiredBy(p)
	return dropped, nil
}

// movementFate never drops one, since every fork makes it. But the fork may have done so in history that is gone.
func (h *History) movementFate(open Record) (Record, error) {
	if h.store.AwaitsMovement(&open.Payment) {
		return open, nil
	}
	return Record{}, cmp.Or(h.checkFinalIsAnnounced(), fmt.Errorf("%w: the ledger made it before height %d", ErrGone, h.line.start()+1))
}
