package chain

import (
	"crypto/sha256"
	"fmt"
	"net"
	"strconv"
	"strings"
)

// MaxAddressBytes bounds a peer address: the longest DNS name, a colon and a port.
const MaxAddressBytes = 253 + 1 + 5

// A Registration sets one key's stake and peer address. Stake 0 leaves.
type Registration struct {
	Key   Key   `json:"key"`
	Stake Stake `json:"stake"`
	// Address is host:port, or empty for a validator that only dials out.
	Address string `json:"address"`
	// Nonce counts the key's earlier registrations, so none can be replayed.
	Nonce     uint64    `json:"nonce"`
	Signature Signature `json:"signature"`
}

// Digest is what the key signs.
func (r *Registration) Digest(chainID Hash) Hash {
	return Digest("kestrel/registration/v1", []Hash{chainID, Hash(r.Key), sha256.Sum256([]byte(r.Address))},
		uint64(r.Stake), r.Nonce)
}

// Sign fills in Key and Signature.
func (r *Registration) Sign(chainID Hash, owner Signer) {
	r.Key = owner.Public()
	r.Signature = owner.Sign(r.Digest(chainID))
}

// Claim returns the signature check for the registration.
func (r *Registration) Claim(chainID Hash) Claim {
	return Claim{Key: r.Key, Digest: r.Digest(chainID), Signature: r.Signature}
}

// Imposed reports, of a registration in the anchor's log, that the anchor made it and no key signed it.
// It has no stake. It removes its key for good, or changes nothing if that is zero, as in older logs.
func (r *Registration) Imposed() bool { return r.Signature == Signature{} }

// Validator returns the validator that the registration asks for.
func (r *Registration) Validator() Validator {
	return Validator{Key: r.Key, Stake: r.Stake, Address: r.Address}
}

// Check tests all that needs neither the signature nor the anchor's log.
func (r *Registration) Check() error {
	switch {
	case r.Key.Forgeable():
		return fmt.Errorf("key %s is missing or of small order, so anyone could sign for it", r.Key)
	case r.Key == Keyless:
		return fmt.Errorf("key %s stands for suspended validators, and nobody can sign for it", r.Key)
	case r.Stake > MaxStake:
		return fmt.Errorf("stake %d is over the limit of %d", r.Stake, MaxStake)
	}
	return CheckAddress(r.Address)
}

// CheckAddress tests where a node says that it can be dialled. A hidden one says nothing.
func CheckAddress(address string) error {
	switch {
	case len(address) > MaxAddressBytes:
		return fmt.Errorf("address has %d bytes, over the limit of %d", len(address), MaxAddressBytes)
	case address != "" && !isHostPort(address):
		return fmt.Errorf("address %q is not host:port", address)
	}
	return nil
}

func isHostPort(address string) bool {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" || strings.ContainsFunc(host, func(c rune) bool { return c <= ' ' || c > '~' }) {
		return false
	}
	number, err := strconv.ParseUint(port, 10, 16)
	return err == nil && number > 0
}
