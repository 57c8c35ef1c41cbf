// Gopayer makes one call of the Go library, as JSON on its input describes it, and prints what it was told.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	var job struct {
		Call, Genesis, KeyFile, Anchor, ID, Wait string
		Nodes                                    []string
		Placed, Seconds                          int64
		Rows                                     []struct {
			To                chain.Key
			Amount, Reference uint64
		}
	}
	must(0, json.NewDecoder(os.Stdin).Decode(&job))
	c := must(client.New(client.Config{Genesis: must(client.ReadGenesis(job.Genesis)), Anchor: job.Anchor, Nodes: job.Nodes}))
	w := c.Wallet(must(client.ReadKey(job.KeyFile)))
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(job.Seconds)*time.Second)
	defer cancel()
	p := client.Payroll{Name: job.ID}
	if job.Placed != 0 {
		p.Placed = time.Unix(job.Placed, 0)
	}
	for _, r := range job.Rows {
		p.Rows = append(p.Rows, tx.Transfer{To: r.To, Amount: r.Amount, Reference: tx.ShortReference(r.Reference)})
	}
	order := client.Order{Key: p.Name, Placed: p.Placed, Transfers: p.Rows}
	var one client.Outcome
	var many client.PayrollOutcome
	var err error
	switch job.Call {
	case "pay":
		one, err = w.Pay(ctx, order, client.Firmness(job.Wait))
	case "cancel":
		one, err = w.CancelOrder(ctx, order)
	case "show":
		one, err = c.Show(ctx, w.Address(), order)
	case "payroll":
		many, err = w.PayPayroll(ctx, p)
	case "stop":
		many, err = w.CancelPayroll(ctx, p)
	case "rest":
		if p, err = w.Rest(ctx, p); err == nil && len(p.Rows) > 0 {
			_, err = w.PayPayroll(ctx, p)
		}
		if err == nil {
			many.State = client.Paid
		}
	}
	said := map[string]any{"state": one.State + many.State, "paid": many.Paid}
	if errors.Is(err, client.ErrCancelled) {
		said["state"] = client.Cancelled
	} else if err != nil {
		said["state"], said["error"] = "", err.Error()
	}
	must(0, json.NewEncoder(os.Stdout).Encode(said))
}
