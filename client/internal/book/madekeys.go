package book

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var (
	// madeKeys is the shape of the keys that wallets make up, here and in the TypeScript client.
	// They carry their order's date, and end with a checksum, unless an earlier release made them.
	madeKeys = regexp.MustCompile(`^auto-([1-9][0-9]{0,9})-[a-z2-7]{16}$`)
	// nearlyMade is what a slip after the first word leaves of one, and madeTails what a slip in that word does.
	nearlyMade = regexp.MustCompile(`(?i)^\W*auto.?-?(?:[0-9]{5}[0-9a-z]{4,6}|[0-9a-z]{4,6}[0-9]{5})[^0-9a-z]{0,2}(?:[0-9a-z]{15,17}|[a-z2-7]{0,20})\W*$`)
	madeTails  = regexp.MustCompile(`^.{0,6}([0-9]{10}-[a-z2-7]{16})$`)
)

const (
	base32         = "abcdefghijklmnopqrstuvwxyz234567"
	checksumLength = 4
)

func NewKey(date uint64) string {
	return withChecksum(fmt.Sprintf("auto-%d-%s", date, strings.ToLower(rand.Text()[:12])))
}

func withChecksum(stem string) string {
	key, sum := []byte(stem), sha256.Sum256([]byte(stem))
	for _, b := range sum[:checksumLength] {
		key = append(key, base32[b%32])
	}
	return string(key)
}

func hasChecksum(key string) bool { return key == withChecksum(key[:len(key)-checksumLength]) }

// IsMistyped reports whether a key is nearly one that NewKey gives.
func IsMistyped(key string) bool {
	tail := madeTails.FindStringSubmatch(key)
	return (nearlyMade.MatchString(key) || (tail != nil && hasChecksum("auto-"+tail[1]))) && !hasChecksum(key)
}

// MadeDate returns 0 for a key that a caller chose.
func MadeDate(key string) (date uint64) {
	if parts := madeKeys.FindStringSubmatch(key); parts != nil {
		date, _ = strconv.ParseUint(parts[1], 10, 64) // it matched as digits
	}
	return date
}
