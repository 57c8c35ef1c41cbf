package tomlfile

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// maxProblems keeps the report on a badly wrong file readable.
const maxProblems = 10

type problem struct{ key, message string }

// A Checker gathers a document's bad values, and trims stray spaces from its addresses.
type Checker struct{ problems []problem }

// That notes a problem with a key, unless ok.
func (c *Checker) That(ok bool, key, format string, args ...any) {
	if !ok && len(c.problems) < maxProblems {
		c.problems = append(c.problems, problem{key, fmt.Sprintf(format, args...)})
	}
}

// Version checks the version that a file states.
func (c *Checker) Version(got int) {
	c.That(got != 0, "version", "is missing; the file should begin with version = %d", Version)
	c.That(got == 0 || got == Version, "version", "is %d, but this program reads version %d", got, Version)
}

// Key checks a public key.
func (c *Checker) Key(key string, value chain.Key) {
	c.That(value != chain.Key{}, key, "is missing; want 64 hex digits")
	c.That(value == chain.Key{} || !value.Forgeable(), key, "is a key that anyone can sign for")
}

// Listen checks an address to bind, where the host may be empty and the port 0.
func (c *Checker) Listen(key string, address *string) (host string, port uint64, ok bool) {
	*address = strings.TrimSpace(*address)
	host, digits, err := net.SplitHostPort(*address)
	if err == nil {
		port, err = strconv.ParseUint(digits, 10, 16)
	}
	ok = err == nil && (host == "" || IsHost(host))
	c.That(ok, key, "%q is not host:port", *address)
	return host, port, ok
}

var hostName = regexp.MustCompile(`^[\w.-]+$`)

// IsHost reports whether text is a machine's name or IP address, with no user, scheme or port.
func IsHost(text string) bool {
	_, err := netip.ParseAddr(text)
	return err == nil || hostName.MatchString(text)
}

// Dial checks an address that others must be able to reach.
func (c *Checker) Dial(key string, address *string) {
	if host, port, ok := c.Listen(key, address); ok {
		c.That(host != "" && !net.ParseIP(host).IsUnspecified() && port != 0, key,
			"%q needs a host and a port that others can dial", *address)
	}
}

// URL checks where an HTTP API is reached.
func (c *Checker) URL(key string, address *string) {
	*address = strings.TrimSpace(*address)
	u, err := url.Parse(*address)
	c.That(err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "" && !strings.Contains(u.Host, ",") && u.RawQuery == "" && u.Fragment == "",
		key, "%q is not a URL such as http://127.0.0.1:7100, with no query", api.Redact(*address))
}

// URLs checks one such URL, or several with commas.
func (c *Checker) URLs(key string, list *string) {
	*list = strings.TrimSpace(*list)
	for _, address := range api.SplitURLs(*list) {
		c.URL(key, &address)
	}
}

// Peer checks one row of a table of nodes.
func (c *Checker) Peer(row string, key chain.Key, address *string, seen map[chain.Key]bool) {
	c.Distinct(row+".key", key, seen)
	c.Dial(row+".address", address)
}

// Distinct checks a public key that may be listed only once.
func (c *Checker) Distinct(key string, value chain.Key, seen map[chain.Key]bool) {
	c.Key(key, value)
	c.That(!seen[value], key, "%s is listed twice", value)
	seen[value] = true
}

// Word reads one of a fixed few words, however it was typed.
func Word(typed string) string { return strings.ToLower(strings.TrimSpace(typed)) }

// Between checks that a value is from low to high.
func Between[T cmp.Ordered](c *Checker, key string, value, low, high T) {
	c.That(low <= value && value <= high, key, "is %v; want %v to %v", value, low, high)
}

// A Duration is written like "1.5s".
type Duration struct{ time.Duration }

// MarshalText writes Go's form of a duration.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads Go's form of a duration or a number of days, and ignores spaces.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	typed := strings.ReplaceAll(string(text), " ", "")
	if count, inDays := strings.CutSuffix(typed, "d"); inDays {
		if days, err := strconv.ParseFloat(count, 64); err == nil {
			typed = fmt.Sprintf("%fh", 24*days)
		}
	}
	if d.Duration, err = time.ParseDuration(typed); err != nil {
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
		digits, ok := strings.CutSuffix(Word(string(text)), strings.ToLower(unit.name))
		n, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
		if n *= float64(unit.bytes); ok && err == nil && n >= 0 && n < math.MaxInt64 {
			*s = Size(n)
			return nil
		}
	}
	return fmt.Errorf(`%q is not a size such as "512MiB" or "2GiB"`, text)
}
