package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/keys"
)

var errManyAddresses = api.Refuse(api.CodeTooLarge, "one call takes at most %d addresses, in %d bytes", api.MaxWatchedAtOnce, maxBody)

// answerAddresses answers a call whose body is an api.Addresses.
func (rd *reader) answerAddresses(c *call, answer func([]chain.Key) (any, error)) error {
	upload := rd.uploads.Meter(c.client, http.MaxBytesReader(c.w, c.r.Body, maxBody))
	defer upload.Release()
	body, err := readBody(upload, c.r.ContentLength)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeTooLarge {
		return errManyAddresses
	} else if err != nil {
		return err
	}
	parseAndAnswer := func() (any, error) {
		var posted struct{ Addresses []string }
		decoder := json.NewDecoder(bytes.NewReader(intake.TrimJSON(body)))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&posted); err != nil || decoder.More() {
			return nil, api.Refuse(api.CodeBadRequest, `the body must be one object, {"addresses": [...]}: %.120v`, cmp.Or(err, errors.New("more follows it")))
		} else if len(posted.Addresses) > api.MaxWatchedAtOnce {
			return nil, errManyAddresses
		}
		addresses := make([]chain.Key, len(posted.Addresses))
		for i, text := range posted.Addresses {
			addresses[i], err = keys.ReadAddress(text)
			if err != nil {
				return nil, api.Refuse(api.CodeBadRequest, "addresses[%d]: %v", i, err)
			}
		}
		return answer(addresses)
	}
	return rd.whenSteady(c, func() error { return c.answer(parseAndAnswer) })
}

func (rd *reader) postUnopened(c *call) error {
	return rd.answerAddresses(c, func(addresses []chain.Key) (any, error) {
		found := api.Unopened{Addresses: len(addresses), Places: []int{}}
		for place, address := range addresses {
			if account, err := rd.History.Account(address); err != nil {
				return nil, err
			} else if !account.Committed.Exists {
				found.Places = append(found.Places, place)
			}
		}
		return found, nil
	})
}
