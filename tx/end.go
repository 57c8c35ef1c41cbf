package tx

import (
	"errors"

	"harbor.example/kestrel/chain"
)

// An End deletes a grant, and frees what is left of its hold.
type End struct{ Grant chain.OrderKey }

func checkEnds(ends []End) error {
	for i, end := range ends {
		if err := checkOrderKey("a grant that it ends", end.Grant); err != nil {
			return err
		}
		if i > 0 && ends[i-1].Grant.Compare(end.Grant) >= 0 {
			return errors.New("the grants that it ends are not distinct and in rising order")
		}
	}
	return nil
}

func (e End) append(buf []byte) []byte { return appendOrderKey(buf, e.Grant) }

func (r *reader) endOfGrant() End { return End{r.orderKey()} }
