package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/internal/payments/store"
)

// postOrder takes one order, void or stop, and reports on its order, whoever's signing decides that.
func (d *door) postOrder(c *call) error {
	wish, err := c.wish()
	if err != nil {
		return err
	}
	if _, err := c.second("since", 0); err != nil {
		return err
	}
	p, err := d.takePost(c, plainForm, func(p *post) error {
		if !p.single || (p.outcomes[0].Error == nil && !p.payments[0].Kind().NamesOrder()) {
			return api.Refuse(api.CodeBadRequest, "this call takes one order, void or stop, as a JSON object; post any others to /v1/payments")
		}
		return nil
	})
	if err != nil {
		return err
	}
	w := &orderWatch{prover: d.prover, wish: wish, query: history.QueryFor(&p.payments[0])}
	w.noPlain = d.Store.FinalStandings(1, func(int) *chain.Payment { return &p.payments[0] })[0] == ledger.NoPlain
	date, _ := c.second("since", w.query.Since) // it was checked above
	w.query.Since = min(w.query.Since, date)
	switch outcome := p.outcomes[0]; {
	case outcome.Error == nil:
		w.posted = d.prover.watchReceipt(outcome.ID, wish)
	case outcome.Error.Code != api.CodeOrderClosed && outcome.Error.Code != api.CodeExpired:
		return outcome.Error
	}
	c.lane = d.reports
	return w.send(c)
}

func (pr *prover) getOrder(c *call) error {
	wish, err := c.wish()
	if err != nil {
		return err
	}
	w := &orderWatch{prover: pr, wish: wish}
	if err := c.address(&w.query.Payer); err != nil {
		return err
	}
	if w.query.Key, err = parseOrderKey("key", c.r.PathValue("key")); err != nil {
		return err
	}
	if w.query.Since, err = c.second("since", 0); err != nil {
		return err
	}
	return w.send(c)
}

// getOrders proves all of a payer's final records in a range of keys, and what else decides those orders.
func (pr *prover) getOrders(c *call) error {
	var payer chain.Key
	if err := c.address(&payer); err != nil {
		return err
	}
	since, err := c.second("since", 0)
	if err != nil {
		return err
	}
	keys, err := c.orderRange()
	if err != nil {
		return err
	}
	listed, err := c.choice("records", "true", "false")
	if err != nil {
		return err
	}
	old, err := c.choice("old", "true", "false")
	if err != nil {
		return err
	}
	prove := pr.Store.ProveOrders
	if old == "true" { // only on request, since such a proof can be longer than an earlier wallet reads
		prove = pr.Store.ProveOldOrders
	}
	return pr.whenSteady(c, func() error {
		var final *store.FinalOrders
		var list receiptproof.OrderList
		err := c.work(func() (err error) {
			var view *chain.OrderView
			if final, view, err = readTable(prove, payer, since, append(keys.First.Ranges(), keys)...); err == nil && listed != "false" {
				list.Records, err = view.Records(keys, since)
			}
			return err
		})
		if errors.Is(err, store.ErrNotFound) {
			return errNoAccount(payer)
		}
		if err == nil {
			list.Table, err = pr.anchorTable(c, final)
		}
		if err != nil {
			return err
		}
		list.Records = append([]chain.OrderRecord{}, list.Records...)
		return c.answer(func() (any, error) { return list, nil })
	})
}

type orderProver func(payer chain.Key, since uint64, ranges ...chain.OrderRange) (*store.FinalOrders, error)

func readTable(prove orderProver, payer chain.Key, since uint64, ranges ...chain.OrderRange) (*store.FinalOrders, *chain.OrderView, error) {
	final, err := prove(payer, since, ranges...)
	if err != nil {
		return nil, nil, err
	}
	view, err := final.Orders.Verify(&final.Batch, payer)
	return final, view, err
}

func (pr *prover) anchorTable(c *call, final *store.FinalOrders) (*receiptproof.Orders, error) {
	entry, err := pr.entryFor(c, final.Block.Height)
	return &receiptproof.Orders{Orders: final.Orders, Batch: final.Batch, Anchored: entry}, err
}

func (c *call) orderRange() (keys chain.OrderRange, err error) {
	keys = chain.AllOrders
	first, last := c.query("first"), c.query("last")
	if series := c.query("series"); series != "" {
		if _, err := parseOrderKey("series", series+"-0"); err != nil || first+last != "" {
			return keys, api.Refuse(api.CodeBadRequest, "series must be a number up to %d, and takes the place of first and last", keys.Last.Series)
		}
		first, last = series+"-0", fmt.Sprint(series, "-", keys.Last.Number)
	}
	if keys.First, err = parseOrderKey("first", cmp.Or(first, "0-0")); err != nil {
		return keys, err
	}
	if last != "" {
		keys.Last, err = parseOrderKey("last", last)
	}
	if err == nil && keys.First.Compare(keys.Last) > 0 {
		err = api.Refuse(api.CodeBadRequest, "first must not be after last")
	}
	return keys, err
}

func parseOrderKey(name, text string) (key chain.OrderKey, err error) {
	const format = "%d-%d"
	most := chain.AllOrders.Last
	_, err = fmt.Sscanf(text, format, &key.Series, &key.Number)
	if err != nil || fmt.Sprintf(format, key.Series, key.Number) != text || key.Series > most.Series || key.Number > most.Number {
		return key, api.Refuse(api.CodeBadRequest, "%s must be an order's series and number, such as 12-3456, up to %d-%d, not %.40q", name, most.Series, most.Number, text)
	}
	return key, nil
}

// second reads a parameter in Unix seconds. One in milliseconds would be a date to come, of which nothing is ever known.
func (c *call) second(name string, byDefault uint64) (uint64, error) {
	text := c.query(name)
	if text == "" {
		return byDefault, nil
	}
	second, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, api.Refuse(api.CodeBadRequest, "%s must be Unix seconds, up to %d, not %.40q", name, uint32(math.MaxUint32), text)
	}
	return second, nil
}
