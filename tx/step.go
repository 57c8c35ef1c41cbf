package tx

import (
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxOperations is the most that one step may have.
	MaxOperations = 1000

	stepTag = "kestrel/step/v1"
)

// A Step is operations that happen wholly or not at all.
type Step struct {
	Transfers []Transfer
	Cancel    bool
	Grant     *Grant
	Ends      []End
	Control   *Control
	Imports   []Import
	Migrate   *Migrate
}

// An opcode begins each operation. A step has them in rising order.
type opcode uint8

const (
	opTransfer opcode = iota + 1
	opCancel
	opGrant
	opEnd
	opControl
	opImport
	opMigrate
)

// Len counts the operations.
func (s *Step) Len() int {
	return len(s.Transfers) + len(s.Ends) + len(s.Imports) + count(s.Cancel) + count(s.Grant != nil) + count(s.Control != nil) + count(s.Migrate != nil)
}

func count(one bool) int { return int(flag(one, 1)) }

// Migrates reports that the step belongs to a migration. It then does nothing else.
func (s *Step) Migrates() bool { return len(s.Imports) > 0 || s.Migrate != nil }

// check refuses a step that no order may have, or not the envelope's.
func (s *Step) check(e *Envelope) error {
	n := s.Len()
	switch onlyPays := n == len(s.Transfers); {
	case n < 1 || n > MaxOperations:
		return fmt.Errorf("a step has %d operations; want 1 to %d", n, MaxOperations)
	case onlyPays:
		return s.checkTotal(e)
	case e.Steps > 1:
		return errors.New("an order of several steps has only transfers")
	case !e.Lasting() && !s.Cancel:
		return errors.New("a dated order only transfers or cancels")
	}
	return errors.Join(s.checkTotal(e), s.checkCancel(), s.Grant.check(), checkEnds(s.Ends), s.Control.check(), s.checkImports(), s.Migrate.check(e))
}

func (s *Step) append(buf []byte, number int) []byte {
	buf = appendU16(appendU16(buf, number), s.Len())
	for i := range s.Transfers {
		buf = s.Transfers[i].append(append(buf, byte(opTransfer)))
	}
	if s.Cancel {
		buf = append(buf, byte(opCancel))
	}
	if s.Grant != nil {
		buf = s.Grant.append(append(buf, byte(opGrant)))
	}
	for _, end := range s.Ends {
		buf = end.append(append(buf, byte(opEnd)))
	}
	if s.Control != nil {
		buf = s.Control.append(append(buf, byte(opControl)))
	}
	for _, old := range s.Imports {
		buf = old.append(append(buf, byte(opImport)))
	}
	if s.Migrate != nil {
		buf = s.Migrate.append(append(buf, byte(opMigrate)))
	}
	return buf
}

func (r *reader) step(s *Step) (number int) {
	number, n := r.u16(), r.u16()
	if n > MaxOperations {
		r.fail(fmt.Errorf("a step has %d operations; want 1 to %d", n, MaxOperations))
	}
	var last opcode
	for i := 0; i < n && r.err == nil; i++ {
		code := opcode(r.u8())
		if repeats := code == opTransfer || code == opEnd || code == opImport; code != 0 && (code < last || code == last && !repeats) {
			r.fail(fmt.Errorf("operation %d is out of order, or the second of a kind that comes once", i))
		}
		switch last = code; code {
		case opTransfer:
			if i == 0 {
				s.Transfers = slices.Grow(s.Transfers, min(n, len(r.rest)/transferSize))
			}
			s.Transfers = append(s.Transfers, r.transfer())
		case opCancel:
			s.Cancel = true
		case opGrant:
			s.Grant = r.grant()
		case opEnd:
			s.Ends = append(s.Ends, r.endOfGrant())
		case opControl:
			s.Control = r.control()
		case opImport:
			s.Imports = append(s.Imports, r.imported())
		case opMigrate:
			s.Migrate = r.migrate()
		default:
			r.fail(fmt.Errorf("operation %d is of the unknown kind %d", i, code))
		}
	}
	return number
}
