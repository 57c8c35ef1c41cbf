package rules

import (
	"bytes"
	"encoding/binary"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// Grants returns those of an account, by rising key, each with its terms.
func (l *Transactions) Grants(account chain.Key) (keys []chain.OrderKey, terms map[chain.OrderKey]tx.Grant) {
	terms = map[chain.OrderKey]tx.Grant{}
	for id, g := range l.grants {
		if key := (chain.OrderKey{Series: uint32(id.Series), Number: id.Number}); id.Payer == account {
			keys, terms[key] = append(keys, key), g.Grant
		}
	}
	slices.SortFunc(keys, chain.OrderKey.Compare)
	return keys, terms
}

// Controller returns the keyholders that an account was given, or zero.
func (l *Transactions) Controller(account chain.Key) tx.Keyholders { return l.controllers[account] }

// Records spells out the ledger's lasting records, in order. index has the accounts' places, and imported the terms of old orders.
func (l *Transactions) Records(index map[chain.Key]uint64, imported map[OrderID]tx.Terms) (all [][]byte) {
	add := func(id OrderID, kind byte, fields ...[]byte) {
		key, value := slices.Concat(number(index[id.Payer], 4), []byte{kind}, number(id.Series, 3), number(id.Number, 7)), slices.Concat(fields...)
		all = append(all, append(binary.AppendUvarint(key, uint64(len(value))), value...))
	}
	for account := range index {
		if controller, second := l.controllers[account], l.migrated[account]; controller.Need > 0 || second > 0 {
			add(OrderID{Payer: account}, 0, number(second, 4), spell(controller))
		}
	}
	for id, g := range l.grants {
		add(id, 1, spell(g.Keyholders), number(g.End, 4), g.Payee[:], number(g.Amount, 8), number(g.Period, 4), number(g.spent, 8), number(g.latest, 4))
	}
	for id, o := range l.Orders {
		if o.Hold > 0 {
			add(id, 2, number(o.Hold, 8))
		}
		terms, steps := imported[id], make([]byte, len(o.Steps)/8)
		if o.Entered() > 0 {
			sum := chain.Digest("kestrel/terms/v1", []chain.Hash{o.terms.root}, uint64(o.terms.steps), o.terms.total, o.terms.placed, 0)
			terms = tx.Terms(sum[:])
		}
		for step, entered := range o.Steps {
			if entered && o.State != "paid" {
				steps[step/8] += 1 << (step % 8)
			}
		}
		add(id, 3, []byte{map[string]byte{"open": 1, "paid": 2, "cancelled": 3, "old": 4}[o.State]}, terms[:], bytes.TrimRight(steps, "\x00"))
	}
	slices.SortFunc(all, bytes.Compare)
	return all
}

func number(n uint64, size int) []byte { return binary.BigEndian.AppendUint64(nil, n)[8-size:] }

func spell(k tx.Keyholders) []byte {
	spelled := []byte{byte(k.Need), byte(len(k.Keys))}
	for _, holder := range k.Keys {
		spelled = append(append(spelled, byte(holder.Scheme)), holder.Key[:]...)
	}
	return spelled
}
