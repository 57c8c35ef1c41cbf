package ledger

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// checkCutover lets a lasting order enter only where no plain payment can have paid it unseen, or can pay it later.
func (j *judgement) checkCutover() tx.Refusal {
	account := j.payer.account
	if !account.TakesOrders() {
		return tx.RefusedUnconverted
	}
	j.flags = chain.ConvertedFlag
	if !j.envelope.Lasting() {
		if account.Sent() == 0 && !account.NoPlain() {
			j.flags |= chain.NoPastFlag
		}
		return ""
	}
	switch cutover := j.payer.settings.Cutover(account); {
	case cutover == tx.Never && !j.step.Migrates():
		return tx.RefusedMigrate
	case cutover != tx.Never && j.step.Migrate != nil: // an import may come later, from a book that the migration lacked
		return tx.RefusedNoPast
	case cutover != j.envelope.Cutover:
		return tx.RefusedCutover
	case cutover != tx.Never:
		j.flags |= chain.NoPlainFlag
	}
	return ""
}

func (j *judgement) planMigration() tx.Refusal {
	for _, old := range j.step.Imports {
		if old.Key != j.t.Key() && j.read(&j.payer, tx.KindOrder, old.Key) == nil {
			j.write(&j.payer, tx.KindOrder, old.Key, tx.Order{State: tx.Old, Terms: old.Terms}.Append(nil))
			j.openings++
		}
	}
	if m := j.step.Migrate; m != nil {
		if m.Count != j.payer.account.Sent() {
			return tx.RefusedCount
		}
		j.flags |= chain.NoPlainFlag
		j.write(&j.payer, tx.KindSettings, chain.OrderKey{}, tx.Settings{Migrated: m.Second}.Append(nil))
	}
	return ""
}
