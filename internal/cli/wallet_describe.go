package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

// shownRows is what a payroll has paid, where its state does not say that.
type shownRows struct {
	// PaidRows had paid before a payroll's cancel, or up to 999 fewer if its last step was among them.
	PaidRows int `json:"paid_rows,omitempty"`
	// Corrections names the payrolls that have corrected it, and have paid rows.
	Corrections []string `json:"corrections,omitempty"`
}

// describe is how every command tells of an order that it did not pay itself. It takes what a lookup or a cancel returned.
// Any ID may be a payroll's name, so it goes by the ledger's record.
func (p *payer) describe(ctx context.Context, n *note, outcome client.Outcome, err error) (shownOrder, error) {
	shown := shownOrder{ID: n.ID, State: outcome.State, Placed: n.Placed, Transfer: n.Transfer, Rows: len(n.Rows) / markSize}
	shown.PaidRows = rowsBeforeCancel(outcome)
	if err == nil && shown.PaidRows > 0 {
		var line []client.Part
		line, err = p.Line(ctx, n.ID)
		for _, part := range line {
			if part.Name != n.ID && part.HasBegun() {
				shown.Corrections = append(shown.Corrections, part.Name)
			}
		}
	} else if err == nil && n.Rows != nil && (outcome.State == client.Paid || outcome.State == client.Open) {
		err = p.checkSheet(ctx, n, outcome.Record())
	}
	if errors.Is(err, client.ErrKeyReused) {
		shown.State, err = refused, nil
	} else if err != nil {
		shown.State = unseen
	}
	return shown, err
}

// checkSheet fails with ErrKeyReused if other rows than a note's have taken its name.
func (p *payer) checkSheet(ctx context.Context, n *note, record tx.Order) error {
	if n.Terms != (tx.Terms{}) {
		if n.Terms != record.Terms {
			return client.ErrKeyReused
		}
		return nil
	}
	line, err := p.Line(ctx, n.ID)
	if err != nil || line[0].State != client.Paid {
		return err
	}
	rows, err := p.nodes.PaidRows(ctx, line[0])
	noted, paid := map[mark]int{}, map[mark]int{}
	for _, m := range n.marks() {
		noted[m]++
	}
	for row, count := range rows {
		paid[markOf(row)] += count
	}
	if err == nil && !maps.Equal(noted, paid) {
		return client.ErrKeyReused
	}
	return err
}

func rowsBeforeCancel(o client.Outcome) int {
	if o.State != client.Cancelled {
		return 0
	}
	return rowsSoFar(o)
}

func rowsSoFar(o client.Outcome) int {
	record := o.Record()
	return record.Steps.Len() * tx.MaxOperations
}

// operands name the order as the command cancel takes it.
func (o shownOrder) operands() string {
	if o.Rows > 0 {
		return shellFlag("--name", o.ID) + placedFlag(o.Placed)
	}
	return o.ID + placedFlag(o.Placed)
}

func (o shownOrder) words() string {
	if o.State != client.Cancelled || o.PaidRows == 0 {
		return stateWords[o.State] + o.correctionWords()
	}
	return fmt.Sprintf("CANCELLED, after up to %s had paid%s; run its sheet again to see which", counted(o.PaidRows, "row"), o.correctionWords())
}

func (r shownRows) correctionWords() string {
	if len(r.Corrections) == 0 {
		return ""
	}
	return fmt.Sprintf(", and its corrections up to %q have paid more", r.Corrections[len(r.Corrections)-1])
}
