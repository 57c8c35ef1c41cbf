package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/keys"
)

// customers each have a deposit address of their own.
type customers struct {
	numbers map[chain.Key]uint64
	// watched also has the address that all customers share, if there is one.
	watched client.Watchlist
}

// readCustomers takes lines of an address and a customer's number, under an optional header. With no path it returns nil.
func readCustomers(path string, shared chain.Key) (all *customers, err error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	all = &customers{numbers: map[chain.Key]uint64{}}
	if shared != (chain.Key{}) {
		_ = all.watched.Add(shared) // an empty list has room
	}
	lines := csv.NewReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	for lines.FieldsPerRecord = 2; ; {
		fields, err := lines.Read()
		if errors.Is(err, io.EOF) {
			return all, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if err := all.add(strings.TrimSpace(fields[0]), strings.TrimSpace(fields[1])); err != nil {
			line, _ := lines.FieldPos(0)
			return nil, fmt.Errorf("%s:%d: %w", path, line, err)
		}
	}
}

func (all *customers) add(addressText, numberText string) error {
	if strings.EqualFold(addressText, "address") {
		return nil
	}
	address, mistyped := keys.ReadAddress(addressText)
	number, err := strconv.ParseUint(numberText, 10, 64)
	if err := errors.Join(mistyped, err); err != nil {
		return err
	} else if all.watched.Has(address) {
		return fmt.Errorf("%s is listed twice", address)
	}
	all.numbers[address] = number
	return all.watched.Add(address)
}

// addedSince returns the addresses that the last start lacked. It refuses a list that lacks one of that start's, since the cursors would pass its deposits.
func (all *customers) addedSince(path string) ([]chain.Key, error) {
	before, err := readAddresses(path)
	if err != nil {
		return nil, err
	}
	var added map[chain.Key]uint64
	if all != nil {
		added = maps.Clone(all.numbers)
	}
	for _, address := range before {
		if all == nil || !all.watched.Has(address) {
			return nil, fmt.Errorf("-addresses lacks %s, which this book has watched; to give up its deposits, delete %s", address, path)
		}
		delete(added, address)
	}
	return slices.Collect(maps.Keys(added)), nil
}

func (all *customers) remember(path string) error {
	if all == nil {
		return nil
	}
	var now []byte
	for address := range all.numbers {
		now = append(now, address[:]...)
	}
	return renameio.WriteFile(path, now, 0o600)
}

func (b *book) rememberWatched() (err error) {
	if err := b.customers.remember(b.path + ".addresses"); err != nil {
		return err
	} else if b.Watched, err = b.remembered(); err != nil {
		return err
	}
	return b.save()
}

// remembered hashes the addresses that the file beside the book has.
func (b *book) remembered() (chain.Hash, error) {
	addresses, err := readAddresses(b.path + ".addresses")
	slices.SortFunc(addresses, func(a, b chain.Key) int { return bytes.Compare(a[:], b[:]) })
	sum := sha256.New()
	for i := range addresses {
		sum.Write(addresses[i][:])
	}
	return chain.Hash(sum.Sum(nil)), err
}

// newAmong takes every address for an added one, if the book was restored without that file.
func (b *book) newAmong(added []chain.Key) ([]chain.Key, error) {
	remembered, err := b.remembered()
	if !b.Watched.IsZero() && b.Watched != remembered {
		return b.addresses(), err
	}
	return added, err
}

func (b *book) addresses() (all []chain.Key) {
	if b.customers != nil {
		all = slices.Collect(maps.Keys(b.customers.numbers))
	}
	if b.Account != (chain.Key{}) {
		all = append(all, b.Account)
	}
	return all
}

// customerOf leaves out what the exchange moves between its own addresses.
func (b *book) customerOf(p *chain.Payment) (number uint64, isDeposit bool) {
	if p.From == b.Account || b.own[p.From] || (b.customers != nil && b.customers.watched.Has(p.From)) {
		return 0, false
	} else if p.To == b.Account || b.customers == nil {
		return p.Reference, p.To == b.Account
	}
	number, isDeposit = b.customers.numbers[p.To]
	return number, isDeposit
}

// One address is read from the nodes' index of accounts. Many are read through one watchlist.

func (b *book) read(ctx context.Context, from *client.Client, cursor string, rows int) (client.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, longestCall)
	defer cancel()
	if b.customers != nil {
		return from.Deposits(ctx, &b.customers.watched, cursor, rows)
	}
	return from.History(ctx, client.Query{Account: b.Account, Cursor: cursor, FinalOnly: true, Limit: rows})
}

func (b *book) watch(ctx context.Context, node *client.Client, changed func()) {
	if b.customers != nil {
		node.WatchFinal(ctx, changed)
	} else {
		node.Watch(ctx, b.Account, changed)
	}
}

func (b *book) scan(ctx context.Context, all *client.Client, g gap, take func(client.Page) error) error {
	if b.customers != nil {
		return all.ScanDeposits(ctx, &b.customers.watched, g.From, g.To, take)
	}
	return all.Scan(ctx, b.Account, g.From, g.To, take)
}
