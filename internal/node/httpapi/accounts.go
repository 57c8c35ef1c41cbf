package httpapi

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/tx"
)

const (
	defaultPage = 100
	maxPage     = 1000
)

func (rd *reader) getAccount(c *call) error {
	var address chain.Key
	if err := c.address(&address); err != nil {
		return err
	}
	return rd.whenSteady(c, func() error {
		return c.answer(func() (any, error) { return rd.History.Account(address) })
	})
}

func (rd *reader) getNonce(c *call) error {
	var sender chain.Key
	if err := c.address(&sender); err != nil {
		return err
	}
	nonce, err := strconv.ParseUint(c.r.PathValue("nonce"), 10, 64)
	if err != nil {
		return api.Refuse(api.CodeBadRequest, "nonce must be a whole number, not %.40q", c.r.PathValue("nonce"))
	}
	return rd.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			user, err := rd.past.ByNonce(sender, nonce)
			return user, about("nonce", nonce, err)
		})
	})
}

// pageAsked reads the parameters that an account's payments and its postings share.
func (rd *reader) pageAsked(c *call) (q history.Query, period archive.Period, err error) {
	q.Cursor = rd.cursorOf(c)
	if err := c.address(&q.Account); err != nil {
		return q, period, err
	}
	status, err := c.choice("status", string(chain.StatusCommitted), string(chain.StatusFinal))
	if err != nil {
		return q, period, err
	}
	order, err := c.choice("order", "oldest", "newest")
	if err != nil {
		return q, period, err
	}
	q.FinalOnly, q.NewestFirst = status == string(chain.StatusFinal), order == "newest"
	if q.NewestFirst && strings.EqualFold(c.query("cursor"), api.StartCursor) {
		return q, period, api.Refuse(api.CodeBadRequest, "cursor=start is for order=oldest; the newest page takes no cursor")
	}
	q.Limit, err = c.count("limit", defaultPage, maxPage)
	if err = cmp.Or(err, c.time("since", &period.Since), c.time("until", &period.Until)); err == nil && period.Until != 0 && period.Since >= period.Until {
		err = api.Refuse(api.CodeBadRequest, "since must be before until")
	}
	return q, period, err
}

func (rd *reader) getAccountPayments(c *call) error {
	q, period, err := rd.pageAsked(c)
	if err != nil {
		return err
	}
	if q.Failed, err = c.flag("failed"); err != nil {
		return err
	}
	if q.SentOnly, err = c.flag("sent"); err != nil {
		return err
	}
	version, err := c.count("version", 1, api.PostingsVersion)
	if err != nil {
		return err
	}
	list := rd.past.PaymentsIn
	if c.parameters.Has("reference") {
		reference, err := parseReference(c.query("reference"))
		if err != nil {
			return err
		}
		list = func(p archive.Period, q history.Query) (api.AccountHistory, error) {
			return rd.past.WithReference(reference, p, q)
		}
	}
	return rd.whenSteady(c, func() error {
		return c.answer(func() (any, error) {
			page, err := list(period, q)
			if err == nil && version < api.HistoryVersion {
				err = rd.checkFeesOfGenesis(q.Account, &page)
			}
			if err == nil && version < api.PostingsVersion {
				err = rd.checkNoPostings(period, q, &page)
			}
			return page, err
		})
	})
}

func parseReference(text string) (reference tx.Reference, _ error) {
	if reference.UnmarshalText([]byte(strings.ToLower(text))) == nil {
		return reference, nil
	} else if short, err := strconv.ParseUint(text, 10, 64); err == nil {
		return tx.ShortReference(short), nil
	}
	return reference, api.Refuse(api.CodeBadRequest, "reference must be a whole number from 0 to 2^64-1 in decimal digits, or 64 hex digits, not %.70q", text)
}

// cursorOf returns a call's cursor. The chain's start is one like any other, so a node that lacks the first blocks refuses it.
func (rd *reader) cursorOf(c *call) string {
	if cursor := c.query("cursor"); !strings.EqualFold(cursor, api.StartCursor) {
		return cursor
	}
	return api.EndOf(rd.Genesis.Header().Tip).String()
}

// earliestMillis is in 1973. A smaller number is surely in seconds, and would silently ask about 1970.
const earliestMillis = 1e11

// time reads a query parameter, if it is given.
func (c *call) time(name string, into *chain.Time) error {
	text := c.query(name)
	if text == "" {
		return nil
	}
	millis, err := strconv.ParseInt(text, 10, 64)
	// A + that was not escaped arrives as a space.
	if at, failure := time.Parse(time.RFC3339, strings.ReplaceAll(text, " ", "+")); failure == nil {
		millis, err = max(at.UnixMilli(), earliestMillis), nil
	}
	if err != nil || millis < earliestMillis {
		return api.Refuse(api.CodeBadRequest, "%s must be Unix milliseconds or a time such as 2030-01-31T12:00:00Z, not %.40q", name, text)
	}
	*into = chain.Time(millis)
	return nil
}
