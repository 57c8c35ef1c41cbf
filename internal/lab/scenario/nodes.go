package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"harbor.example/kestrel/chain"
)

// Nodes selects nodes by index, and is written like "0-3, 7" or "all".
type Nodes struct {
	all     bool
	indexes []int
}

// UnmarshalText reads "all", or indexes and ranges with commas between them.
func (n *Nodes) UnmarshalText(text []byte) error {
	if *n = (Nodes{all: strings.EqualFold(strings.TrimSpace(string(text)), "all")}); n.all {
		return nil
	}
	var chosen [chain.MaxSetSize]bool
	for part := range strings.SplitSeq(string(text), ",") {
		first, last, isRange := strings.Cut(part, "-")
		if !isRange {
			last = first
		}
		from, errFrom := strconv.Atoi(strings.TrimSpace(first))
		to, errTo := strconv.Atoi(strings.TrimSpace(last))
		if errFrom != nil || errTo != nil || from > to || to >= len(chosen) {
			return fmt.Errorf(`%q is not a choice of nodes such as "0-3, 7" or "all"`, text)
		}
		for i := from; i <= to; i++ {
			chosen[i] = true
		}
	}
	for i := range chosen {
		if chosen[i] {
			n.indexes = append(n.indexes, i)
		}
	}
	return nil
}

func (n Nodes) given() bool { return n.all || len(n.indexes) > 0 }

func (n Nodes) has(i int) bool { return n.all || slices.Contains(n.indexes, i) }

// among returns the chosen indexes in a cluster of the given size, in order.
func (n Nodes) among(size int) []int { return where(size, n.has) }

func (n Nodes) check(key string, size int) error {
	if len(n.indexes) > 0 && slices.Max(n.indexes) >= size {
		return fmt.Errorf("%s names node %d, but the nodes are 0 to %d", key, slices.Max(n.indexes), size-1)
	}
	return nil
}

func (n Nodes) String() string {
	if n.all {
		return "all"
	}
	var parts []string
	for rest := n.indexes; len(rest) > 0; {
		run := 1
		for run < len(rest) && rest[run] == rest[0]+run {
			run++
		}
		part := strconv.Itoa(rest[0])
		if run > 1 {
			part += "-" + strconv.Itoa(rest[run-1])
		}
		parts, rest = append(parts, part), rest[run:]
	}
	return strings.Join(parts, ",")
}

// where returns the indexes below size that match.
func where(size int, match func(int) bool) (indexes []int) {
	for i := range size {
		if match(i) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
