package client

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// ErrMistyped refuses an ID that is nearly one that NewID gives. It would be another order, and so could pay the debt again.
var ErrMistyped = errors.New("the ID looks made up by a wallet, but fails the checksum in its last letters")

const (
	maxIDBytes     = 200
	checksumLength = 4
	// unknown is a character that this Unicode lacks, and that may be a mark which a later one moves or joins. Emoji and ideographs never are.
	unknown = `[^\P{Cn}\x{1F000}-\x{10FFFF}]`
)

var (
	madeIDs = regexp.MustCompile(`^auto-([1-9][0-9]{0,9})-[a-z2-7]{16}$`)
	// nearlyMade is what a slip after the first word leaves of one, and madeTails what a slip in that word does.
	nearlyMade = regexp.MustCompile(`^auto-[0-9]|(?i)^\W*auto.?-?(?:[0-9]{5}[0-9a-z]{4,6}|[0-9a-z]{4,6}[0-9]{5})[^0-9a-z]{0,2}[0-9a-z]{15,17}\W*$`)
	madeTails  = regexp.MustCompile(`^.{0,6}([0-9]{10}-[a-z2-7]{16})$`)
	// unsettled also has the joiner that Go's NFC, unlike any other, puts into a long run of marks.
	unsettled = regexp.MustCompile(unknown + `(` + unknown + `|\pM)|\pM` + unknown + `|` + norm.GraphemeJoiner)
)

// NewID returns an ID for a new order. It holds the present time as its date, so it is all that a worker must store with a payout.
func NewID() string { return newID(time.Now()) }

func newID(date time.Time) string {
	return withChecksum(fmt.Sprintf("auto-%d-%s", date.Unix(), strings.ToLower(rand.Text()[:12])))
}

// PlainID returns an ID or a payroll's name as the ledger knows it: with no white space at its ends, and in Unicode's form NFC.
func PlainID(id string) string { return norm.NFC.String(strings.TrimSpace(id)) }

// DateOfID returns the date in an ID that NewID gave, or the zero time for any other.
func DateOfID(id string) time.Time {
	parts := madeIDs.FindStringSubmatch(PlainID(id))
	if parts == nil {
		return time.Time{}
	}
	second, _ := strconv.ParseInt(parts[1], 10, 64) // it matched as digits
	return time.Unix(second, 0)
}

func withChecksum(stem string) string {
	id, sum := []byte(stem), sha256.Sum256([]byte(stem))
	for _, b := range sum[:checksumLength] {
		id = append(id, "abcdefghijklmnopqrstuvwxyz234567"[b%32])
	}
	return string(id)
}

func isMade(id string) bool {
	return madeIDs.MatchString(id) && id == withChecksum(id[:len(id)-checksumLength])
}

func isMistyped(id string) bool {
	tail := madeTails.FindStringSubmatch(id)
	return !isMade(id) && (nearlyMade.MatchString(id) || tail != nil && isMade("auto-"+tail[1]))
}

func checkID(id string) error {
	if id == "" || len(id) > maxIDBytes || !utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl) {
		return fmt.Errorf("the ID or name is %.40q; want 1 to %d bytes of printable text", id, maxIDBytes)
	} else if unsettled.MatchString(id) {
		return fmt.Errorf("the ID or name %+.40q has marks or new characters that wallets may not spell alike", id)
	}
	return nil
}
