package rules

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/bits"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// Package tx only decodes for this file. What a transaction means is restated here.

const (
	noPlain = 1 << 50
	noPast  = 1 << 49
	never   = 1<<32 - 1
)

// The refusals that a judge must tell from those that only wait for money or for an account to change.
var (
	// ErrEntered and ErrIDTaken keep an order from paying twice, or after its cancel.
	ErrEntered = errors.New("its order has entered or ended")
	ErrIDTaken = errors.New("its ID has another date")
	ErrTotal   = errors.New("its step pays more than is left of its total")
	ErrLapsed  = errors.New("its since is not above the floor and its key's conversion")
	ErrNoRight = errors.New("its keyholders have no right to it")
)

// A World is the part of a ledger that plain payments share with transactions.
type World interface {
	// Find returns an account, and Open returns one to be changed, which it makes if need be.
	Find(chain.Key) (account chain.Account, exists bool)
	Open(chain.Key) *chain.Account
	// Lapsed reports that the floor, or the payer's conversion, has passed a since.
	Lapsed(payer chain.Key, since uint64) bool
	// Entered reports that the table has a dated order's record from since on.
	Entered(order OrderID, since uint64) bool
	// Stamped reports that the table has an undated key's record that is less than a day older than since.
	Stamped(undated OrderID, since uint64) bool
	// Keep adds a record to the table.
	Keep(Record)
}

// A Lasting is the record of an order with no date.
type Lasting struct {
	// State is "open", "paid", "cancelled" or "old".
	State string
	Steps [256]bool
	// Hold is what is left of an open order's total.
	Hold uint64

	terms terms
}

type terms struct {
	root          chain.Hash
	steps         int
	total, placed uint64
}

// Transactions follows all that a ledger keeps for transactions alone.
type Transactions struct {
	Orders map[OrderID]Lasting

	grants      map[OrderID]grant
	controllers map[chain.Key]tx.Keyholders
	migrated    map[chain.Key]uint64
}

// NewTransactions starts at genesis.
func NewTransactions() *Transactions {
	return &Transactions{map[OrderID]Lasting{}, map[OrderID]grant{}, map[chain.Key]tx.Keyholders{}, map[chain.Key]uint64{}}
}

// Clone returns a copy that goes its own way.
func (l *Transactions) Clone() *Transactions {
	return &Transactions{maps.Clone(l.Orders), maps.Clone(l.grants), maps.Clone(l.controllers), maps.Clone(l.migrated)}
}

// Reserved returns the money that each account has in holds.
func (l *Transactions) Reserved() map[chain.Key]uint64 {
	sums := map[chain.Key]uint64{}
	for id, order := range l.Orders {
		sums[id.Payer] += order.Hold
	}
	for id, g := range l.grants {
		sums[id.Payer] += g.hold()
	}
	return sums
}

// IDOf returns how the ledger knows one of a payer's orders.
func IDOf(payer chain.Key, key chain.OrderKey) OrderID {
	return OrderID{payer, uint64(key.Series), key.Number}
}

// A Verdict is all that a transaction does if it enters.
type Verdict struct {
	// Postings are the payer's, and then the sponsor's if there is one.
	Postings []tx.Posting
	// Count is the payer's afterwards.
	Count uint64
	Fee   uint64

	changes []func()
}

// Apply makes it so, but for crediting the fee account. Nothing may have changed since the verdict.
func (v *Verdict) Apply() {
	for _, change := range v.changes {
		change()
	}
}

// A hearing works out one verdict.
type hearing struct {
	*Transactions
	Verdict
	world  World
	t      *tx.Signed
	e      *tx.Envelope
	step   *tx.Step
	second uint64
	// parties are the payer, and then the sponsor if there is one. The last pays the fee.
	parties  []*party
	payer    *party
	id       OrderID
	begins   bool
	idTaken  bool
	openings uint64
	flags    uint64
	// says is the fee that a replay's batch gives it, or 0.
	says uint64
}

type party struct {
	*tx.Authority
	account                chain.Account
	fee, sent, held, freed uint64
	counted                int
}

// Judge returns what a transaction with sound signatures does in a batch at second, or why it may not enter. It changes nothing.
func (l *Transactions) Judge(world World, r chain.LedgerRules, t *tx.Signed, second uint64) (*Verdict, error) {
	return l.JudgeInReplay(world, r, t, second, 0)
}

