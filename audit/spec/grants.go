package spec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// The reasons for which a ledger refuses a transaction about a grant or a controller.
var (
	ErrNoRight = errors.New("its keyholders have no right to it")
	ErrLimit   = errors.New("it costs more than is left of its grant")
	ErrHold    = errors.New("it frees a hold before its end")
)

// ControllersSpace is where no grant's keys can take an ID.
var ControllersSpace = H("kestrel/controller/v1", nil)

// A Right says who signs for a payer, if not its own key, and under which grant, if any.
type Right struct {
	Keyholders Keyholders `json:",omitzero"`
	Grant      OrderKey   `json:",omitzero"`
}

// A Grant has a hold if its Period is 0, and otherwise a limit.
type Grant struct {
	Keyholders          Keyholders
	Payee               Hash
	End, Amount, Period uint64
}

// A Change is what a step does to its payer's rights, besides any transfers.
type Change struct {
	Gives   *Grant      `json:",omitempty"`
	Ends    *OrderKey   `json:",omitempty"`
	Control *Keyholders `json:",omitempty"`
}

func (c Change) operations() uint64 {
	return flag(c.Gives != nil) + flag(c.Ends != nil) + flag(c.Control != nil)
}

func appendKey(data []byte, key OrderKey) []byte {
	return appendNumber(appendNumber(data, key.Series, 3), key.Number, 7)
}

func (g *Grant) bytes() []byte {
	return appendNumber(appendNumber(append(appendNumber(g.Keyholders.bytes(), g.End, 4), g.Payee[:]...), g.Amount, 8), g.Period, 4)
}

func (c Change) encoded() (data []byte) {
	if c.Gives != nil {
		data = append(append(data, 3), c.Gives.bytes()...)
	}
	if c.Ends != nil {
		data = appendKey(append(data, 4), *c.Ends)
	}
	if c.Control != nil {
		data = append(append(data, 5), c.Control.bytes()...)
	}
	return data
}

// OwnKey is the controller of an account that has named no other.
func OwnKey(account Hash) Keyholders { return Keyholders{1, []Keyholder{{ed25519Scheme, account}}} }

// UnderGrant says whether the payer's controller need not have signed.
func (e *Envelope) UnderGrant() bool { return e.Right.Grant != OrderKey{} }

// Sponsored says whether another account pays the fee. The audit's sponsors sign with their own keys.
func (e *Envelope) Sponsored() bool { return e.Sponsor != Hash{} }

func (e *Envelope) keyholders() Keyholders {
	if e.Right.Keyholders.Keys == nil {
		return OwnKey(e.Payer)
	}
	return e.Right.Keyholders
}

// parties is the end of the envelope's bytes.
func (e *Envelope) parties() []byte {
	data := append(e.Payer[:len(e.Payer):len(e.Payer)], byte(flag(e.Right.Keyholders.Keys != nil)+2*flag(e.UnderGrant())))
	if e.Right.Keyholders.Keys != nil {
		data = append(data, e.Right.Keyholders.bytes()...)
	}
	if e.UnderGrant() {
		data = appendKey(data, e.Right.Grant)
	}
	if e.Space != (Hash{}) {
		data = append(data, e.Space[:]...)
	}
	if e.Sponsored() {
		data = append(append(data, e.Sponsor[:]...), 0)
	}
	return data
}

// SignAs returns the transaction of an order of one step, which any keys may sign.
func SignAs(e Envelope, rows []Transfer, change Change, signers ...Signer) *Transaction {
	t := &Transaction{Envelope: e, Transfers: rows, Change: change}
	t.Steps, t.Root = 1, t.leaf()
	for _, row := range rows {
		t.Total += row.Amount
	}
	for _, s := range signers {
		t.Consents = append(t.Consents, s.Approve(t.Hash()))
	}
	return t
}

func (t *Transaction) consents() []Consent {
	if t.Consents == nil {
		return []Consent{{By: OwnKey(t.Payer).Keys[0], Signature: t.Signature}}
	}
	return t.Consents
}

func (t *Transaction) signatures() (data []byte, enough bool) {
	data, enough = t.keyholders().signed(t.consents())
	if t.Sponsored() {
		more, sponsored := OwnKey(t.Sponsor).signed(t.consents())
		return append(data, more...), enough && sponsored
	}
	return data, enough
}

// A granted is a grant's record.
type granted struct {
	Grant
	spent, latest uint64
}

