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
	nearlyMade = regexp.MustCompile(`(?i)^\W*auto.?-?(?:[0-9]{5}[0-9a-z]{4,6}|[0-9a-z]{4,6}[0-9]{5})[^0-9a-z]{0,2}[0-9a-z]{15,17}\W*$`)
	madeTails  = regexp.MustCompile(`^.{0,6}([0-9]{10}-[a-z2-7]{16})$`)
	// cutMade is one that has lost or gained a few letters. A word is shorter, and has no digit before a letter.
	cutMade = regexp.MustCompile(`^auto-[0-9]{10}-([a-z2-7]{8,20})$`)
	noWord  = regexp.MustCompile(`[2-7][a-z]|.{14}`)
	// stumps are cut so short that a caller may have chosen them.
	stumps = regexp.MustCompile(`^auto-([1-9][0-9]{9})(-[a-z2-7]{0,15})?$`)
	// releasedKeys is the shape of those that nonce wallets made up.
	releasedKeys = regexp.MustCompile(`^auto-([a-z2-7]{16}|[0-9a-f]{32})$`)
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
	cut := cutMade.FindStringSubmatch(key)
	return (nearlyMade.MatchString(key) || (cut != nil && noWord.MatchString(cut[1])) || (tail != nil && hasChecksum("auto-"+tail[1]))) && !hasChecksum(key)
}

// IsMistyped also knows the book's own made-up keys, however short they are cut.
func (b *Book) IsMistyped(key string) bool {
	if len(key) >= len("auto-1800000000") && strings.HasPrefix(key, "auto-") && MadeDate(key) == 0 {
		for made := range b.orders {
			if strings.HasPrefix(made, key) && MadeDate(made) != 0 {
				return true
			}
		}
	}
	return IsMistyped(key)
}

// MadeDate returns 0 for a key that a caller chose.
func MadeDate(key string) uint64 { return dateIn(madeKeys, key) }

// StumpDate returns the date of the made-up key that a key may be the start of, or 0.
func StumpDate(key string) uint64 { return dateIn(stumps, key) }

// IsReleasedKey reports whether a key is one that a nonce wallet made up. It means something only to the book that has it.
func IsReleasedKey(key string) bool { return releasedKeys.MatchString(key) }

func dateIn(shape *regexp.Regexp, key string) (date uint64) {
	if parts := shape.FindStringSubmatch(key); parts != nil {
		date, _ = strconv.ParseUint(parts[1], 10, 64) // it matched as digits
	}
	return date
}
