//go:build !amd64 || purego

package ledger

import "unsafe"

func fetch(unsafe.Pointer, int) {}
