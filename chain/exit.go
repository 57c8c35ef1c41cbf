package chain

import (
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"
)

// An address that nobody has the key of is a mark, a part of a hash, and a checksum of those two.
const (
	exitMark, sourceMark = 0xee, 0xdd
	markEnd, nameEnd     = 4, 28
)

func keyless(mark byte, name []byte) (address Key) {
	copy(address[:], slices.Repeat([]byte{mark}, markEnd))
	copy(address[markEnd:nameEnd], name)
	sum := sha256.Sum256(address[:nameEnd])
	copy(address[nameEnd:], sum[:])
	return address
}

func (k *Key) isKeyless(mark byte) bool {
	return k[0] == mark && k[1] == mark && *k == keyless(mark, k[markEnd:])
}

// ExitOf returns the account that a withdrawal to an address pays. Only a claim for that address takes money from it.
func ExitOf(to Key) Key {
	name := Digest("kestrel/exit/v1", []Hash{Hash(to)})
	return keyless(exitMark, name[:])
}

// IsExit reports whether a payment to the address is a withdrawal.
func (k Key) IsExit() bool { return k.isKeyless(exitMark) }

// SourceOf returns the address that the deposit with an ID is shown to come from.
func SourceOf(id string) Key {
	name := Digest("kestrel/deposit/v1", []Hash{sha256.Sum256([]byte(id))})
	return keyless(sourceMark, name[:])
}

// IsSource reports whether the address is such a one. Nobody can take money from it.
func (k Key) IsSource() bool { return k.isKeyless(sourceMark) }

// An ExitProof shows what had been withdrawn to an address after some batch, less the claims that the ledger had made by then.
type ExitProof struct {
	To      Key          `json:"to"`
	Batch   BatchHeader  `json:"batch"`
	Account AccountProof `json:"account"`
	// These give the annex. The supply may be Folded.
	Orders Hash   `json:"orders,omitzero"`
	Rules  Hash   `json:"rules,omitzero"`
	Supply Supply `json:"supply,omitzero"`
}

// Verify returns the exit's balance. The caller must know that the batch is anchored.
func (p *ExitProof) Verify() (uint64, error) {
	exit, err := p.Account.Verify(p.Batch.LedgerRoot, ExitOf(p.To))
	if err == nil && !p.Account.EndsIn(Annex{p.Orders, p.Rules, p.Supply.Root()}) {
		return 0, errors.New("the proof of the exit does not lead to the ledger root")
	}
	return exit.Balance, err
}

// EndsIn reports whether a verified proof's ledger has just that annex.
func (p *AccountProof) EndsIn(annex Annex) bool {
	var above []Hash
	if annex != (Annex{}) {
		above = append(above, annex.Hash())
	}
	height := bits.Len64((p.Total - 1) / LeafAccounts)
	return len(p.Path) >= height && slices.Equal(p.Path[height:], above)
}
