package httpapi

import (
	"context"
	"io"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/payments/ledger"
)

// openingBalances is the index of the node's accounts file. It is made when a client first asks, since that can take minutes.
type openingBalances struct {
	once sync.Once
	// made is closed once index or err is set.
	made  chan struct{}
	index *ledger.OpeningIndex
	err   error
}

// genesisRun returns the opening balances around an index of the ledger.
func (rd *reader) genesisRun(c *call, index uint64) (run *api.GenesisRun, err error) {
	if rd.Accounts == nil {
		return nil, errNoOpening
	}
	file, err := rd.Accounts()
	if err != nil {
		return nil, errNoOpening
	}
	defer file.Close()
	o := &rd.opening
	o.once.Do(func() {
		o.made = make(chan struct{})
		go rd.indexOpening()
	})
	select {
	case <-o.made:
	case <-time.After(maxBusy):
		return nil, api.Refuse(api.CodeNotReady, "this node is still reading its accounts file; try again")
	}
	if o.err != nil {
		return nil, errNoOpening
	}
	err = c.work(func() (err error) {
		run, err = o.index.Run(file, index)
		return about("the accounts file at account", index, err)
	})
	return run, err
}

var errNoOpening = api.Refuse(api.CodeGone, "this node has no sound accounts file, and so no opening balances; ask one that has, or put the file in this one's home")

func (rd *reader) indexOpening() {
	o := &rd.opening
	defer close(o.made)
	var file io.ReadSeekCloser
	if file, o.err = rd.Accounts(); o.err == nil {
		defer file.Close()
		o.index, o.err = ledger.IndexOpening(rd.life, file, rd.Genesis)
	}
	if o.err != nil && context.Cause(rd.life) == nil {
		rd.Log.Warn("the accounts file is unsound, so the feed of postings has no opening balances until it is mended and the node restarts", "cause", o.err)
	}
}
