package history

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/tx"
)

// Leads and postings have no sender or payee. An index lists them as if sent from these addresses, which nobody holds.
var (
	// AnyTransaction has sent the first lead of each batch that has one.
	AnyTransaction = chain.Key(chain.Digest("kestrel/any-transaction", nil))
	postingsMask   = chain.Digest("kestrel/postings", nil)
)

// PostingsOf returns the address that has sent an account's postings.
func PostingsOf(account chain.Key) chain.Key {
	subtle.XORBytes(account[:], account[:], postingsMask[:])
	return account
}

// SenderOf returns the address under which an index lists an entry as sent.
func SenderOf(entry *chain.Payment) chain.Key {
	if entry.Kind() != chain.KindSpare {
		return entry.From
	}
	if entry.IsLead() {
		return AnyTransaction
	}
	return PostingsOf(tx.PostedTo(entry))
}

// Lists reports that an address's pages have an entry.
func Lists(address chain.Key, entry *chain.Payment) bool {
	return SenderOf(entry) == address || (entry.To == address && entry.Kind() != chain.KindSpare)
}

// Names are what an index knows an entry by, besides its ID.
type Names struct {
	Sender, Payee, Order          [32]byte
	HasSender, HasPayee, HasOrder bool
}

// A Namer names the entries of one batch, in order.
type Namer struct{ metLead bool }

// Name takes an entry's binary form.
func (n *Namer) Name(entry []byte) (names Names) {
	if kindOf(entry) != chain.KindSpare {
		names.Sender, names.Payee = [32]byte(entry[fromAt:]), [32]byte(entry[toAt:])
		names.HasSender, names.HasPayee = true, names.Payee != names.Sender
		names.Order, names.HasOrder = orderNameIn(entry)
		return names
	}
	p := chain.DecodePayment(entry)
	lead, isLead := tx.ReadLead(&p)
	if kind, _ := p.Spare(); kind == chain.SparePosting || (isLead && !n.metLead) {
		names.Sender, names.HasSender = SenderOf(&p), true
	}
	if isLead && lead.Order != (chain.OrderKey{}) {
		names.Order, names.HasOrder = OrderName(lead.Payer, lead.Order), true
	}
	n.metLead = n.metLead || isLead
	return names
}

// TransactionOf returns the ID of the transaction that has made a transfer or a posting.
func TransactionOf(entry *chain.Payment) (id chain.Hash, made bool) {
	if transfer, ok := tx.ReadTransfer(entry); ok {
		return transfer.Transaction, true
	}
	posting, ok := tx.ReadPosting(entry)
	return posting.Transaction, ok
}

// FeeOf returns the fee of the transaction whose lead is at an index, in a batch of so many entries.
func FeeOf(index, entries uint32, read func(index uint32) (chain.Payment, error)) (fee uint64, err error) {
	for next := index + 1; next < entries && fee == 0; next++ {
		entry, err := read(next)
		posting, ok := tx.ReadPosting(&entry)
		if err != nil || !ok {
			return 0, err
		}
		fee = posting.Fee
	}
	return fee, nil
}

func (h *History) feeAt(lead place) (uint64, error) {
	return FeeOf(lead.index, lead.batch.count, h.entriesOf(lead.batch))
}

// entriesOf returns a reader of a batch's entries, which needs the lock.
func (h *History) entriesOf(b *batch) func(index uint32) (chain.Payment, error) {
	return func(index uint32) (chain.Payment, error) {
		entry, _, err := h.read(place{batch: b, index: index})
		return entry, err
	}
}

// transactionAt reads the one whose lead is at a place. The caller holds the lock.
func (h *History) transactionAt(lead place) (*tx.Signed, error) {
	t, err := h.storedTransaction(lead)
	if err != nil {
		return nil, h.readFailure(lead, lead.batch.height > h.line.base, err)
	}
	return t, nil
}

func (h *History) storedTransaction(lead place) (*tx.Signed, error) {
	bytes, err := h.store.Transaction(lead.batch.ID, int(lead.index))
	if err != nil {
		return nil, err
	}
	return tx.Decode(h.chainID, bytes)
}

var errMayHaveRun = fmt.Errorf("%w: the transaction can enter no more, but may have done so before this node's history begins; "+
	"the payer's records say what became of its order", ErrGone)

// transactionFate is fate for a handle. One that has entered has a closed standing for good, so only
// unbroken history shows that a closed one never has. An expired one that is not closed never has.
func (h *History) transactionFate(open Record) (Record, error) {
	dropped, standing, err := h.refused(open)
	switch {
	case errors.Is(err, ErrUnknown):
		return open, nil
	case err != nil:
		return Record{}, err
	case standing.Closed() && !h.line.startsBefore(open.Payment.Since()):
		return Record{}, errMayHaveRun
	}
	return dropped, nil
}

// Refused returns a transaction's record as dropped if it can enter no more and is in no kept block. That holds only
// if it is in no earlier block either. It returns ErrUnknown if the transaction may still enter.
func (h *History) Refused(handle *chain.Payment, id chain.Hash) (Record, error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	dropped, _, err := h.refused(Record{Receipt: chain.Receipt{ID: id}, Payment: *handle})
	return dropped, err
}

func (h *History) refused(open Record) (Record, ledger.Standing, error) {
	p := &open.Payment
	standing := h.finalStanding(p)
	if !standing.Closed() && !p.ExpiredAt(h.line.block(h.line.final).time) {
		return Record{}, standing, ErrUnknown
	}
	if err := h.checkFinalIsAnnounced(); err != nil {
		return Record{}, standing, err
	}
	if entered, err := h.isOnChain(open.Receipt.ID, p.Since()); entered || err != nil {
		return Record{}, standing, cmp.Or(err, ErrBusy) // it came after the search for it
	}
	switch {
	case !standing.Closed():
		return open.dropped(chain.ReasonExpired, h.line.expiredBy(p)), standing, nil
	case standing == ledger.TooOld:
		return open.dropped(chain.ReasonTooOld, 0), standing, nil
	case standing == ledger.Converted:
		return open.dropped(chain.ReasonConverted, 0), standing, nil
	}
	return open.dropped(chain.ReasonReplaced, 0), standing, nil
}

// isOnChain reports whether a block from a Unix second on has an entry. The caller holds the lock.
func (h *History) isOnChain(id chain.Hash, since uint64) (found bool, failure error) {
	first, last := runsOf(h.line.since(since))
	err := h.index.find(search{table: byID, key: id, first: first, last: last}, func(at place) bool {
		if at.batch.height != 0 {
			var p chain.Payment
			p, _, failure = h.read(at)
			found = failure == nil && p.ID(h.chainID) == id
		}
		return !found && failure == nil
	})
	return found, errors.Join(err, failure)
}

// revokedFate is fate for a transfer or a posting that is in no block. It follows its transaction, which
// makes it again with the same ID only if all before it is as it was.
func (h *History) revokedFate(open Record, transaction chain.Hash) (Record, error) {
	its, err := h.Watch(transaction).lookUp()
	switch {
	case errors.Is(err, ErrUnknown):
		return Record{}, ErrGone
	case err != nil:
		return Record{}, err
	case its.Receipt.Status == chain.StatusFinal:
		made, _ := h.store.BatchHeader(its.Receipt.Batch)
		return open.dropped(chain.ReasonReplaced, made.Seq), nil
	case its.Receipt.Status == chain.StatusDropped:
		return open.dropped(its.Receipt.Reason, its.settledBy), nil
	}
	return open, nil
}
