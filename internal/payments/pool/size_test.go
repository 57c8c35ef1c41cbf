package pool

import (
	"testing"
	"unsafe"
)

// A full pool has two million of each, and the allocator rounds each up to a size like these.
func TestAWaitingPaymentStaysSmall(t *testing.T) {
	if e, order, nonce := unsafe.Sizeof(entry{}), unsafe.Sizeof(payer{}), unsafe.Sizeof(sequence{}); e > 320 || order > 256 || nonce > 288 {
		t.Errorf("an entry takes %d bytes, a payer %d and a sequence %d", e, order, nonce)
	}
}
