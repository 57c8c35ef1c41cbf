package authority

import (
	"cmp"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

const movementsName = "movements"

var movementKinds = []chain.MovementKind{"", chain.MovementOpening, chain.MovementDeposit, chain.MovementClaim}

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

type movements struct {
	table[movementRow]
	rows uint64
}

// follow adds the rows that a log has gained. It must come before the log forgets them.
func (t *movements) follow(log *anchor.Log) error {
	for escrow := log.Escrow(); t.rows < escrow.Supply().Movements; t.rows++ {
		var row movementRow
		for _, m := range escrow.Between(t.rows, t.rows+1) {
			row = movementRow{Kind: uint8(slices.Index(movementKinds, m.Kind)), To: m.To, Amount: m.Amount, Placed: m.Placed, Reference: m.Reference, Time: m.Time, Balance: m.After.Total}
			row.Before, _ = escrow.SupplyAt(t.rows)
			copy(row.ID[:], m.ID)
		}
		if err := t.write(t.rows, row); err != nil {
			return err
		}
	}
	return nil
}

// OldMovements lists up to count of the log's from a number on, as far as any gap. It returns ErrLost if the first is in one.
func (a *Authority) OldMovements(from, count uint64) (api.Movements, error) {
	first, err := a.movements.read(from)
	if err != nil || first.Kind == 0 {
		return api.Movements{}, cmp.Or(err, ErrLost)
	}
	page := api.Movements{Before: first.Before, Movements: []api.Movement{}}
	err = a.movements.readRun(from, count, func(number uint64, row movementRow) {
		if row.Kind != 0 && number == from+uint64(len(page.Movements)) {
			m := chain.Movement{Kind: movementKinds[row.Kind], To: row.To, Amount: row.Amount, Placed: row.Placed, Reference: row.Reference, ID: strings.TrimRight(string(row.ID[:]), "\x00")}
			page.Movements = append(page.Movements, api.Movement{Number: number, Movement: m, Time: row.Time, Balance: row.Balance})
		}
	})
	return page, err
}
