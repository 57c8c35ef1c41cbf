package patience

const (
	// A retry is earned by callsPerRetry calls, and mostSaved can be saved up.
	callsPerRetry = 10
	mostSaved     = 10
)

// A Budget lets a caller go round a silent peer ten times in a row, and then in one call of ten.
// So a cluster that is merely slow meets no storm of retries. The zero value is full.
type Budget struct{ owed int }

// Earn notes a call.
func (b *Budget) Earn() { b.owed = max(b.owed-1, 0) }

// Spend reports whether a retry is allowed, and if so counts it.
func (b *Budget) Spend() (allowed bool) {
	if allowed = b.owed+callsPerRetry <= mostSaved*callsPerRetry; allowed {
		b.owed += callsPerRetry
	}
	return allowed
}
