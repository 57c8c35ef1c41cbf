package authority

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
)

const movementsName = "movements"

var movementKinds = []chain.MovementKind{"", chain.MovementOpening, chain.MovementDeposit, chain.MovementClaim, chain.MovementForced}

// A movementRow keeps the movement of its number, since a summary forgets those that are settled. One in a gap has the kind 0.
type movementRow struct {
	Kind                      uint8
	To                        chain.Key
	Amount, Placed, Reference uint64
	ID                        [chain.MaxDepositID]byte
	Time                      chain.Time
	Before                    chain.Supply
	Balance                   uint64
}

func rowOf(m chain.Movement, at chain.Time, before, after chain.Supply) movementRow {
	row := movementRow{
		Kind: uint8(slices.Index(movementKinds, m.Kind)), To: m.To, Amount: m.Amount, Placed: m.Placed, Reference: m.Reference,
		Time: at, Before: before, Balance: after.Total,
	}
	if copy(row.ID[:], m.ID); m.Kind == chain.MovementForced { // it has no ID, and earlier releases' files keep their form
		must.Get(binary.Encode(row.ID[:], binary.BigEndian, m.Forcing))
	}
	return row
}

func (r *movementRow) movement() chain.Movement {
	if m := (chain.Movement{Kind: movementKinds[r.Kind], To: r.To, Amount: r.Amount, Reference: r.Reference}); m.Kind == chain.MovementForced {
		must.Get(binary.Decode(r.ID[:], binary.BigEndian, &m.Forcing))
		return m
	}
	return chain.Movement{Kind: movementKinds[r.Kind], To: r.To, Amount: r.Amount, Placed: r.Placed, Reference: r.Reference, ID: strings.TrimRight(string(r.ID[:]), "\x00")}
}

type movements struct {
	table[movementRow]
	rows uint64
}

// follow adds the rows that a log has gained. It must come before the log forgets them.
func (t *movements) follow(log *anchor.Log) error {
	for escrow := log.Escrow(); t.rows < escrow.Supply().Movements; t.rows++ {
		var row movementRow
		for _, m := range escrow.Between(t.rows, t.rows+1) {
			before, _ := escrow.SupplyAt(t.rows)
			row = rowOf(m.Movement, m.Time, before, m.After)
		}
		if err := t.write(t.rows, row); err != nil {
			return err
		}
	}
	return nil
}

// noteRefill takes entries of a gap, and reports whether it has filled a row. Each needs the supply that the row before left.
func (t *movements) noteRefill(entries []anchor.Entry) (filled bool, _ error) {
	for i := range entries {
		step, _ := entries[i].EscrowStep()
		if step == nil || step.Movement == nil || step.Number >= t.rows {
			continue
		}
		// A damaged row refuses its readers, until a start works it out again.
		if row, err := t.read(step.Number); err != nil || row.Kind != 0 {
			continue
		}
		before, known := t.supplyBefore(step.Number)
		after, err := before.After(new(step.Movement.Entry(step.Number)))
		if !known || err != nil {
			continue
		}
		if err := t.write(step.Number, rowOf(*step.Movement, entries[i].Time, before, after)); err != nil {
			return filled, err
		}
		filled = true
	}
	return filled, nil
}

func (t *movements) supplyBefore(number uint64) (_ chain.Supply, known bool) {
	if number == 0 {
		return chain.Supply{}, true
	}
	last, err := t.read(number - 1)
	if err != nil || last.Kind == 0 {
		return chain.Supply{}, false
	}
	supply, err := last.Before.After(new(last.movement().Entry(number - 1)))
	return supply, err == nil
}

// OldMovements lists up to count of the log's from a number on, as far as any gap. It returns ErrLost if the first is in one.
func (es *Escrow) OldMovements(from, count uint64) (api.Movements, error) {
	first, err := es.movements.read(from)
	if err != nil || first.Kind == 0 {
		return api.Movements{}, cmp.Or(err, ErrLost)
	}
	page := api.Movements{Before: first.Before, Movements: []api.Movement{}}
	err = es.movements.readRun(from, count, func(number uint64, row movementRow) {
		if row.Kind != 0 && number == from+uint64(len(page.Movements)) {
			page.Movements = append(page.Movements, api.Movement{Number: number, Movement: row.movement(), Time: row.Time, Balance: row.Balance})
		}
	})
	return page, err
}
