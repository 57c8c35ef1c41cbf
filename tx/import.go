package tx

import (
	"errors"

	"harbor.example/kestrel/chain"
)

// An Import takes the key of an order that plain payments have ended, so that no transaction pays it again.
// It replaces no record.
type Import struct {
	Key chain.OrderKey
	// Terms are zero unless the order paid.
	Terms Terms
}

func (s *Step) checkImports() error {
	if s.Migrates() && s.Len() > len(s.Imports)+count(s.Migrate != nil) {
		return errors.New("a step that imports or migrates does nothing else")
	}
	for i, old := range s.Imports {
		if err := checkOrderKey("an import", old.Key); err != nil {
			return err
		}
		if i > 0 && s.Imports[i-1].Key.Compare(old.Key) >= 0 {
			return errors.New("its imports are not distinct and in rising order")
		}
	}
	return nil
}

func (i Import) append(buf []byte) []byte { return append(appendOrderKey(buf, i.Key), i.Terms[:]...) }

func (r *reader) imported() Import { return Import{r.orderKey(), r.terms()} }

func (r *reader) terms() Terms { return Terms(r.take(len(Terms{}))) }
