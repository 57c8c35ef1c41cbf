package api

import "harbor.example/kestrel/chain"

// MaxRecordKeys is the most orders, and the most grants, that one call for records may name.
const MaxRecordKeys = 100

// Records lists some of an account's lasting records, as of an anchored block.
type Records struct {
	// Since is that block's second, and Cutover what the account's lasting orders must name.
	Since   uint64 `json:"since"`
	Cutover uint64 `json:"cutover"`
	// Controller is nil while the account's address names it.
	Controller *Keyholders `json:"controller,omitempty"`
	// Orders has each that was asked for, and Grants those that exist.
	Orders []OrderRecord `json:"orders"`
	Grants []Grant       `json:"grants"`
	// Next asks for the next page of grants, if this is one and not the last.
	Next string `json:"next,omitempty"`
}

// An OrderRecord is a lasting order's.
type OrderRecord struct {
	Key   chain.OrderKey `json:"key"`
	State string         `json:"state"`
	Terms Bytes          `json:"terms,omitempty"`
	// Steps have entered, if it is open or cancelled.
	Steps []int `json:"steps,omitempty"`
}

// A Grant lets its keyholders spend Amount from a hold, or in each Period of seconds if it has one.
type Grant struct {
	Key        chain.OrderKey `json:"key"`
	Keyholders Keyholders     `json:"keyholders"`
	End        uint64         `json:"end"`
	Payee      chain.Key      `json:"payee,omitzero"`
	Amount     uint64         `json:"amount,string"`
	Period     uint64         `json:"period,omitempty"`
	// Spent is of the hold, or in the period that the listing's Since is in, or a later one.
	Spent uint64 `json:"spent,string"`
}

// Keyholders are some keys, of which Need must sign.
type Keyholders struct {
	Need int         `json:"need"`
	Keys []Keyholder `json:"keys"`
}

// A Keyholder is a key, and the number of its tx.Scheme.
type Keyholder struct {
	Scheme uint8     `json:"scheme"`
	Key    chain.Key `json:"key"`
}
