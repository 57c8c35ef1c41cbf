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
	text := append(make([]byte, 0, 700*len(rows)+len(rest)), `{"payments":[`...)
	for i := range rows {
		text = rows[i].Payment.AppendJSON(append(text, `{"payment":`...))
		text = rows[i].Receipt.AppendJSON(append(text, `,"receipt":`...))
		text = append(text, "},"...)
	}
	text[len(text)-1] = ']'
	return append(text, bytes.TrimPrefix(rest, []byte(`{"payments":null`))...), err
}
