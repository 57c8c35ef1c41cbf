package reset

// SetMaxBatch takes the ledger's rule in force, by which the fallback knows a full batch.
func (m *Machine) SetMaxBatch(payments int) {
	m.cfg.MaxBatch = min(payments, largestBatch)
	m.fallback.full = m.cfg.MaxBatch
}
