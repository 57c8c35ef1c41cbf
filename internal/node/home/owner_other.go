//go:build !unix

package home

// ActAsOwner does nothing where there is no root.
func ActAsOwner(string) error { return nil }
