package migrate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
)

// books is all that some earlier wallets' books say of one key.
type books struct {
	payer   chain.Key
	chainID chain.Hash
	debts   []debt
	// records are anchored. Those of a TypeScript book have no second.
	records []chain.OrderRecord
	// nonces are those that anchored payments have used.
	nonces map[uint64]bool
	// strangers are the payments by nonce that paid, and for which a book had no order.
	strangers []chain.Payment
}

// A debt is one book's word on a single order, or on a payroll's row.
type debt struct {
	// ID and Payroll are spelled as they were signed.
	ID      string `json:"key"`
	Payroll string `json:"payroll"`
	Placed  uint64 `json:"placed"`
	terms
	// Twin counts the equal rows before it.
	Twin  int    `json:"twin"`
	State string `json:"state"`
	// Payment is the latest that was signed, and Former one by nonce that may still have paid in its place.
	Payment *chain.Payment `json:"payment"`
	Former  *chain.Payment `json:"former"`
}

type terms struct {
	To        chain.Key `json:"to"`
	Amount    uint64    `json:"amount,string"`
	Reference uint64    `json:"reference,string"`
}

func termsOf(p *chain.Payment) terms { return terms{p.To, p.Amount, p.Reference} }

var errNoBook = errors.New("it has no book of this key on this chain")

// read adds the books in a Go wallet's folder, or in a file that the TypeScript library has exported. It changes no file.
func (b *books) read(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	stem := fmt.Sprintf("%.16s-%.16s.", b.payer.String(), b.chainID.String())
	if strings.HasPrefix(info.Name(), stem) && filepath.Ext(path) != ".json" {
		path = filepath.Dir(path) // its folder may have more of the book
	} else if !info.IsDir() {
		return b.readExport(path)
	}
	files, err := os.ReadDir(path)
	var names []string
	for _, file := range files {
		if name, ours := strings.CutPrefix(file.Name(), stem); ours && !strings.Contains(name, ".") {
			names = append(names, name)
		}
	}
	if err == nil && names == nil {
		err = fmt.Errorf("%s: %w", path, errNoBook)
	}
	if err != nil {
		return err
	}
	stem = filepath.Join(path, stem)
	taken, err := b.readOrderBook(stem + "orders")
	name, size, _ := strings.Cut(taken, " ")
	if older, gone := os.Stat(stem + name); err != nil || (gone == nil && size == fmt.Sprint(older.Size())) {
		return err
	} else if slices.Contains(names, "book") { // it took in the payrolls' files when it was made
		return b.readNonceBook(stem + "book")
	}
	return b.readPayrollFiles(stem, names)
}

// noteUser takes in a book's receipt of a payment, if that shows its nonce used for good.
func (b *books) noteUser(p *chain.Payment, r *chain.Receipt) {
	if p != nil && p.Kind() == chain.KindNonce && r != nil && r.Status.Settled() && !r.Batch.IsZero() {
		b.nonces[p.Nonce] = true
	}
}

// A noncePage is the part of a book's page that says which nonces it has seen used, and by what.
type noncePage struct {
	Compared  uint64   `json:"compared"`
	Accounted []uint64 `json:"accounted"`
	Strangers []struct {
		Payment chain.Payment `json:"payment"`
		Receipt chain.Receipt `json:"receipt"`
	} `json:"strangers"`
}

// noteNonces takes the page's word for the nonces only if it is sure. Earlier books also counted what a node had only said.
// It returns the nonce below which the book has seen all used, or has waived them.
func (b *books) noteNonces(p noncePage, sure bool) (compared uint64) {
	for _, s := range p.Strangers {
		if s.Receipt.Status == chain.StatusFinal {
			b.strangers, b.nonces[s.Payment.Nonce] = append(b.strangers, s.Payment), true
		}
	}
	if !sure {
		return 0
	}
	for _, nonce := range p.Accounted {
		b.nonces[nonce] = true
	}
	return p.Compared
}

// noteEnded takes in the nonces of a debt that has ended, if its book had compared them. A waived nonce is no such debt's.
func (b *books) noteEnded(d *debt, compared uint64) {
	for _, signed := range d.byNonce() {
		if signed.Nonce < compared && (d.State == "paid" || d.State == "dropped" || d.State == "cancelled") {
			b.nonces[signed.Nonce] = true
		}
	}
}
