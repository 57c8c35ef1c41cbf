package book

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
)

func Dated(t chain.Time) string { return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339) }

// madeKeys is the shape of the keys that wallets make up, here and in the TypeScript client. They carry their order's date.
var madeKeys = regexp.MustCompile(`^auto-([1-9][0-9]{0,9})-[a-z2-7]{16}$`)

func Seconds(t time.Time) uint64 { return uint64(max(t.Unix(), 0)) }

func NewKey(date uint64) string {
	return fmt.Sprintf("auto-%d-%s", date, strings.ToLower(rand.Text()[:16]))
}

// MadeDate returns 0 for a key that a caller chose.
func MadeDate(key string) (date uint64) {
	if parts := madeKeys.FindStringSubmatch(key); parts != nil {
		date, _ = strconv.ParseUint(parts[1], 10, 64) // it matched as digits
	}
	return date
}
