package book

import (
	"time"

	"harbor.example/kestrel/chain"
)

func Dated(t chain.Time) string { return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339) }

func Seconds(t time.Time) uint64 { return uint64(max(t.Unix(), 0)) }
