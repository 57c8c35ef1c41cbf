package chain_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
)

const paymentJSON = `{"from":"8c8d0f7f171563af9c780b2533d0c16091d0019b54124fd28b4752c9dfd0324f",` +
	`"to":"6d37264675c81bfb8876a744d4514ff69c52ae3248f177298e9ddda94c6e7466",` +
	`"amount":"2500","nonce":0,"expires":1800000000,"reference":"42",` +
	`"signature":"a65b809fee3ba530deaf6fdae51468bd7db79f00f30d058725f96ee1b6f1fdac70e606bba2bb9a40199a65083d5696057172c1413d5556f668ebeb2b53182508"}`

func TestPaymentJSONSpellings(t *testing.T) {
	for _, change := range [][2]string{
		{"", ""},
		{`"2500"`, `2500`},
		{`"2500"`, `" 2500 "`},
		{`1800000000`, `1800000000.0`},
		{`"nonce":0`, "\r\n\t\"nonce\" : \"0\""},
		{`"8c8d0f7f`, `"0X8C8D0F7F`},
		{`"to"`, `"t\u006f"`},
		{`"from"`, `"note":{"from":["\"}\\",null]},"paid":true,"from"`},
	} {
		var p chain.Payment
		text := strings.Replace(paymentJSON, change[0], change[1], 1)
		if err := json.Unmarshal([]byte(text), &p); err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		id := p.ID(chain.Hash(bytes.Repeat([]byte{0x11}, 32))).String()
		if again, _ := json.Marshal(p); id != "6827899371b4e59ad04fb75fca58af047bf8600c6130c6f5e5c310ccf75f4409" || string(again) != paymentJSON {
			t.Errorf("%s has ID %s and is written as %s", text, id, again)
		}
	}
}

func TestPaymentJSONErrorsNameTheField(t *testing.T) {
	for _, c := range [][3]string{
		{`"2500"`, `25.00`, `"amount": want a whole number`},
		{`"2500"`, `-1`, `"amount": want a whole number`},
		{`"2500"`, `"18446744073709551616"`, `"amount": want a whole number`},
		{`"2500"`, `"2,500"`, `got "2,500"`},
		{`"nonce":0`, `"nonce":null`, `"nonce" is missing`},
		{`"nonce":0`, `"nonce":0,"nonce":1`, `"nonce" is given twice`},
		{`"8c8d`, `"`, `"from": want 64 hex digits, got 60`},
		{`"a65b`, `"zzzz`, `"signature": want hex digits`},
	} {
		var p chain.Payment
		err := json.Unmarshal([]byte(strings.Replace(paymentJSON, c[0], c[1], 1)), &p)
		if err == nil || !strings.Contains(err.Error(), c[2]) || p != (chain.Payment{}) {
			t.Errorf("%s gave %v and left %+v", c[1], err, p)
		}
	}
}

// FuzzPaymentJSON wants whatever is read as a payment to be read the same once it is written.
func FuzzPaymentJSON(f *testing.F) {
	f.Add([]byte(paymentJSON))
	f.Add([]byte(`[` + paymentJSON + `, "a\\", {"b":[1,{"c":"]"}]}, -1e3]`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var read, again chain.Payment
		if read.UnmarshalJSON(text) != nil {
			return
		}
		if err := again.UnmarshalJSON(read.AppendJSON(nil)); err != nil || again != read {
			t.Fatalf("got %+v, and then %+v, %v", read, again, err)
		}
	})
}

func TestReceiptJSONHasOnlyTheFieldsThatApply(t *testing.T) {
	id, batch := chain.Hash{1}, chain.Hash{2}
	for rest, receipt := range map[string]chain.Receipt{
		`"pending"`: {Status: chain.StatusPending},
		`"committed","fork":0,"height":7,"batch":"` + batch.String() + `","index":0`: {Status: chain.StatusCommitted, Height: 7, Batch: batch},
		`"reverted","batch":"` + batch.String() + `","index":3`:                      {Status: chain.StatusReverted, Batch: batch, Index: 3},
		`"dropped","reason":"expired"`:                                               {Status: chain.StatusDropped, Reason: chain.ReasonExpired},
	} {
		receipt.ID = id
		var back chain.Receipt
		text, _ := json.Marshal(receipt)
		if err := json.Unmarshal(text, &back); err != nil || back != receipt || string(text) != `{"id":"`+id.String()+`","status":`+rest+`}` {
			t.Errorf("%+v is written as %s, and read as %+v, %v", receipt, text, back, err)
		}
	}
}

func BenchmarkPaymentJSON(b *testing.B) {
	text := []byte(paymentJSON)
	b.Run("by hand", func(b *testing.B) {
		for b.Loop() {
			if !json.Valid(text) || new(chain.Payment).UnmarshalJSON(text) != nil {
				b.Fatal("refused")
			}
		}
	})
	b.Run("by reflection", func(b *testing.B) {
		for b.Loop() {
			var p struct {
				From, To                          chain.Key
				Amount, Nonce, Expires, Reference json.Number
				Signature                         chain.Signature
			}
			if err := json.Unmarshal(text, &p); err != nil {
				b.Fatal(err)
			}
		}
	})
}
