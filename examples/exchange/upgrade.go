package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"

	"github.com/google/renameio/v2"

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
	b.Earlier, b.upgraded = earlierReading{through, slices.Concat(b.Gaps, b.Doubts)}, true
	return nil
}

// seekPassedOver reads all that the nodes keep, since that release kept no note of when each address was added.
// It puts no old block in doubt, since only an archive could end that.
func (b *book) seekPassedOver() {
	if b.upgraded && b.customers != nil && b.Judged != "" {
		log.Print("the release before may have passed over an added address's payments, so the nodes are read from their start")
		clear(b.Cursors)
		clear(b.Unbroken)
	}
}

func (r earlierReading) includes(place string) bool {
	return r.Through != "" && !before(r.Through, place) && !slices.ContainsFunc(r.Except, func(g gap) bool {
		return before(g.From, place) && (g.To == "" || !before(g.To, place))
	})
}

// hold uses a file of its own, since a run of the release before would drop a new part of the book.
func (b *book) hold(c credit) error {
	if slices.ContainsFunc(b.held, func(h heldCredit) bool { return h.Payment == c.Payment }) {
		return nil
	}
	held := append(slices.Clip(b.held), heldCredit{credit: c})
	text, err := json.MarshalIndent(held, "", "  ")
	if err != nil {
		return err
	} else if err := renameio.WriteFile(b.path+".held", text, 0o600); err != nil {
		return err
	}
	b.held = held
	b.warnOf(c)
	return nil
}

// reviewHeld credits what the operator has marked, and warns of the rest.
func (b *book) reviewHeld() error {
	text, err := os.ReadFile(b.path + ".held")
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err = cmp.Or(err, json.Unmarshal(text, &b.held)); err != nil {
		return fmt.Errorf("%s.held: %w", b.path, err)
	}
	var owed []credit
	for _, h := range b.held {
		switch {
		case b.Credited[h.Payment]:
		case h.Owed:
			owed = append(owed, h.credit)
		default:
			b.warnOf(h.credit)
		}
	}
	return b.take(client.Page{}, func() {}, owed...)
}

func (b *book) warnOf(c credit) {
	log.Printf(`the release before passed over payment %s, of %d for customer %d; stop the exchange, and set its "owed" in %s.held, or add it to "credited" if it is settled`,
		c.Payment, c.Amount, c.Customer, b.path)
}
