package cli

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/tx"
)

// A new payroll is compared with so many finished payrolls, and so many single orders that have paid.
const payrollsKept, singlesKept = 24, 1000

// A record is a folder with a note for each order whose outcome no command has printed. It catches a person's slips.
// Only the ledger decides what has paid.
type record struct {
	// dir is empty if the wallet keeps none.
	dir     string
	chainID chain.Hash
	payer   chain.Key
	// key is the command's, and who has its flags that name another account or a grant.
	key chain.Key
	who string
	// space is that of the command's orders.
	space chain.Key
}

type note struct {
	Chain chain.Hash `json:"chain"`
	Payer chain.Key  `json:"payer"`
	// Key and Who are the record's, if the payer is not the key's own account.
	Key    chain.Key `json:"key,omitzero"`
	Who    string    `json:"who,omitempty"`
	ID     string    `json:"id"`
	Placed time.Time `json:"placed,omitzero"`
	// Space is the order's, and Grant the one that it was signed under. Name is the ID of the request that it pays.
	Space chain.Key `json:"space,omitzero"`
	Grant string    `json:"grant,omitempty"`
	Name  string    `json:"name,omitempty"`
	// Transfers are those of an order that has several.
	Transfers []tx.Transfer `json:"transfers,omitempty"`
	// Transfer is a single order's. Rows has a mark for each of a payroll's.
	Transfer *tx.Transfer `json:"transfer,omitempty"`
	Rows     []byte       `json:"rows,omitempty"`
	// Terms are a payroll's. A note that an earlier release wrote has none.
	Terms tx.Terms `json:"terms,omitzero"`
	// Told says that some command has printed the outcome, and that the note stays only to warn of a repeat.
	Told bool `json:"told,omitempty"`

	path    string
	written time.Time
}

// pathOf names the note of an order that its caller has named.
func (r record) pathOf(id string, placed time.Time) string {
	return filepath.Join(r.dir, "order-"+shortHash(r.chainID, r.owner(), client.PlainID(id), placed.Unix()))
}

// owner keeps the names of a payee's notes apart from the payer's own.
func (r record) owner() string {
	if r.space == (chain.Key{}) {
		return r.payer.String()
	}
	return r.payer.String() + r.space.String()
}

func shortHash(parts ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return fmt.Sprintf("%x", sum[:12])
}

func (r record) write(n *note) error {
	if r.dir == "" {
		return nil
	} else if n.path == "" {
		n.path = r.pathOf(n.ID, n.Placed)
	}
	n.Chain, n.Payer, n.ID = r.chainID, r.payer, client.PlainID(n.ID)
	if r.key != r.payer {
		n.Key, n.Who = r.key, r.who
	}
	text, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return wholefile.WriteBytes(n.path, 0o600, text)
}

func readNote(path string) (*note, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	n := &note{path: path, written: info.ModTime()}
	if err == nil && len(text) > 1 { // the last release's have only their names
		if err = json.Unmarshal(text, n); err != nil {
			err = fmt.Errorf("%s is damaged, so move it away: %w", path, err)
		}
	}
	return n, err
}

func (r record) glob(pattern string) (paths []string) {
	if r.dir == "" {
		return nil
	}
	names, _ := fs.Glob(os.DirFS(r.dir), pattern) // the patterns are well formed
	for _, name := range names {
		if !strings.Contains(name, ".") { // a lock, or a write that is under way
			paths = append(paths, filepath.Join(r.dir, name))
		}
	}
	return paths
}

// notes returns the payer's that match some patterns, oldest first.
func (r record) notes(patterns ...string) (notes []*note, _ error) {
	for _, pattern := range patterns {
		for _, path := range r.glob(pattern) {
			if n, err := readNote(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			} else if err == nil && n.Chain == r.chainID && n.Payer == r.payer && (n.Space == chain.Key{} || n.Key == r.key) {
				notes = append(notes, n)
			}
		}
	}
	slices.SortStableFunc(notes, func(a, b *note) int { return a.written.Compare(b.written) })
	return notes, nil
}

