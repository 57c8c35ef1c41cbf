package chain

// An Account is a wallet's balance and its next nonce. Once its key has converted to orders,
// the nonce only counts its payments, under the flags below.
type Account struct {
	Balance uint64 `json:"balance,string"`
	Nonce   uint64 `json:"nonce"`
}

const (
	// ConvertedFlag puts an account's nonce above that of every payment. Otherwise a verifier
	// that knows no orders would accept the account as proof that a paid order had expired.
	ConvertedFlag = 1 << 52
	// UsedNoncesFlag is set too if the key made nonce payments first.
	UsedNoncesFlag = 1 << 51
	// NoPlainFlag bars plain payments, which heed no lasting record and no controller.
	NoPlainFlag = 1 << 50
	// NoPastFlag says that all of the account's count is from transactions, so that it has nothing to migrate.
	NoPastFlag = 1 << 49
)

// Converted reports whether the key pays by orders, and so by nonce no more.
func (a Account) Converted() bool { return a.Nonce&ConvertedFlag != 0 }

// Sent counts the account's plain payments that have entered a batch, failed ones too, and its transactions' transfers and records in the table.
func (a Account) Sent() uint64 { return a.Nonce % NoPastFlag }

// NoPlain reports that only transactions may spend from the account.
func (a Account) NoPlain() bool { return a.Nonce&NoPlainFlag != 0 }

// UsedNonces reports whether any of those was a nonce payment.
func (a Account) UsedNonces() bool {
	return a.Nonce&UsedNoncesFlag != 0 || !a.Converted() && a.Nonce > 0
}

// TakesOrders is false for a key that needs a Conversion first.
func (a Account) TakesOrders() bool { return a.Converted() || a.Nonce == 0 }
