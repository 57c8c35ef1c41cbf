package main

import (
	"cmp"
	"encoding/json"
	"log"
	"maps"
	"slices"

	"harbor.example/kestrel/client"
)

// The release before passed over some payments with no note: an added address's earlier ones, and sweeps from
// an address that was later given up. Its operator may have settled those, so only the operator can credit one.

// An earlierReading says which blocks that release had read.
type earlierReading struct {
	Through string `json:"through"`
	Except  []gap  `json:"except"`
}

// A heldCredit waits until the operator sets Owed.
type heldCredit struct {
	credit
	Owed bool `json:"owed"`
}

// noteUpgrade takes the text of a book that has just been read.
func (b *book) noteUpgrade(text []byte) error {
	var newer struct{ Named json.RawMessage }
	if err := json.Unmarshal(text, &newer); err != nil || newer.Named != nil {
		return err
	}
	cursors := slices.Collect(maps.Values(b.Cursors))
	through := slices.MinFunc([]string{cmp.Or(b.Judged, reachedBy(witnesses, cursors)), reachedBy(1, cursors)}, compare)
	b.Earlier = earlierReading{through, slices.Concat(b.Gaps, b.Doubts)}
	return nil
}

func (r earlierReading) includes(place string) bool {
	return r.Through != "" && !before(r.Through, place) && !slices.ContainsFunc(r.Except, func(g gap) bool {
		return before(g.From, place) && (g.To == "" || !before(g.To, place))
	})
}

// reviewHeld credits what the operator has marked, and warns of the rest.
func (b *book) reviewHeld() error {
	var owed []credit
	for _, h := range b.Held {
		if h.Owed {
			owed = append(owed, h.credit)
		} else {
			h.warn()
		}
	}
	return b.take(client.Page{}, func() { b.Held = slices.DeleteFunc(b.Held, func(h heldCredit) bool { return h.Owed }) }, owed...)
}

func (h heldCredit) warn() {
	log.Printf(`the release before passed over payment %s, of %d for customer %d; stop the exchange, and under "held" in the book set "owed" or delete it`, h.Payment, h.Amount, h.Customer)
}