func readGranted(value []byte) (g granted) {
	take := func(width int) (n uint64) {
		n, value = binary.BigEndian.Uint64(append(make([]byte, 8-width), value[:width]...)), value[width:]
		return n
	}
	g.Keyholders.Need = take(1)
	for range take(1) {
		g.Keyholders.Keys, value = append(g.Keyholders.Keys, Keyholder{value[0], Hash(value[1:])}), value[33:]
	}
	g.End = take(4)
	g.Payee, value = Hash(value), value[32:]
	g.Amount, g.Period, g.spent, g.latest = take(8), take(4), take(8), take(4)
	return g
}

func (g granted) record() []byte {
	return appendNumber(appendNumber(g.bytes(), g.spent, 8), g.latest, 4)
}

func (g granted) held() uint64 { return (g.Amount - g.spent) * flag(g.Period == 0) }

func (l *Ledger) grant(key OrderKey) (_ granted, exists bool) {
	if value := l.Records[l.RecordOf(KindGrant, key)]; value != nil {
		return readGranted(value), true
	}
	return granted{}, false
}

func (l *Ledger) authorize(t *Transaction) error {
	if _, exists := l.Accounts[t.Sponsor]; t.Sponsored() && (!exists || l.Cutover(t.Sponsor) == Never || !l.Controls(t.Sponsor, OwnKey(t.Sponsor))) {
		return fmt.Errorf("%w: its sponsor can't be one", ErrNoRight)
	}
	switch g, exists := l.grant(t.Right.Grant); {
	case !t.UnderGrant() && !l.Controls(t.Payer, t.keyholders()):
		return fmt.Errorf("%w: they are not the controller", ErrNoRight)
	case !t.UnderGrant():
	case !exists || !bytes.Equal(g.Keyholders.bytes(), t.keyholders().bytes()) || t.Expiry > g.End:
		return fmt.Errorf("%w: they have no such grant, or it outlasts that", ErrNoRight)
	case t.Space != g.Payee || t.Gives != nil || t.Control != nil || t.Migration != nil || t.Ends != nil && *t.Ends != t.Right.Grant,
		g.Payee != Hash{} && slices.ContainsFunc(t.Transfers, func(row Transfer) bool { return row.To != g.Payee }):
		return fmt.Errorf("%w: their grant does not allow it", ErrNoRight)
	}
	return nil
}

// Controls says whether some keyholders are the account's controller.
func (l *Ledger) Controls(account Hash, k Keyholders) bool {
	controller := OwnKey(account).bytes()
	if settings := l.Records[l.RecordOf(KindSettings, OrderKey{Payer: account})]; settings != nil && settings[4] > 0 {
		controller = settings[4:]
	}
	return bytes.Equal(controller, k.bytes())
}

// regrant returns the records of rights that a transaction changes, and what those grants hold before and after. It takes the payer's cost.
func (l *Ledger) regrant(t *Transaction, cost uint64) (edits Records, holds [2]uint64, _ error) {
	edits = Records{}
	if g, _ := l.grant(t.Right.Grant); t.UnderGrant() {
		if holds[0] = g.held(); g.Period > 0 && t.Since/g.Period > g.latest {
			g.spent, g.latest = 0, t.Since/g.Period
		}
		if g.spent += cost; g.spent > g.Amount {
			return nil, holds, ErrLimit
		}
		edits[l.RecordOf(KindGrant, t.Right.Grant)], holds[1] = g.record(), g.held()*flag(t.Ends == nil)
	}
	if t.Ends != nil {
		switch g, exists := l.grant(*t.Ends); {
		case !exists:
			return nil, holds, errors.New("it ends a grant that does not exist")
		case !t.UnderGrant() && g.Period == 0 && t.Since <= g.End:
			return nil, holds, ErrHold
		default:
			edits[l.RecordOf(KindGrant, *t.Ends)], holds[0] = nil, g.held()
		}
	}
	if t.Gives != nil {
		g := granted{Grant: *t.Gives}
		edits[l.RecordOf(KindGrant, t.Key())], holds[1] = g.record(), g.held()
	}
	if t.Control != nil {
		edits[l.RecordOf(KindSettings, OrderKey{Payer: t.Payer})] = append(appendNumber(nil, t.Cutover, 4), t.Control.bytes()...)
	}
	return edits, holds, nil
}
