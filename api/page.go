package api

import (
	"bytes"
	"encoding/json"
)

// JSON gives what json.Marshal would. That reads each row's text again, which is half of all that a page costs a node.
func (h AccountHistory) JSON() ([]byte, error) {
	rows := h.Payments
	if len(rows) == 0 {
		return json.Marshal(h)
	}
	h.Payments = nil
	rest, err := json.Marshal(h)
	text := append(make([]byte, 0, 720*len(rows)+len(rest)), `{"payments":[`...)
	for i := range rows {
		text = append(rows[i].appendJSON(text), ',')
	}
	text[len(text)-1] = ']'
	return append(text, bytes.TrimPrefix(rest, []byte(`{"payments":null`))...), err
}

// MarshalJSON adds the payment's kind, since not every entry pays its payee.
func (p AccountPayment) MarshalJSON() ([]byte, error) { return p.appendJSON(nil), nil }

func (p *AccountPayment) appendJSON(buf []byte) []byte {
	buf = append(append(buf, `{"kind":"`...), kindName(&p.Payment)...)
	buf = p.Payment.AppendJSON(append(buf, `","payment":`...))
	buf = p.Receipt.AppendJSON(append(buf, `,"receipt":`...))
	return append(appendOrigin(buf, &p.Payment), '}')
}
