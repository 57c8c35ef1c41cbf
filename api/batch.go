package api

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"

	"harbor.example/kestrel/chain"
)

// Batch answers GET /v1/batches/{id}.
type Batch struct {
	ID     chain.Hash `json:"id"`
	Parent chain.Hash `json:"parent"`
	// FeeAccount was paid the entries' fees.
	FeeAccount chain.Key `json:"fee_account,omitzero"`
	Payments   []Entry   `json:"payments"`
	// Change is the one that the batch makes to the ledger's rules. Its one entry is then no payment.
	Change *chain.LedgerChange `json:"change,omitempty"`
}

// A Result is a payment's ID and whether it paid.
type Result struct {
	ID   chain.Hash `json:"id"`
	Paid bool       `json:"paid"`
	// Opened says that it also paid the fee for opening an account. The binary form leaves that out.
	Opened bool `json:"opened,omitempty"`
}

// An Entry is a payment and its result, as one flat JSON object. That also names its kind, since not every entry pays its payee.
type Entry struct {
	Payment chain.Payment `json:"-"`
	Result
	// Time is the batch's, and Fee is all that the sender was charged besides the amount.
	Time chain.Time `json:"time"`
	Fee  uint64     `json:"fee,string"`
}

// AppendJSON adds the entry's JSON object to buf.
func (e *Entry) AppendJSON(buf []byte) []byte {
	buf = e.Payment.AppendJSON(buf)
	buf = hex.AppendEncode(append(buf[:len(buf)-1], `,"id":"`...), e.ID[:])
	buf = strconv.AppendBool(append(buf, `","paid":`...), e.Paid)
	if e.Opened {
		buf = append(buf, `,"opened":true`...)
	}
	buf = append(append(buf, `,"kind":"`...), kindName(&e.Payment)...)
	buf = strconv.AppendInt(append(buf, `","time":`...), int64(e.Time), 10)
	buf = strconv.AppendUint(append(buf, `,"fee":"`...), e.Fee, 10)
	return append(appendOrigin(append(buf, '"'), &e.Payment), '}')
}

// MarshalJSON writes one flat object.
func (e Entry) MarshalJSON() ([]byte, error) { return e.AppendJSON(nil), nil }

// UnmarshalJSON reads one flat object.
func (e *Entry) UnmarshalJSON(data []byte) error {
	if err := e.Payment.UnmarshalJSON(data); err != nil {
		return err
	}
	type plain Entry
	return json.Unmarshal(data, (*plain)(e))
}

// ResultSize is the length of one result in GET /v1/batches/{id}/ids: the ID, then 1 if it paid or 0.
const ResultSize = 33

// Append adds the binary form to buf.
func (r Result) Append(buf []byte) []byte {
	buf = append(buf, r.ID[:]...)
	if r.Paid {
		return append(buf, 1)
	}
	return append(buf, 0)
}

// DecodeResults reads the answer to GET /v1/batches/{id}/ids.
func DecodeResults(data []byte) ([]Result, error) {
	if len(data)%ResultSize != 0 {
		return nil, fmt.Errorf("%d bytes are not a whole number of %d-byte results", len(data), ResultSize)
	}
	results := make([]Result, len(data)/ResultSize)
	for i := range results {
		record := data[i*ResultSize:]
		results[i] = Result{ID: chain.Hash(record[:32]), Paid: record[32] == 1}
	}
	return results, nil
}

// Headers answers GET /v1/batches/{id}/headers: that batch's, and then its ancestors'.
type Headers struct {
	Headers []chain.BatchHeader `json:"headers"`
}
