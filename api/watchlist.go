package api

import "harbor.example/kestrel/chain"

const (
	// MaxWatched is the most addresses in a watchlist, and MaxWatchedAtOnce the most that one call adds.
	MaxWatched       = 1 << 20
	MaxWatchedAtOnce = 10_000
)

// Addresses is the body of POST /v1/watchlists, /v1/watchlists/{id} and /v1/unopened.
type Addresses struct {
	Addresses []chain.Key `json:"addresses"`
}

// A Watchlist answers those calls. Only the node that gave its ID knows it, and may forget it.
type Watchlist struct {
	ID   string `json:"id"`
	Size int    `json:"size"`
	// Cursor is the end of what was final at the node.
	Cursor string `json:"cursor"`
}

// Unopened answers POST /v1/unopened.
type Unopened struct {
	// Addresses counts those that were posted, and Places has the index of each that has no committed account.
	Addresses int   `json:"addresses"`
	Places    []int `json:"places"`
}