// JudgeInReplay is Judge for a batch that says what the fee is, which may have opening fees again as in FeeInReplay.
func (l *Transactions) JudgeInReplay(world World, r chain.LedgerRules, t *tx.Signed, second, says uint64) (*Verdict, error) {
	e := t.Envelope()
	h := &hearing{Transactions: l, says: says, world: world, t: t, e: e, step: t.Operations(), second: second, id: IDOf(e.Payer.Account, e.Key())}
	if second < e.Since || second < e.Date || second > e.Expiry {
		return nil, errors.New("it is outside its window")
	}
	for _, rule := range []func() error{
		h.seat, h.order, h.floor, h.authorize, h.freeID, h.cutover, h.migrate, h.makeGrant,
		func() error { return h.charge(r) }, h.spend, h.endGrants, h.settle,
	} {
		if err := rule(); err != nil {
			return nil, err
		}
	}
	return &h.Verdict, nil
}

func (h *hearing) then(change func()) { h.changes = append(h.changes, change) }

func (h *hearing) seat() error {
	for _, who := range []*tx.Authority{&h.e.Payer, h.e.Sponsor} {
		if who == nil {
			continue
		}
		account, exists := h.world.Find(who.Account)
		if !exists {
			return fmt.Errorf("%s has no account", who.Account)
		}
		if who == h.e.Sponsor && h.Cutover(who.Account, account) == never {
			return fmt.Errorf("its sponsor %s must migrate first", who.Account)
		}
		h.parties = append(h.parties, &party{Authority: who, account: account})
	}
	h.payer = h.parties[0]
	for _, transfer := range h.step.Transfers {
		h.payer.sent = plus(h.payer.sent, transfer.Amount)
	}
	h.payer.counted = len(h.step.Transfers)
	return nil
}

func (h *hearing) order() error {
	undated := IDOf(h.id.Payer, h.e.UndatedKey())
	record, kept := h.Orders[undated]
	h.begins = h.e.Date != 0 || !kept
	h.idTaken = h.begins && !h.e.Made && (kept || h.world.Stamped(undated, h.e.Since))
	if h.e.Date == 0 {
		return h.lasting(record)
	}
	if h.world.Entered(h.id, h.e.Since) {
		return fmt.Errorf("%w: the table has it", ErrEntered)
	}
	h.keep(h.id, h.step.Cancel)
	if !h.e.Made {
		h.keep(undated, false)
	}
	return nil
}

func (h *hearing) floor() error {
	if h.world.Lapsed(h.id.Payer, h.e.Since) {
		return ErrLapsed
	}
	return nil
}

func (h *hearing) freeID() error {
	if h.idTaken {
		return ErrIDTaken
	}
	return nil
}

func (h *hearing) keep(id OrderID, voided bool) {
	record := Record{Order{id, Pay, h.e.Since}, h.second, true}
	if voided {
		record.Kind = Void
	}
	h.payer.counted++
	h.then(func() { h.world.Keep(record) })
}

func (h *hearing) lasting(record Lasting) error {
	own := terms{h.e.Root, h.e.Steps, h.e.Total, h.e.Placed}
	switch {
	case h.begins:
		record = Lasting{State: "open", Hold: h.e.Total, terms: own}
		h.payer.held, h.openings = h.e.Total, h.openings+1
	case record.State != "open":
		return fmt.Errorf("%w: it is %s", ErrEntered, record.State)
	case !h.step.Cancel && record.terms != own:
		return fmt.Errorf("%w: it has other terms", ErrEntered)
	case !h.step.Cancel && record.Steps[h.t.Step()]:
		return fmt.Errorf("%w: it has step %d", ErrEntered, h.t.Step())
	}
	if h.payer.sent > record.Hold {
		return ErrTotal
	}
	before := record.Hold
	if h.step.Cancel {
		record.State = "cancelled"
	} else if record.Steps[h.t.Step()] = true; record.Entered() == h.e.Steps {
		record.State = "paid"
	}
	if record.Hold -= h.payer.sent; record.State != "open" {
		record.Hold = 0
	}
	h.payer.freed = before - record.Hold
	h.then(func() { h.Orders[h.id] = record })
	return nil
}

// Entered counts the order's steps that have.
func (o *Lasting) Entered() (steps int) {
	for _, entered := range o.Steps {
		if entered {
			steps++
		}
	}
	return steps
}

// Is reports whether a proof has shown this record. That of a paid order has no steps.
func (o *Lasting) Is(proven tx.Order) bool {
	if proven.State == tx.Unknown || proven.State.String() != o.State {
		return proven.State == tx.Unknown && o.State == ""
	}
	for step, entered := range o.Steps {
		if proven.State != tx.Done && proven.Steps.Has(step) != entered {
			return false
		}
	}
	return true
}

