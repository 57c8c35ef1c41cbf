package pool

import "harbor.example/kestrel/chain"

// A thief with a grant signs in its victim's name, and so shares that payer's room and queue. One revocation
// of each payer therefore has room however many of its orders wait, and goes before them.

func revokes(payment *chain.Payment) bool { return payment.Attached != nil && payment.Attached.Revokes }

func isRevocation(e *entry) bool { return e.sender.payer.revocation == e }

func (of *payer) takesAsRevocation(payment *chain.Payment) bool {
	return revokes(payment) && of.revocation == nil
}
