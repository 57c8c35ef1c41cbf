package tx

// A Refusal is the stable code for why a ledger does not take a well-formed transaction. It is empty if the ledger does.
type Refusal string

// The first group is Closed, and the second Unauthorized.
const (
	RefusedTaken     Refusal = "taken"
	RefusedTooOld    Refusal = "too_old"
	RefusedConverted Refusal = "converted"
	RefusedTotal     Refusal = "total"

	RefusedSigners Refusal = "signers"
	RefusedNoGrant Refusal = "no_grant"
	RefusedScope   Refusal = "scope"
	RefusedEnd     Refusal = "grant_ends"

	RefusedTime        Refusal = "time"
	RefusedNoPayer     Refusal = "no_payer"
	RefusedNoSponsor   Refusal = "no_sponsor"
	RefusedUnconverted Refusal = "unconverted"
	RefusedCutover     Refusal = "cutover"
	RefusedMigrate     Refusal = "must_migrate"
	RefusedNoPast      Refusal = "no_past"
	RefusedCount       Refusal = "count"
	RefusedIDTaken     Refusal = "id_taken"
	RefusedMaxFee      Refusal = "max_fee"
	RefusedFunds       Refusal = "funds"
	RefusedSponsor     Refusal = "sponsor_funds"
	RefusedLimit       Refusal = "limit"
	RefusedEnded       Refusal = "nothing_to_end"
	RefusedHold        Refusal = "hold"
	RefusedCap         Refusal = "too_many_records"
	RefusedFull        Refusal = "ledger_full"
	RefusedRation      Refusal = "ration"
)

var explanations = map[Refusal]string{
	RefusedTaken:       "its order has this step already, has ended, or has other terms",
	RefusedTooOld:      "its since is before the oldest orders that the ledger remembers",
	RefusedConverted:   "its payer has converted to orders since it was signed",
	RefusedTotal:       "its step transfers more than is left of its order's total",
	RefusedSigners:     "its keyholders are not the account's controller, or not the grant's",
	RefusedNoGrant:     "the grant that it is signed under does not exist",
	RefusedScope:       "its grant does not allow that payee, space or operation",
	RefusedEnd:         "it expires after its grant's end",
	RefusedTime:        "it has expired, or its time has not come",
	RefusedNoPayer:     "its payer has no account",
	RefusedNoSponsor:   "its sponsor has no account, or has made plain payments and must migrate first",
	RefusedUnconverted: "its payer still pays by nonce, and must convert first",
	RefusedCutover:     "it does not name its payer's present cutover",
	RefusedMigrate:     "its payer has made plain payments, and must migrate before a lasting order",
	RefusedNoPast:      "its payer has nothing to migrate",
	RefusedCount:       "its payer's count is not the one that it migrates at",
	RefusedIDTaken:     "an order with another date, or with none, has taken its ID",
	RefusedMaxFee:      "its fee is more than its max_fee",
	RefusedFunds:       "its payer's balance does not cover it",
	RefusedSponsor:     "its sponsor's balance does not cover its fee",
	RefusedLimit:       "it costs more than is left of its grant's limit or hold",
	RefusedEnded:       "a grant that it ends does not exist",
	RefusedHold:        "it ends a grant that has a hold, and its since is not after that grant's end",
	RefusedCap:         "its payer has as many grants, or as many open payrolls, as an account may have, and must end some",
	RefusedFull:        "the ledger has no room for the accounts that it opens",
	RefusedRation:      "it is beyond its source's ration of new accounts and records",
}

func (r Refusal) Error() string {
	if words, known := explanations[r]; known {
		return words
	}
	return string(r)
}

// Closed reports that the transaction can enter no batch that descends from the state. It may have entered before.
func (r Refusal) Closed() bool {
	return r == RefusedTaken || r == RefusedTooOld || r == RefusedConverted || r == RefusedTotal
}

// Unauthorized reports that anyone could have signed the transaction, so it must cost the accounts that it names nothing.
// Only a Closed refusal comes before it.
func (r Refusal) Unauthorized() bool {
	return r == RefusedSigners || r == RefusedNoGrant || r == RefusedScope || r == RefusedEnd || r == RefusedNoPayer || r == RefusedNoSponsor
}
