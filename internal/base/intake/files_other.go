//go:build !unix

package intake

import "math"

func openFileLimit() uint64 { return math.MaxUint64 }
