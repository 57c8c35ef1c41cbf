package tx

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// Version is the first byte of a transaction.
	Version = 1
	// MaxSteps is the most that one order may have.
	MaxSteps = 256
	// MaxLife is the most seconds from a transaction's since to its expiry.
	MaxLife = uint64(chain.OrderLife / time.Second)
	// StampLife is how many seconds a record in the table takes an ID. A quiet table forgets nothing, and next month's rent must pay.
	StampLife = 24 * 60 * 60
	// Never is the last second that a field can hold. It is the cutover of an account that must migrate first.
	Never = math.MaxUint32

	envelopeTag = "kestrel/transaction/v1"
)

// An Envelope is what keyholders sign: an order, its terms, and when its steps may enter. All times are Unix seconds.
type Envelope struct {
	Chain chain.Hash
	Payer Authority
	// Sponsor pays the fees, if it is not nil.
	Sponsor *Authority

	// Space keeps a payee's IDs apart from the payer's own. It must be the grant's payee, under a grant.
	Space chain.Key
	// ID is from HashID.
	ID chain.Hash
	// Date is 0 for a lasting order.
	Date uint64
	// Made says that the ID holds its date, so that it can never come with another.
	Made bool

	// Root, Steps and Total are filled in by NewDraft.
	Root  chain.Hash
	Steps int
	Total uint64
	// Placed is a lasting order's own date, if it has one. It is only a part of the terms.
	Placed uint64
	// Asset must be 0.
	Asset uint32

	Since, Expiry uint64
	// Cutover is the account's, as its signer saw it. It is 0 in a dated order.
	Cutover uint64
	// MaxFee is the most that each step may cost, with all its opening fees.
	MaxFee uint64
}

// HashID returns what an envelope holds of an order's ID.
func HashID(id string) chain.Hash { return sha256.Sum256([]byte(id)) }

// Lasting reports that the ledger keeps the order's record for ever, and not in its table.
func (e *Envelope) Lasting() bool { return e.Date == 0 }

// SplitsPull reports that a grant's payee has cut an order into steps. The first would move the payer's money
// into a hold that outlives the grant, so from protocol 9 on no fresh batch has one.
func (e *Envelope) SplitsPull() bool {
	return e.Steps > 1 && e.Payer.HasGrant() && e.Space != chain.Key{}
}

// Key returns the order's. A plain order with the same payer, ID and date has the same.
func (e *Envelope) Key() chain.OrderKey { return e.keyOn(e.Date) }

// UndatedKey returns the key under which the order's ID is taken.
func (e *Envelope) UndatedKey() chain.OrderKey { return e.keyOn(0) }

func (e *Envelope) keyOn(date uint64) chain.OrderKey {
	return chain.SingleOrderKey(e.keyPayer(), e.ID, date)
}

// keyPayer is what stands for the payer in the order's keys.
func (e *Envelope) keyPayer() chain.Key {
	if e.Space == (chain.Key{}) {
		return e.Payer.Account
	}
	return chain.Key(chain.Digest("kestrel/space/v1", []chain.Hash{chain.Hash(e.Payer.Account), chain.Hash(e.Space)}))
}

// Terms is a short hash of all that an order does. The zero value stands for terms that are not known.
type Terms [16]byte

// Terms returns the order's.
func (e *Envelope) Terms() Terms {
	sum := chain.Digest("kestrel/terms/v1", []chain.Hash{e.Root}, uint64(e.Steps), e.Total, e.Placed, uint64(e.Asset))
	return Terms(sum[:])
}

func (e *Envelope) check() error {
	switch {
	case max(e.Date, e.Placed, e.Expiry, e.Cutover) > Never:
		return fmt.Errorf("a time is after %d; want Unix seconds", uint64(Never))
	case e.Expiry < e.Since || e.Expiry-e.Since > MaxLife:
		return fmt.Errorf("its since is %d and its expiry %d; want an expiry 0 to %d seconds later", e.Since, e.Expiry, MaxLife)
	case e.Date > e.Expiry:
		return fmt.Errorf("it expires at %d, before its date %d", e.Expiry, e.Date)
	case e.Steps < 1 || e.Steps > MaxSteps:
		return fmt.Errorf("its order has %d steps; want 1 to %d", e.Steps, MaxSteps)
	case e.Asset != 0:
		return fmt.Errorf("its asset is %d, and the chain has only asset 0", e.Asset)
	case e.Lasting() && e.Made:
		return errors.New("a made ID needs its date")
	case !e.Lasting() && (e.Steps > 1 || e.Placed != 0 || e.Cutover != 0):
		return errors.New("a dated order has one step, no placed and no cutover")
	case e.Sponsor == nil:
		return e.Payer.check()
	case e.Sponsor.Account == e.Payer.Account:
		return errors.New("its sponsor is its payer")
	}
	if err := e.Sponsor.check(); err != nil {
		return fmt.Errorf("its sponsor: %w", err)
	}
	return e.Payer.check()
}

const (
	withMadeID = 1 << iota
	withSpace
	withSponsor
)

func (e *Envelope) append(buf []byte) []byte {
	hasSpace := e.Space != chain.Key{}
	buf = append(buf, Version, flag(e.Made, withMadeID)|flag(hasSpace, withSpace)|flag(e.Sponsor != nil, withSponsor))
	buf = appendU32(append(append(buf, e.Chain[:]...), e.ID[:]...), e.Date)
	buf = appendU32(appendU32(appendU64(appendU16(append(buf, e.Root[:]...), e.Steps), e.Total), e.Placed), uint64(e.Asset))
	buf = appendU64(appendU32(appendU32(appendU32(buf, e.Since), e.Expiry), e.Cutover), e.MaxFee)
	buf = e.Payer.append(buf)
	if hasSpace {
		buf = append(buf, e.Space[:]...)
	}
	if e.Sponsor != nil {
		buf = e.Sponsor.append(buf)
	}
	return buf
}

func (r *reader) envelope(e *Envelope) {
	if version := r.u8(); version != Version {
		r.fail(fmt.Errorf("its version is %d, and this release knows only %d", version, Version))
	}
	flags := r.flags(withMadeID | withSpace | withSponsor)
	e.Made, e.Chain, e.ID, e.Date = flags&withMadeID != 0, r.hash(), r.hash(), r.u32()
	e.Root, e.Steps, e.Total, e.Placed, e.Asset = r.hash(), r.u16(), r.u64(), r.u32(), uint32(r.u32())
	e.Since, e.Expiry, e.Cutover, e.MaxFee = r.u32(), r.u32(), r.u32(), r.u64()
	r.authority(&e.Payer)
	if flags&withSpace != 0 {
		if e.Space = r.key(); e.Space == (chain.Key{}) {
			r.fail(errSpelled)
		}
	}
	if flags&withSponsor != 0 {
		e.Sponsor = new(Authority)
		r.authority(e.Sponsor)
	}
}

// authorities returns the payer's, and then the sponsor's if there is one.
func (e *Envelope) authorities() []*Authority {
	if e.Sponsor == nil {
		return []*Authority{&e.Payer}
	}
	return []*Authority{&e.Payer, e.Sponsor}
}

// tagged hashes a tag and some bytes.
func tagged(tag string, data []byte) chain.Hash {
	return sha256.Sum256(append(append(make([]byte, 0, 512), tag...), data...))
}
