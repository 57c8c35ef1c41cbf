package numberflag

import (
	"flag"
	"io"
	"testing"
)

func TestStandardFlagsAreDecimal(t *testing.T) {
	flags := flag.NewFlagSet("test", flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	seed, count, unset := Define[uint64](flags, "seed", 1, ""), Define(flags, "count", 1, ""), Define(flags, "unset", 7, "")
	if err := flags.Parse([]string{"-seed", "010", "-count", "2,500"}); err != nil || *seed != 10 || *count != 2500 || *unset != 7 {
		t.Errorf("read %d, %d and %d, with the error %v", *seed, *count, *unset, err)
	}
	for _, typed := range []string{"-1", "0x10", "1.5", ""} {
		if flags.Parse([]string{"-seed", typed}) == nil {
			t.Errorf("%q was read as %d", typed, *seed)
		}
	}
}
