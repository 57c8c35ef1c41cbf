package tx

import "fmt"

// A Migrate ends an account's plain payments, and lets its lasting orders enter.
type Migrate struct {
	// Count is all that the account had sent at Second. It enters only if the account has sent nothing since.
	Count uint64
	// Second becomes the account's cutover.
	Second uint64
}

func (m *Migrate) check(e *Envelope) error {
	if m != nil && (m.Second == 0 || m.Second > e.Since || m.Second == Never) {
		return fmt.Errorf("it migrates as of second %d; want 1 to its since, %d", m.Second, e.Since)
	}
	return nil
}

func (m *Migrate) append(buf []byte) []byte { return appendU32(appendU64(buf, m.Count), m.Second) }

func (r *reader) migrate() *Migrate { return &Migrate{r.u64(), r.u32()} }