// The notes of orders that a caller has named, of those whose ID a command has made, of finished payrolls, and of paid single orders.
const namedNotes, madeNotes, paidNotes, singleNotes = "order-*", "untold-*", "payroll-*", "single-*"

// unfinished returns the notes of the orders whose outcome nobody has seen.
func (r record) unfinished() ([]*note, error) {
	notes, err := r.notes(namedNotes, madeNotes)
	return slices.DeleteFunc(notes, func(n *note) bool { return n.Told }), err
}

// elsewhere returns the key's unfinished orders from other accounts than the payer.
func (r record) elsewhere() (notes []*note) {
	for _, path := range slices.Concat(r.glob(namedNotes), r.glob(madeNotes)) {
		if n, err := readNote(path); err == nil && n.Chain == r.chainID && n.Who != "" && n.Key == r.key && n.Payer != r.payer && !n.Told {
			notes = append(notes, n)
		}
	}
	return notes
}

// forget is for the command that was asked to pay the order, once it has printed the outcome.
func (r record) forget(id string, placed time.Time) (err error) {
	if r.dir == "" {
		return nil
	}
	paths := []string{r.pathOf(id, placed)}
	if !client.DateOfID(id).IsZero() {
		paths = append(paths, r.glob(madeNotes+client.PlainID(id))...)
	}
	for _, path := range paths {
		if gone := os.Remove(path); gone == nil {
			_ = os.Remove(path + ".lock") // a killed command's is only litter
			err = errors.Join(err, wholefile.SyncFolder(r.dir))
		} else if _, missing := os.Lstat(path); missing == nil {
			err = errors.Join(err, gone)
		}
	}
	return err
}

// close notes that an order has ended, and that some command has said so. anyPaid is false if it paid nothing.
func (r record) close(n *note, anyPaid bool) error {
	r.space = n.Space
	switch kept := *n; {
	case r.dir == "" || !anyPaid:
	case strings.HasPrefix(filepath.Base(n.path), "untold-"): // its own command may yet be repeated
		kept.Told = true
		return r.write(&kept)
	case n.Rows != nil:
		if err := r.keep(kept, paidNotes, payrollsKept); err != nil {
			return err
		}
	case n.Name != "" || n.Space != chain.Key{}: // the ledger knows neither the name nor the terms
		_ = r.keep(kept, singleNotes, singlesKept) // it is only a help
	}
	return r.forget(n.ID, n.Placed)
}

// keep files the note of what has paid among the newest of its kind.
func (r record) keep(n note, kind string, most int) error {
	n.Told, n.path = true, r.keptPath(kind, n.ID)
	if err := r.write(&n); err != nil || len(r.glob(kind)) <= most {
		return err
	}
	notes, err := r.notes(kind)
	for _, n := range notes[:max(len(notes)-most, 0)] {
		_ = os.Remove(n.path) // the next command tries again
	}
	return err
}

func (r record) keptPath(kind, id string) string {
	return filepath.Join(r.dir, strings.TrimSuffix(kind, "*")+shortHash(r.chainID, r.owner(), client.PlainID(id)))
}

// dropSingles forgets the orders beside which a payroll has paid, so that next month's is not asked again.
func (r record) dropSingles(ids []string) {
	for _, id := range ids {
		if r.dir != "" {
			_ = os.Remove(r.keptPath(singleNotes, id)) // or else it is asked
		}
	}
}

// hold takes a note's lock, unless a command that still runs has it. The lock ends with the process.
func hold(path string) (release func(), held bool, err error) {
	lock := flock.New(path + ".lock")
	if held, err = lock.TryLock(); !held {
		return nil, false, errors.Join(err, lock.Close())
	}
	return func() {
		if _, missing := os.Lstat(path); missing != nil {
			_ = os.Remove(lock.Path()) // it is only litter
		}
		_ = lock.Close() // closing frees the lock whatever it returns
	}, true, nil
}
