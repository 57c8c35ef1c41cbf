// Package numberflag reads integer flags as people type them, such as 0100 or 2,500.
// By their own rule, both the standard parser and kong take 0100 for octal.
package numberflag

import (
	"flag"
	"fmt"
	"math"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"

	"harbor.example/kestrel/internal/base/sheet"
)

// KongOptions apply to every integer flag of a kong parser.
func KongOptions() (options []kong.Option) {
	decode := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		var typed string
		if err := ctx.Scan.PopValueInto("number", &typed); err != nil {
			return err
		}
		return set(target, typed)
	})
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, decode))
	}
	return options
}

// Define adds a flag to a set of the standard parser.
func Define[T int | uint64](flags *flag.FlagSet, name string, value T, usage string) *T {
	flags.Func(name, fmt.Sprintf("%s (default %d)", usage, value), func(typed string) error {
		return set(reflect.ValueOf(&value).Elem(), typed)
	})
	return &value
}

func set(target reflect.Value, typed string) error {
	digits, negative := strings.CutPrefix(typed, "-")
	n, err := sheet.Whole(digits)
	if err != nil {
		return err
	}
	signed := int64(n)
	if negative {
		signed = -signed
	}
	switch {
	case target.CanUint() && !negative && !target.OverflowUint(n):
		target.SetUint(n)
	case target.CanInt() && n <= math.MaxInt64 && !target.OverflowInt(signed):
		target.SetInt(signed)
	default:
		return fmt.Errorf("%q is out of range", typed)
	}
	return nil
}
