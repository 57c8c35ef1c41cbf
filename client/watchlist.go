package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
)

// A Watchlist is up to a million addresses whose deposits are wanted. The zero value is empty, and safe for concurrent use.
type Watchlist struct {
	mu      sync.RWMutex
	inOrder []chain.Key
	has     map[chain.Key]struct{}
	// copies has what each node was given.
	copies map[string]*watchlistCopy
}

type watchlistCopy struct {
	// turn is held while addresses are being sent.
	turn chan struct{}
	id   string
	sent int
}

// Add watches more addresses, in every page that is asked for after it returns. So call it before anyone is told an address.
func (w *Watchlist) Add(addresses ...chain.Key) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.has == nil {
		w.has = make(map[chain.Key]struct{}, len(addresses))
	}
	for _, address := range addresses {
		if _, known := w.has[address]; known {
			continue
		} else if len(w.inOrder) == api.MaxWatched {
			return fmt.Errorf("a watchlist holds at most %d addresses, so %s and those after it were not added", api.MaxWatched, address)
		}
		w.inOrder, w.has[address] = append(w.inOrder, address), struct{}{}
	}
	return nil
}

// Has reports whether an address is watched.
func (w *Watchlist) Has(address chain.Key) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	_, has := w.has[address]
	return has
}

func (w *Watchlist) all() []chain.Key {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.inOrder
}

func (w *Watchlist) copyAt(node string) *watchlistCopy {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.copies == nil {
		w.copies = map[string]*watchlistCopy{}
	}
	if w.copies[node] == nil {
		w.copies[node] = &watchlistCopy{turn: make(chan struct{}, 1)}
	}
	return w.copies[node]
}

// withWatchlist calls ask with the URL of a node's copy of the list. If the node has forgotten it, it is sent once more.
func (c *Client) withWatchlist(ctx context.Context, node string, w *Watchlist, ask func(url string) error) error {
	for forgotten := ""; ; {
		id, err := c.sendWatchlist(ctx, node, w, forgotten)
		if err == nil {
			err = ask(node + "/v1/watchlists/" + url.PathEscape(id))
		}
		if !nodes.HasCode(err, api.CodeNotFound) {
			return err
		} else if forgotten != "" || id == "" {
			return nodes.Plain(err)
		}
		forgotten = id
	}
}

// sendWatchlist gives a node the addresses that it lacks. A call that is cut short keeps what it has sent.
func (c *Client) sendWatchlist(ctx context.Context, node string, w *Watchlist, forgotten string) (id string, err error) {
	theirs := w.copyAt(node)
	select {
	case theirs.turn <- struct{}{}:
		defer func() { <-theirs.turn }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	if theirs.id == forgotten {
		theirs.id, theirs.sent = "", 0
	}
	for all := w.all(); theirs.id == "" || theirs.sent < len(all); {
		path, some := "/v1/watchlists", all[theirs.sent:min(theirs.sent+api.MaxWatchedAtOnce, len(all))]
		if theirs.id != "" {
			path += "/" + url.PathEscape(theirs.id)
		} else if len(some) < len(all) {
			path += fmt.Sprint("?size=", len(all))
		}
		var made api.Watchlist
		if err := c.nodes.Call(ctx, node+path, c.nodes.UploadTime(some), api.Addresses{Addresses: some}, &made); err != nil {
			return theirs.id, err
		} else if made.ID == "" {
			return "", errors.New("it gave the watchlist no ID")
		}
		theirs.id, theirs.sent = made.ID, theirs.sent+len(some)
	}
	return theirs.id, nil
}

func (w *Watchlist) isPaidBy(p *chain.Payment) bool { return p.Kind().Credits() && w.Has(p.To) }

func (w *Watchlist) lists(p *chain.Payment, paid bool) bool { return paid && w.isPaidBy(p) }
