package client

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/sharedlog"
)

// The ways in which a payroll may be a mistake. Each is refused before anything is sent.
var (
	ErrPayrollChanged  = errors.New("the payroll has lost or changed an order that an earlier run signed")
	ErrPayrollRepeated = errors.New("orders belong to another payroll")
	ErrPayrollUnknown  = errors.New("the wallet's record lacks an earlier run of this payroll")
)

// A paybookLine is the latest that is known of one order.
type paybookLine struct {
	// Twin counts the orders on the same terms before this one.
	Twin    int           `json:"twin,omitempty"`
	Payment chain.Payment `json:"payment"`
	// Receipt is set once it can't change.
	Receipt *chain.Receipt `json:"receipt,omitempty"`
}

type orderName struct {
	terms
	twin int
}

// A paybook is the lasting record of which payment stands for which of a payroll's orders.
type paybook struct {
	file     *sharedlog.Log[paybookLine]
	close    func()
	twins    []int
	outcomes []PayrollOutcome
}

func (w *Wallet) openPaybook(ctx context.Context, payroll *Payroll) (*paybook, error) {
	if w.dir == "" {
		return nil, errors.New("a payroll needs a wallet from OpenWallet, or a crash would make it pay twice")
	}
	name := sha256.Sum256([]byte(payroll.Name))
	b := &paybook{file: sharedlog.New[paybookLine](w.path(fmt.Sprintf("payroll-%x", name[:12])))}
	locking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var err error
	if b.close, err = b.file.Lock(locking); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return nil, fmt.Errorf("the payroll %q is being paid by another run", payroll.Name)
	} else if err != nil {
		return nil, err
	}
	if err := b.load(payroll, w.client.ChainID()); err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

func (b *paybook) load(payroll *Payroll, chainID chain.Hash) error {
	lines, _, err := b.file.Read()
	if err != nil {
		return fmt.Errorf("read the payroll's record; without it, only the account's history shows who was paid: %w", err)
	}
	recorded := map[chain.Hash]bool{}
	for i := range lines {
		recorded[lines[i].Payment.ID(chainID)] = true
	}
	if (len(lines) == 0 && payroll.Resumes) || slices.ContainsFunc(payroll.Signed, func(id chain.Hash) bool { return !recorded[id] }) {
		return ErrPayrollUnknown
	}
	latest := map[orderName]*paybookLine{}
	for i := range lines {
		latest[orderName{termsOf(&lines[i].Payment), lines[i].Twin}] = &lines[i]
	}
	b.twins, b.outcomes = make([]int, len(payroll.Orders)), make([]PayrollOutcome, len(payroll.Orders))
	seen := map[terms]int{}
	for i, order := range payroll.Orders {
		name := orderName{terms: terms{order.To, order.Amount, order.Reference}}
		name.twin, b.twins[i] = seen[name.terms], seen[name.terms]
		seen[name.terms]++
		if line := latest[name]; line != nil {
			b.outcomes[i] = unproven(&line.Payment, chainID)
			if b.outcomes[i].Earlier = true; line.Receipt != nil {
				b.outcomes[i].Receipt = *line.Receipt
			}
			delete(latest, name)
		}
	}
	// A corrected amount would otherwise be paid on top of the first.
	for i := range lines {
		line := &lines[i]
		if p := &line.Payment; latest[orderName{termsOf(p), line.Twin}] == line && (line.Receipt == nil || line.Receipt.Status.Paid()) {
			return fmt.Errorf("%w: %d to %s, with reference %d", ErrPayrollChanged, p.Amount, p.To, p.Reference)
		}
	}
	return nil
}

// save records some orders' payments, and their outcomes if those are settled.
func (b *paybook) save(orders []int) error {
	if len(orders) == 0 {
		return nil
	}
	lines := make([]paybookLine, len(orders))
	for n, i := range orders {
		outcome := &b.outcomes[i]
		if lines[n] = (paybookLine{Twin: b.twins[i], Payment: *outcome.Payment}); outcome.Receipt.Status.Settled() {
			lines[n].Receipt = &outcome.Receipt
		}
	}
	if err := b.file.Append(lines...); err != nil {
		return fmt.Errorf("save the payroll's record: %w", err)
	}
	return nil
}

// A payrollMark says that some orders have been paid under a name.
type payrollMark struct {
	Name string `json:"name"`
	// Orders are fingerprints, so that the marks of years stay small.
	Orders []uint64 `json:"fingerprints"`
}

func (o *Order) fingerprint() uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", o.To, o.Amount, o.Reference))
	return binary.BigEndian.Uint64(sum[:])
}

// claimOrders keeps a copy of a payroll, such as a file that was mended and saved under another name, from paying anyone again.
func (w *Wallet) claimOrders(ctx context.Context, payroll *Payroll, isNew bool) error {
	unmarked := map[uint64]int{}
	for i := range payroll.Orders {
		unmarked[payroll.Orders[i].fingerprint()]++
	}
	file := sharedlog.New[payrollMark](w.path("payrolls"))
	unlock, err := file.Lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	marks, _, err := file.Read()
	if err != nil {
		return err
	}
	for _, mark := range slices.Backward(marks) {
		shared := 0
		for _, order := range mark.Orders {
			if shared += unmarked[order]; mark.Name == payroll.Name {
				delete(unmarked, order)
			}
		}
		if shared > 0 && mark.Name != payroll.Name && isNew && !payroll.Repeats {
			return fmt.Errorf("%d of its %d %w, %q", shared, len(payroll.Orders), ErrPayrollRepeated, mark.Name)
		}
	}
	if len(unmarked) == 0 {
		return nil
	}
	return file.Append(payrollMark{payroll.Name, slices.Sorted(maps.Keys(unmarked))})
}
