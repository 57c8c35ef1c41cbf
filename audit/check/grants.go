package check

import (
	"slices"

	"harbor.example/audit/spec"
)

// kindOfRight names a transaction that uses or changes a right, if it does.
func kindOfRight(t *spec.Transaction) string {
	switch {
	case t.Control != nil:
		return "new controllers"
	case t.Gives != nil:
		return "grants"
	case t.Ends != nil && t.UnderGrant():
		return "captures"
	case t.Ends != nil:
		return "revocations"
	case t.UnderGrant():
		return "payments under a grant"
	}
	return ""
}

// making returns a transaction that makes a grant, or nil.
func (a *audit) making(key spec.OrderKey) *spec.Transaction {
	if at := slices.IndexFunc(a.Transactions, func(t *spec.Transaction) bool { return t.Gives != nil && t.Key() == key }); at >= 0 {
		return a.Transactions[at]
	}
	return nil
}

// grabs says whether a controller ends a hold before its time.
func (a *audit) grabs(t *spec.Transaction) bool {
	if t.Ends == nil || t.UnderGrant() {
		return false
	}
	made := a.making(*t.Ends)
	return made != nil && made.Gives.Period == 0 && t.Since <= made.Gives.End
}

func (a *audit) changesHands(payer spec.Hash) bool {
	return slices.ContainsFunc(a.Transactions, func(t *spec.Transaction) bool { return t.Payer == payer && t.Control != nil })
}

// mayLackRight says whether a transaction may rightly never enter: it is a grab, or a payment by keys that can be revoked.
func (a *audit) mayLackRight(t *spec.Transaction) bool {
	return a.grabs(t) || t.Change == spec.Change{} && (t.UnderGrant() || a.changesHands(t.Payer))
}

// mayRefuseRight allows for a node that lags behind the making of a right, or has seen its end.
func (a *audit) mayRefuseRight(t *spec.Transaction, refusal string) bool {
	switch refusal {
	case "no_grant":
		return t.UnderGrant()
	case "nothing_to_end":
		return t.Ends != nil
	case "signers":
		return !t.UnderGrant() && a.changesHands(t.Payer)
	case "hold":
		return a.grabs(t)
	case "limit": // a sponsored capture is never for more than its hold
		return t.UnderGrant() && !t.Sponsored()
	}
	return false
}
