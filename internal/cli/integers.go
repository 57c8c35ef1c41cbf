package cli

import (
	"fmt"
	"math"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// decimalIntegers reads every integer flag as a number. The parser's own rule takes 0100 for octal.
func decimalIntegers() (options []kong.Option) {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeInteger)))
	}
	return options
}

func decodeInteger(ctx *kong.DecodeContext, target reflect.Value) error {
	var typed string
	if err := ctx.Scan.PopValueInto("number", &typed); err != nil {
		return err
	}
	digits, negative := strings.CutPrefix(typed, "-")
	var n number
	if err := n.UnmarshalText([]byte(digits)); err != nil {
		return err
	}
	signed := int64(n)
	if negative {
		signed = -signed
	}
	switch {
	case target.CanUint() && !negative && !target.OverflowUint(uint64(n)):
		target.SetUint(uint64(n))
	case target.CanInt() && n <= math.MaxInt64 && !target.OverflowInt(signed):
		target.SetInt(signed)
	default:
		return fmt.Errorf("%q is out of range", typed)
	}
	return nil
}
