// Package must owns the ways to stop at an error that only a bug, or a broken test, can cause.
package must

import "errors"

// Get returns value, and panics at an error.
func Get[T any](value T, err error) T {
	Do(err)
	return value
}

// Do panics at an error.
func Do(err error) {
	if err != nil {
		panic(err)
	}
}

// A Test is a testing.TB or a rapid.T.
type Test interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Pass ends a test at any error.
func Pass(t Test, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatalf("%v", err)
	}
}
