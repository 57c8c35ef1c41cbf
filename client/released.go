package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/sharedlog"
)

// A releasedChange is a line of the file of nonces that wallets kept before they had a book.
type releasedChange struct {
	Claim   *releasedClaim `json:"claim"`
	Release *chain.Payment `json:"release"`
	Floor   uint64         `json:"floor"`
}

type releasedClaim struct {
	Payment chain.Payment `json:"payment"`
	Sent    bool          `json:"sent"`
	Chosen  bool          `json:"chosen"`
}

// A releasedRow is a line of a payroll's own file. Twin counts the rows on the same terms before it.
type releasedRow struct {
	Twin    int            `json:"twin"`
	Payment chain.Payment  `json:"payment"`
	Receipt *chain.Receipt `json:"receipt"`
}

// A releasedMark is a line of the list of payrolls, with a hash for each different row.
type releasedMark struct {
	Name string   `json:"name"`
	Rows []uint64 `json:"fingerprints"`
}

// shutOutReleased rewrites the file of nonces in this version. Programs that kept it would pay again
// what only the book has, and they refuse a later version's file, as they do a damaged one.
func (w *Wallet) shutOutReleased(ctx context.Context) error {
	nonces := sharedlog.New[json.RawMessage](w.path("nonces"))
	unlock, err := nonces.Lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	lines, exists, err := nonces.Read()
	if errors.Is(err, sharedlog.ErrDamaged) {
		return nil
	} else if err != nil || (exists && !nonces.Former()) {
		return err
	}
	return nonces.Replace(lines)
}

// readReleased fills a new book from the files that wallets kept before.
func (w *Wallet) readReleased(b *book) error {
	changes, err := readReleasedFile[releasedChange](w.path("nonces"))
	if err != nil {
		return err
	}
	claims, floor := map[chain.Payment]releasedClaim{}, uint64(0)
	for _, c := range changes {
		floor = max(floor, c.Floor)
		if c.Claim != nil {
			claims[c.Claim.Payment] = *c.Claim
		} else if c.Release != nil {
			delete(claims, *c.Release)
		}
	}
	if err := w.readReleasedPayrolls(b, claims); err != nil {
		return err
	}
	for _, c := range slices.SortedFunc(maps.Values(claims), func(a, b releasedClaim) int { return byNonce(&a.Payment, &b.Payment) }) {
		if c.Payment.Nonce >= floor {
			e := b.move(b.recordPayment(&c.Payment, "", c.Chosen), moveSign, &c.Payment, nil)
			if c.Sent {
				b.move(e, moveSend, nil, nil)
			}
		}
	}
	if floor > 0 { // It says that those nonces are used, but not by which payments.
		b.write(page{marks: marks{Floor: floor}})
	}
	if b.changed { // so the book is not new
		b.write(page{UnsureUntil: new(chain.Time)})
	}
	return nil
}

// readReleasedPayrolls takes its rows' payments out of the claims.
func (w *Wallet) readReleasedPayrolls(b *book, claims map[chain.Payment]releasedClaim) error {
	marks, err := readReleasedFile[releasedMark](w.path("payrolls"))
	if err != nil {
		return err
	}
	var files []string
	names, planned := map[string]string{}, map[string]int{}
	for _, mark := range marks {
		file := payrollFile(mark.Name)
		files = append(slices.DeleteFunc(files, func(other string) bool { return other == file }), file)
		names[file] = mark.Name
		planned[file] += len(mark.Rows)
	}
	folder, err := os.ReadDir(w.dir)
	for _, found := range folder { // one that the list has lost goes by its file's name
		file, ours := strings.CutPrefix(found.Name(), filepath.Base(w.path("")))
		if ours && strings.HasPrefix(file, "payroll-") && filepath.Ext(file) == "" && names[file] == "" {
			files, names[file] = append(files, file), file
		}
	}
	for _, file := range files {
		rows, err := readReleasedFile[releasedRow](w.path(file))
		if err != nil {
			return err
		}
		signed := map[terms]bool{}
		for _, row := range rows {
			delete(claims, row.Payment)
			signed[termsOf(&row.Payment)] = true
		}
		w.enterReleasedRows(b, names[file], rows)
		if len(signed) >= planned[file] {
			b.write(page{Sources: map[string]string{names[file]: ""}})
		}
	}
	return err
}

func (w *Wallet) enterReleasedRows(b *book, payroll string, rows []releasedRow) {
	type name struct {
		terms
		twin int
	}
	latest := map[name]releasedRow{}
	for _, row := range rows {
		latest[name{termsOf(&row.Payment), row.Twin}] = row
	}
	for _, row := range slices.SortedFunc(maps.Values(latest), func(a, b releasedRow) int { return byNonce(&a.Payment, &b.Payment) }) {
		e := b.move(b.recordPayment(&row.Payment, payroll, false), moveAdopt, &row.Payment, nil)
		if row.Receipt == nil {
			continue
		}
		b.move(e, moveFor(row.Receipt), nil, row.Receipt)
		if !row.Receipt.Batch.IsZero() {
			b.write(page{Accounted: []uint64{row.Payment.Nonce}})
		} else if row.Receipt.Reason == chain.ReasonExpired {
			b.write(page{Gaps: []gapNote{{Nonce: row.Payment.Nonce}}})
		}
	}
}

// readReleasedFile takes no lock, since a payroll that is starting holds its own file's, and nothing writes them any more.
func readReleasedFile[T any](path string) ([]T, error) {
	lines, _, err := sharedlog.New[T](path).Read()
	if err != nil {
		return nil, fmt.Errorf("read the wallet's record from before it had a book: %w", err)
	}
	return lines, nil
}

// mend works out afresh which nonces a book of the last release knows. That one also counted those that it had only
// a node's word for, that an older record had passed, or that an answer for one order had waived.
func (b *book) mend() {
	var known []uint64
	for _, e := range b.entries(func(*Entry) bool { return true }) {
		// A payment that was replaced with no stranger in its place was voided.
		if r := e.Receipt; r != nil && r.Status.Settled() && (!r.Batch.IsZero() || (r.Reason == chain.ReasonReplaced && e.State == Cancelled && b.knows(e.Payment.Nonce))) {
			known = append(known, e.Payment.Nonce)
		}
		if e.Payroll != "" {
			e.Ruled = e.Number
		}
	}
	for _, nonce := range slices.Sorted(maps.Keys(b.unproven)) {
		if b.knows(nonce) {
			known = append(known, nonce)
		}
		for _, p := range slices.Clone(b.unproven[nonce]) {
			s := b.findStranger(&p)
			s.Number = b.Count + 1
			b.write(page{Strangers: []stranger{*s}, marks: marks{Count: s.Number}})
		}
	}
	b.Compared, b.accounted = 0, map[uint64]bool{}
	b.write(page{Accounted: known, UnsureUntil: new(chain.Time)})
}
