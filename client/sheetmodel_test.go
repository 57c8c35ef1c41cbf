package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A disputedPayroll has two sheets. Both pay its first amount, and each pays one of the next two.
type disputedPayroll struct {
	sheets [2]Payroll
	first  uint64
	// paidAtCancel counts its rows that had paid when a cancel first succeeded.
	paidAtCancel *int
}

func (m *model) rowsPaidOf(p *disputedPayroll, height int) []uint64 {
	return slices.DeleteFunc(m.paidTo(payee, height), func(amount uint64) bool { return amount < p.first || amount > p.first+2 })
}

// TestModelOfChangingSheets has the faults of TestModel. All that a payroll pays must be part of one sheet, and precede its cancel.
func TestModelOfChangingSheets(t *testing.T) {
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := &model{story: story{newToyChain(t, seed, usualWorld()), t, t.TempDir()}, dice: rand.New(rand.NewPCG(seed, 3))}
				m.devices = []string{filepath.Join(m.dir, "desk"), filepath.Join(m.dir, "laptop"), ""}
				var payrolls []*disputedPayroll
				for first := uint64(1); first < 15; first += 3 {
					payrolls = append(payrolls, m.dispute(first))
				}
				m.calls.Wait()
				m.with(func() { m.toyFaults = toyFaults{ahead: m.ahead}; m.replay() })
				for _, p := range payrolls {
					m.settleDispute(p)
				}
			})
		})
	}
}

func (m *model) dispute(first uint64) *disputedPayroll {
	p, placed := &disputedPayroll{first: first}, pick(m, []time.Time{{}, m.clock()})
	for i := range p.sheets {
		p.sheets[i] = payrollOf(fmt.Sprint(first), first, first+1+uint64(i))
		p.sheets[i].Placed = placed
	}
	for range 10 {
		w := m.open(pick(m, m.devices), pick(m, [][]string{{"a", "b", "c"}, {"c", "a", "archive"}, {"a"}})...)
		ctx, sheet := m.within(pick(m, []time.Duration{300, 1500, 2500, 4500, 20_000})*time.Millisecond), pick(m, p.sheets[:])
		switch roll, want := m.dice.IntN(12), pick(m, []Firmness{Committed, Final}); {
		case roll < 7:
			m.calls.Go(func() { _, _ = w.PayMany(ctx, sheet, want) })
		case roll < 8:
			m.calls.Go(func() {
				_, err := w.CancelPayroll(ctx, sheet.Name, placed)
				m.with(func() {
					if err == nil && p.paidAtCancel == nil {
						p.paidAtCancel = new(len(m.rowsPaidOf(p, m.final)))
					}
				})
			})
		default:
			m.fault()
		}
		time.Sleep(time.Duration(m.dice.IntN(1500)) * time.Millisecond)
	}
	return p
}

// settleDispute wants one of the sheets to finish, unless the payroll is cancelled.
func (m *model) settleDispute(p *disputedPayroll) {
	time.Sleep(3 * time.Second)
	_, err := m.open("", "archive").PayMany(m.within(time.Minute), p.sheets[0], Final)
	if errors.Is(err, ErrPayrollChanged) {
		_, err = m.open("", "archive").PayMany(m.within(time.Minute), p.sheets[1], Final)
	}
	m.with(m.replay)
	time.Sleep(3 * time.Second)
	m.with(func() {
		paid := m.rowsPaidOf(p, len(m.blocks)-1)
		oneSheet := len(paid) < 2 || (len(paid) == 2 && paid[0] == p.first && paid[1] != p.first)
		if !oneSheet || (p.paidAtCancel != nil && *p.paidAtCancel != len(paid)) || (err == nil) != (len(paid) == 2) || (err != nil && !errors.Is(err, ErrCancelled)) {
			m.Errorf("payroll %d has paid %v, and its last run gave %v; a cancel succeeded: %t", p.first, paid, err, p.paidAtCancel != nil)
		}
	})
}