// Cutover returns what an account's lasting orders must name.
func (l *Transactions) Cutover(address chain.Key, account chain.Account) uint64 {
	if account.Nonce&(noPlain|noPast) == 0 && account.Nonce%noPast > 0 {
		return never
	}
	return l.migrated[address]
}

func (h *hearing) cutover() error {
	account := h.payer.account
	cutover, migrates := h.Cutover(h.id.Payer, account), len(h.step.Imports) > 0 || h.step.Migrate != nil
	h.flags = converted
	switch {
	case MustConvert(account):
		return errors.New("its key has not converted")
	case h.e.Date != 0 && account.Nonce%noPast == 0 && account.Nonce&noPlain == 0:
		h.flags |= noPast
	case h.e.Date != 0:
	case h.e.Cutover != cutover || (cutover == never && !migrates) || (cutover != never && h.step.Migrate != nil):
		return fmt.Errorf("its payer's cutover is %d", cutover)
	case cutover != never:
		h.flags |= noPlain
	}
	return nil
}

func (h *hearing) migrate() error {
	for _, old := range h.step.Imports {
		id := IDOf(h.id.Payer, old.Key)
		if _, kept := h.Orders[id]; !kept && id != h.id {
			h.openings++
			h.then(func() { h.Orders[id] = Lasting{State: "old"} })
		}
	}
	if m := h.step.Migrate; m != nil {
		if m.Count != h.payer.account.Nonce%noPast {
			return errors.New("it migrates at another count")
		}
		h.flags |= noPlain
		h.then(func() { h.migrated[h.id.Payer] = m.Second })
	}
	return nil
}

func (h *hearing) charge(r chain.LedgerRules) error {
	strangers, again := map[chain.Key]bool{}, map[chain.Key]bool{}
	for _, transfer := range h.step.Transfers {
		if r.OpeningFee == 0 {
			break
		}
		if account, exists := h.world.Find(transfer.To); !exists {
			strangers[transfer.To] = true
		} else if mayOpenAgain(transfer.To, account) {
			again[transfer.To] = true
		}
	}
	weight := len(h.step.Transfers) + len(h.step.Ends) + len(h.step.Imports) - 1
	for _, has := range []bool{h.step.Cancel, h.step.Grant != nil, h.step.Control != nil, h.step.Migrate != nil} {
		if has {
			weight++
		}
	}
	for _, p := range h.parties {
		weight += signaturesWeight(p.Keyholders)
	}
	h.Fee = plus(times(r.Fee, uint64(weight)), times(r.OpeningFee, h.openings+uint64(len(strangers))))
	for range len(again) {
		if h.Fee < h.says {
			h.Fee = plus(h.Fee, r.OpeningFee)
		}
	}
	if h.Fee > h.e.MaxFee {
		return fmt.Errorf("its fee of %d is over its max_fee", h.Fee)
	}
	h.parties[len(h.parties)-1].fee = h.Fee
	return nil
}

func (h *hearing) settle() error {
	for _, p := range h.parties {
		both := min(p.held, p.freed)
		posting := tx.Posting{Transaction: h.t.ID(), Account: p.Account, Fee: p.fee, Held: p.held - both, Freed: p.freed - both, Counted: p.counted}
		has, needs := plus(p.account.Balance, posting.Freed), plus(plus(p.fee, p.sent), posting.Held)
		if needs > has || p.held == math.MaxUint64 {
			return fmt.Errorf("it takes %d from %s, which has %d", needs, p.Account, has)
		}
		h.Postings = append(h.Postings, posting)
		h.then(func() { h.world.Open(p.Account).Balance = has - needs })
	}
	h.Count = h.payer.account.Nonce%noPast + uint64(h.payer.counted)
	h.then(func() {
		h.world.Open(h.id.Payer).Nonce = (h.payer.account.Nonce | h.flags) + uint64(h.payer.counted)
		for _, sponsor := range h.parties[1:] {
			h.world.Open(sponsor.Account).Nonce |= converted | noPlain
		}
		for _, transfer := range h.step.Transfers {
			h.world.Open(transfer.To).Balance += transfer.Amount
		}
	})
	return nil
}

// plus and times stop at more than all the money that there can be.
func plus(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

func times(a, b uint64) uint64 {
	if over, product := bits.Mul64(a, b); over == 0 {
		return product
	}
	return math.MaxUint64
}
