package tx

import "errors"

// CancelStep is the step in a cancel's Slot. It is no step of any order, since a cancel may follow some of them.
const CancelStep = MaxSteps

// IsCancel reports that the transaction ends its order, so that no more of that can pay.
func (t *Signed) IsCancel() bool { return t.step.Cancel }

func (s *Step) checkCancel() error {
	if s.Cancel && s.Len() > 1 {
		return errors.New("a cancel stands alone")
	}
	return nil
}
