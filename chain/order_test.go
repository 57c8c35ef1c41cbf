package chain_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"harbor.example/kestrel/chain"
)

const placed = 1_800_000_000

var (
	payer, payee = chain.Key{1}, chain.Key{2}
	invoice      = chain.Order{Payer: payer, ID: "invoice-7", Placed: placed}
	payrollRow   = chain.Order{Payer: payer, Series: "january", ID: "ada", Placed: placed}
)

func TestTheNonceGivesTheKind(t *testing.T) {
	for nonce, want := range map[uint64]chain.PaymentKind{
		0: chain.KindNonce, 1<<50 - 1: chain.KindNonce, 1 << 50: chain.KindChange, 5<<48 - 1: chain.KindChange,
		5 << 48: chain.KindDeposit, 6 << 48: chain.KindClaim, 7<<48 - 1: chain.KindClaim, 7 << 48: chain.KindOpening,
		7<<48 + 1: chain.KindForced, 1<<51 - 1: chain.KindForced,
		4 << 49: chain.KindOrder, 5<<49 - 1: chain.KindOrder, 5 << 49: chain.KindVoid, 6 << 49: chain.KindStop,
		7 << 49: chain.KindSpare, 1<<52 - 1: chain.KindSpare, 1 << 52: chain.KindUnknown, 1<<64 - 1: chain.KindUnknown,
	} {
		if p := (chain.Payment{Nonce: nonce}); p.Kind() != want {
			t.Errorf("nonce %d is of kind %s, want %s", nonce, p.Kind(), want)
		}
	}
}

func TestAnOrdersPaymentsKeepItsKeyAndSince(t *testing.T) {
	for _, c := range []struct {
		p    chain.Payment
		kind chain.PaymentKind
		key  chain.OrderKey
	}{
		{invoice.Pay(payee, 5, 9, placed), chain.KindOrder, invoice.Key()},
		{invoice.Void(placed), chain.KindVoid, invoice.Key()},
		{payrollRow.Pay(payee, 5, 9, placed), chain.KindOrder, payrollRow.Key()},
		{payrollRow.Stop(placed - 3), chain.KindStop, payrollRow.Key().Stop()},
		{chain.Conversion(payer, 4, placed), chain.KindStop, chain.ConversionKey},
	} {
		var p chain.Payment
		if err := json.Unmarshal(c.p.AppendJSON(nil), &p); err != nil {
			t.Fatal(err)
		}
		if p.Kind() != c.kind || p.OrderKey() != c.key || p.Since() != placed || p.Expiry() != placed+1200 || p.CheckForm() != nil {
			t.Errorf("%+v is a %s for %+v since %d, with the form %v", p, p.Kind(), p.OrderKey(), p.Since(), p.CheckForm())
		}
		if p.Nonce >= 1<<53 || p.Expires >= 1<<53 {
			t.Errorf("%+v does not fit JSON's doubles", p)
		}
	}
}

func TestNoStopNamesASingleOrder(t *testing.T) {
	for i := range 1000 {
		single := chain.Order{Payer: payer, ID: fmt.Sprint(i), Placed: placed}
		if stop := single.Stop(placed); single.Key().InSeries() || stop.CheckForm() == nil {
			t.Fatalf("order %d can be stopped", i)
		}
	}
}

func TestMalformedPaymentsAreRefused(t *testing.T) {
	with := func(p chain.Payment, change func(*chain.Payment)) chain.Payment { change(&p); return p }
	for name, p := range map[string]chain.Payment{
		"a void with an amount":     with(invoice.Void(placed), func(p *chain.Payment) { p.Amount = 1 }),
		"a stop to another":         with(payrollRow.Stop(placed), func(p *chain.Payment) { p.To = payee }),
		"a stop with a number":      with(payrollRow.Stop(placed), func(p *chain.Payment) { p.Nonce++ }),
		"an order with no number":   with(payrollRow.Stop(placed), func(p *chain.Payment) { p.Nonce -= 2 << 49 }),
		"a withdrawal":              with(invoice.Void(placed), func(p *chain.Payment) { p.Nonce += 2 << 49 }),
		"a conversion of a new key": chain.Conversion(payer, 0, placed),
		"the anchor's":              {Nonce: 1 << 50},
		"a converted key's nonce":   {Nonce: chain.ConvertedFlag + 1},
	} {
		if p.CheckForm() == nil {
			t.Errorf("%s has a good form", name)
		}
	}
}

func TestAnOrderTellsItsOwnPaymentsFromOthers(t *testing.T) {
	tomorrow, colliding, foreignStop := payrollRow, payrollRow.Void(placed), payrollRow.Stop(placed)
	tomorrow.Placed += 86400
	colliding.Reference++
	foreignStop.Reference++
	for name, c := range map[string]struct {
		p    chain.Payment
		want chain.Relation
	}{
		"its payment":             {payrollRow.Pay(payee, 5, 9, placed), chain.PaysOrder},
		"one signed again":        {payrollRow.Pay(payee, 5, 9, placed+5000), chain.PaysOrder},
		"its void":                {payrollRow.Void(placed), chain.VoidsOrder},
		"its stop":                {payrollRow.Stop(placed + 9), chain.StopsOrder},
		"another amount":          {payrollRow.Pay(payee, 6, 9, placed), chain.Conflicts},
		"one before its date":     {payrollRow.Pay(payee, 5, 9, placed-1), chain.Conflicts},
		"a colliding void":        {colliding, chain.Conflicts},
		"a colliding stop":        {foreignStop, chain.Unrelated},
		"its ID with a new date":  {tomorrow.Pay(payee, 5, 9, tomorrow.Placed), chain.Unrelated},
		"another order's payment": {invoice.Pay(payee, 5, 9, placed), chain.Unrelated},
	} {
		if got := payrollRow.Relate(&c.p, payee, 5, 9); got != c.want {
			t.Errorf("%s %s, want %s", name, got, c.want)
		}
	}
}
