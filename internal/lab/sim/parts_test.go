package sim

import (
	"errors"
	"flag"
	"fmt"
	"testing"
)

// ownPart of so many is all that this process plays of a long test, so that shards.sh can spread that over several.
var ownPart, parts = 1, 1

func init() {
	flag.Func("part", "play only every Nth case of a long test, from the Ith on, given as `I/N`", func(text string) error {
		if _, err := fmt.Sscanf(text, "%d/%d", &ownPart, &parts); err != nil || ownPart < 1 || ownPart > parts {
			return errors.New("give I/N, with I from 1 to N")
		}
		return nil
	})
}

// inParts returns a t.Run that leaves out the cases of other parts.
func inParts(t *testing.T) func(name string, play func(*testing.T)) {
	cases := 0
	return func(name string, play func(*testing.T)) {
		if cases++; (cases-1)%parts == ownPart-1 {
			t.Run(name, play)
		}
	}
}
