package home

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
)

// maxProblems keeps the report on a badly wrong file readable.
const maxProblems = 10

type problem struct{ key, message string }

// A checker gathers a document's bad values, and trims stray spaces from its addresses.
type checker struct{ problems []problem }

func (c *checker) that(ok bool, key, format string, args ...any) {
	if !ok && len(c.problems) < maxProblems {
		c.problems = append(c.problems, problem{key, fmt.Sprintf(format, args...)})
	}
}

func (c *checker) version(got int) {
	c.that(got != 0, "version", "is missing; the file should begin with version = %d", formatVersion)
	c.that(got == 0 || got == formatVersion, "version", "is %d, but this program reads version %d", got, formatVersion)
}

func (c *checker) key(key string, value chain.Key) {
	c.that(value != chain.Key{}, key, "is missing; want 64 hex digits")
	c.that(value == chain.Key{} || !value.Forgeable(), key, "is a key that anyone can sign for")
}

// listen checks an address to bind, where the host may be empty and the port 0.
func (c *checker) listen(key string, address *string) (host string, port uint64, ok bool) {
	*address = strings.TrimSpace(*address)
	host, digits, err := net.SplitHostPort(*address)
	if err == nil {
		port, err = strconv.ParseUint(digits, 10, 16)
	}
	ok = err == nil && !strings.ContainsAny(host, " \t/")
	c.that(ok, key, "%q is not host:port", *address)
	return host, port, ok
}

func (c *checker) dial(key string, address *string) {
	if host, port, ok := c.listen(key, address); ok {
		c.that(host != "" && !net.ParseIP(host).IsUnspecified() && port != 0, key,
			"%q needs a host and a port that others can dial", *address)
	}
}

// peer checks one row of a table of nodes.
func (c *checker) peer(row string, key chain.Key, address *string, seen map[chain.Key]bool) {
	c.key(row+".key", key)
	c.that(!seen[key], row+".key", "%s is listed twice", key)
	seen[key] = true
	c.dial(row+".address", address)
}

// word reads one of a fixed few words, however it was typed.
func word(typed string) string { return strings.ToLower(strings.TrimSpace(typed)) }

func between[T cmp.Ordered](c *checker, key string, value, low, high T) {
	c.that(low <= value && value <= high, key, "is %v; want %v to %v", value, low, high)
}

// A Duration is written like "1.5s".
type Duration struct{ time.Duration }

// MarshalText writes Go's form of a duration.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads Go's form of a duration, and ignores spaces.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(strings.ReplaceAll(string(text), " ", "")); err != nil {
		return fmt.Errorf(`%q is not a duration such as "500ms" or "10m"`, text)
	}
	return nil
}

// A Size is a number of bytes, written like "2GiB".
type Size int64

var sizeUnits = []struct {
	name  string
	bytes int64
}{{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}, {"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"KB", 1e3}, {"B", 1}, {"", 1}}

func (s Size) String() string {
	for _, unit := range sizeUnits {
		if s != 0 && int64(s)%unit.bytes == 0 {
			return strconv.FormatInt(int64(s)/unit.bytes, 10) + unit.name
		}
	}
	return "0B"
}

// MarshalText writes the largest unit that divides the size.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText reads a number and a binary or decimal unit, in either case.
func (s *Size) UnmarshalText(text []byte) error {
	for _, unit := range sizeUnits {
		digits, ok := strings.CutSuffix(word(string(text)), strings.ToLower(unit.name))
		n, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
		if n *= float64(unit.bytes); ok && err == nil && n >= 0 && n < math.MaxInt64 {
			*s = Size(n)
			return nil
		}
	}
	return fmt.Errorf(`%q is not a size such as "512MiB" or "2GiB"`, text)
}
