package client

import (
	"encoding/hex"
	"fmt"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/wording"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// An Access says for which account keys sign, and by what right. The ledger decides whether they have it.
type Access struct {
	Account chain.Key
	// Grant is the name of the one that they sign under. Without it they sign as the account's controller.
	Grant string
	// Payee must be the grant's, if that names one. Its orders' IDs are then apart from the account's own.
	Payee chain.Key
}

func (a Access) authority() tx.Authority {
	if a.Grant == "" {
		return tx.Authority{Account: a.Account}
	}
	return tx.Authority{Account: a.Account, Grant: GrantKey(a.Account, a.Grant)}
}

const keyPrefix, passkeyPrefix = wording.KeyPrefix, wording.PasskeyPrefix

// GrantKey returns the key by which the ledger knows an account's grant. It also takes a name from GrantName.
func GrantKey(account chain.Key, name string) chain.OrderKey {
	name = PlainID(name)
	if key, isKey := KeyIn(name); isKey {
		return key
	}
	return (&tx.Envelope{Payer: tx.Authority{Account: account}, Space: tx.ControllersSpace, ID: tx.HashID(name)}).Key()
}

// KeyIn reads a name from GrantName.
func KeyIn(name string) (key chain.OrderKey, isKey bool) {
	_, err := fmt.Sscanf(name, keyPrefix+"%d-%d", &key.Series, &key.Number)
	return key, err == nil && GrantName(key) == name && key != chain.OrderKey{}
}

// GrantName returns a name for a grant or an open order of which only the key is known, since the ledger keeps no names.
func GrantName(key chain.OrderKey) string { return wording.GrantName(key) }

// FormatKeyholder writes an Ed25519 key as its address, and a passkey as "passkey:" and its compressed point.
func FormatKeyholder(k tx.Keyholder) string { return wording.Keyholder(k) }

// ParseKeyholder reads that. An address must have its checksum.
func ParseKeyholder(text string) (k tx.Keyholder, err error) {
	point, isPasskey := strings.CutPrefix(strings.TrimSpace(text), passkeyPrefix)
	if !isPasskey {
		key, err := keys.ParseAddress(text)
		return tx.Keyholder{Scheme: tx.Ed25519, Key: key}, err
	}
	bytes, err := hex.DecodeString(point)
	if err != nil || len(bytes) != 1+len(k.Key) {
		return k, fmt.Errorf("%.90q is no passkey; want %s and 66 hex digits", text, passkeyPrefix)
	}
	k = tx.Keyholder{Scheme: tx.Scheme(bytes[0]), Key: chain.Key(bytes[1:])}
	if _, err := k.Passkey(); err != nil {
		return k, fmt.Errorf("%q is mistyped: %w", text, err)
	}
	return k, nil
}
