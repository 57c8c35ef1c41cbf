package httpapi

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

// getRecords proves an account's settings, and the orders and the grants that the call names. That is all that a wallet must know to sign.
func (pr *prover) getRecords(c *call) error {
	orders, err := c.recordKeys("orders", tx.KindOrder)
	if err != nil {
		return err
	}
	grants, err := c.recordKeys("grants", tx.KindGrant)
	if err != nil {
		return err
	}
	asked, err := c.tableWish()
	if err != nil {
		return err
	}
	return pr.sendRecords(c, append(orders, grants...), nil, asked)
}

// getGrants proves all of an account's grants and holds, and so all the money that it has besides its balance, or one page of them.
func (pr *prover) getGrants(c *call) error {
	page, err := c.pageOfGrants()
	if err != nil {
		return err
	} else if page != nil {
		return pr.sendRecords(c, nil, page, tableWish{})
	}
	return pr.sendRecords(c, []tx.Query{{Kind: tx.KindGrant}, {Kind: tx.KindHold}}, nil, tableWish{})
}

// A page goes only to a caller that asks for one, since any other would take it for the whole list.
var errManyRecords = api.Refuse(api.CodeTooLarge, "%v; ask for them in pages, beginning with ?page=%s", trie.ErrTooLarge, tx.FirstPage)

// pageOfGrants returns nil if the call asks for none.
func (c *call) pageOfGrants() (*tx.Cursor, error) {
	if c.query("page") == "" {
		return nil, nil
	}
	cursor, err := tx.ParseCursor(c.query("page"))
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "page: %v", err)
	}
	return &cursor, nil
}

func (c *call) recordKeys(name string, kind tx.Kind) (queries []tx.Query, err error) {
	if c.query(name) == "" {
		return nil, nil
	}
	for text := range strings.SplitSeq(c.query(name), ",") {
		key, err := parseOrderKey("each of "+name, strings.TrimSpace(text))
		switch {
		case err != nil:
			return nil, err
		case key.Number == 0 && !key.InSeries(): // an old payroll is imported under the key of its stop
			return nil, api.Refuse(api.CodeBadRequest, "%s has %s, and no order has the number 0", name, text)
		case len(queries) == api.MaxRecordKeys:
			return nil, api.Refuse(api.CodeTooLarge, "%s may have at most %d keys", name, api.MaxRecordKeys)
		}
		queries = append(queries, tx.Query{Kind: kind, Order: key})
	}
	return queries, nil
}

func (pr *prover) sendRecords(c *call, queries []tx.Query, page *tx.Cursor, asked tableWish) error {
	var address chain.Key
	if err := c.address(&address); err != nil {
		return err
	}
	return pr.whenSteady(c, func() error {
		var final *store.FinalRecords
		switch err := c.work(func() (err error) {
			final, err = pr.Store.ProveRecordsWithin(address, trie.MaxProofBytes, page, append([]tx.Query{{Kind: tx.KindSettings}}, queries...)...)
			return err
		}); {
		case errors.Is(err, store.ErrNotFound):
			return errNoAccount(address)
		case errors.Is(err, trie.ErrTooLarge):
			return errManyRecords
		case err != nil:
			return err
		}
		answer := receiptproof.Records{Proof: final.Records, Batch: final.Batch}
		err := pr.attachTable(c, &answer, address, asked)
		if err == nil {
			answer.Anchored, err = pr.entryFor(c, final.Block.Height)
		}
		if err != nil {
			return err
		}
		return c.answer(func() (any, error) {
			view, err := final.Records.Verify(&final.Batch, address)
			if err != nil {
				return nil, err
			}
			if page != nil {
				answer.Records, err = listPage(view, *page)
			} else {
				answer.Records, err = listRecords(view, queries)
			}
			return answer, err
		})
	})
}

func listPage(view *tx.View, at tx.Cursor) (api.Records, error) {
	pager, err := tx.Pager{Tally: tx.Tally{Next: at}}.With(view)
	if err != nil {
		return api.Records{}, err
	}
	list, err := listRecords(pager.Listed(view), []tx.Query{{Kind: tx.KindGrant}})
	if !pager.Done {
		list.Next = pager.Next.String()
	}
	return list, err
}

func listRecords(view *tx.View, queries []tx.Query) (api.Records, error) {
	settings, err := view.Settings()
	list := api.Records{Since: view.Second, Cutover: settings.Cutover(view.Account), Orders: []api.OrderRecord{}, Grants: []api.Grant{}}
	if settings.Controller.Keys != nil {
		list.Controller = new(listKeyholders(settings.Controller))
	}
	grants := map[chain.OrderKey]tx.Granted{}
	for _, q := range queries {
		var failure error
		switch {
		case q.Kind == tx.KindOrder:
			var order tx.Order
			order, failure = view.Order(q.Order)
			list.Orders = append(list.Orders, listOrder(q.Order, order))
		case q == tx.Query{Kind: tx.KindGrant}:
			grants, failure = view.Grants()
		case q.Kind == tx.KindGrant:
			grant, exists, uncovered := view.Grant(q.Order)
			if failure = uncovered; exists {
				grants[q.Order] = grant
			}
		}
		err = errors.Join(err, failure)
	}
	for _, key := range slices.SortedFunc(maps.Keys(grants), chain.OrderKey.Compare) {
		g := grants[key].At(view.Second)
		list.Grants = append(list.Grants, api.Grant{
			Key: key, Keyholders: listKeyholders(g.Keyholders), End: g.End, Payee: g.Payee, Amount: g.Amount, Period: g.Period, Spent: g.Spent,
		})
	}
	return list, err
}

func listOrder(key chain.OrderKey, order tx.Order) api.OrderRecord {
	listed := api.OrderRecord{Key: key, State: order.State.String()}
	if order.Terms != (tx.Terms{}) {
		listed.Terms = order.Terms[:]
	}
	for step := range tx.MaxSteps {
		if order.Steps.Has(step) {
			listed.Steps = append(listed.Steps, step)
		}
	}
	return listed
}

func listKeyholders(k tx.Keyholders) api.Keyholders {
	listed := api.Keyholders{Need: k.Need}
	for _, holder := range k.Keys {
		listed.Keys = append(listed.Keys, api.Keyholder{Scheme: uint8(holder.Scheme), Key: holder.Key})
	}
	return listed
}
