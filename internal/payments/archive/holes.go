package archive

import (
	"fmt"
	"slices"

	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/history"
)

// maxHoles keeps the contents small. Past it, the last hole grows.
const maxHoles = 256

var errUnindexed = fmt.Errorf("the archive's index lacks rows that are %w", reclog.ErrDamaged)

// A hole is a stretch of places whose rows the index lacks. An empty one stands for a block's row.
type hole struct {
	From  uint64 `json:"from"`
	Until uint64 `json:"until"`
}

// holes are in order. They keep what could not be read from being told as what never was.
type holes []hole

func (h holes) with(from, until uint64) holes {
	if last := len(h) - 1; last >= 0 && (h[last].Until >= from || len(h) == maxHoles) {
		h[last].Until = max(h[last].Until, until)
		return h
	}
	return append(h, hole{from, until})
}

func (h holes) overlap(from, until uint64) bool {
	return slices.ContainsFunc(h, func(o hole) bool { return max(o.From, from) < min(o.Until, until) })
}

// notFound is the error of a search that found nothing.
func (h holes) notFound() error {
	if len(h) > 0 {
		return errUnindexed
	}
	return history.ErrUnknown
}
