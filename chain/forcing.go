package chain

import (
	"encoding/binary"
	"errors"
)

// A Forcing is what a forced withdrawal has besides its address, amount and reference.
type Forcing struct {
	From Key `json:"from"`
	// Controller is the address of the keyholders that signed it, and Order the key of its lasting order.
	Controller Key      `json:"controller"`
	Order      OrderKey `json:"order"`
	MaxFee     uint64   `json:"max_fee,string"`
	// Fork was the required one when the anchor logged it. Yields says that orphans could still be owed then.
	Fork   Fork `json:"fork"`
	Yields bool `json:"yields,omitempty"`
	// HeedsStamp says that it fails while a dated order has its ID, as a transaction would.
	HeedsStamp bool `json:"heeds_stamp,omitempty"`
	// NoPast says that the account had made no plain payment as of its proof, and that it fails if it has since.
	NoPast bool `json:"no_past,omitempty"`
}

// forcingBytes is a Forcing in the place of an entry's signature.
type forcingBytes struct {
	Controller Key
	Order      OrderKey
	MaxFee     uint64
	Fork       Fork
	Yields     bool
	HeedsStamp bool
	NoPast     bool
}

// staleAt is the byte of that signature in which a batch says that a reset has come since.
const staleAt = len(Signature{}) - 1

func (f Forcing) signature() (s Signature) {
	_, _ = binary.Encode(s[:staleAt], binary.BigEndian, forcingBytes{f.Controller, f.Order, f.MaxFee, f.Fork, f.Yields, f.HeedsStamp, f.NoPast}) // it fits
	return s
}

func (f Forcing) check() error {
	if last := AllOrders.Last; f.Order.Number == 0 || f.Order.Number > last.Number || f.Order.Series > last.Series || f.Order.InSeries() {
		return errors.New("a forced withdrawal needs the key of a single order")
	}
	return nil
}

// Forcing reads an entry of KindForced.
func (p *Payment) Forcing() Forcing {
	var b forcingBytes
	_, _ = binary.Decode(p.Signature[:], binary.BigEndian, &b) // any bytes will do
	return Forcing{p.From, b.Controller, b.Order, b.MaxFee, b.Fork, b.Yields, b.HeedsStamp, b.NoPast}
}

// IsStale reports that a forced withdrawal's batch was made after a later reset, so that it must fail.
func (p *Payment) IsStale() bool { return p.Kind() == KindForced && p.Signature[staleAt] == 1 }

// MadeOn returns a movement's entry as a fresh batch of a fork must have it.
func (p *Payment) MadeOn(fork Fork) Payment {
	made := p.AsLogged()
	if p.Kind() == KindForced && p.Forcing().Fork != fork {
		made.Signature[staleAt] = 1
	}
	return made
}

// AsLogged undoes MadeOn.
func (p *Payment) AsLogged() Payment {
	logged := *p
	if p.IsStale() {
		logged.Signature[staleAt] = 0
	}
	return logged
}
