package httpapi

import (
	"net/http"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/payments/history"
)

func (d *door) postPayments(c *call) error { return d.postAll(c, plainForm) }

func (d *door) postAll(c *call, form bodyForm) error {
	wish, err := c.wish()
	if err != nil {
		return err
	}
	p, err := d.takePost(c, form, func(p *post) error {
		if (wish.status != "" || wish.proof) && !p.single {
			return api.Refuse(api.CodeBadRequest, "only a post of one %s, as a JSON object, can wait for its receipt", form.name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	lasting := func(o api.Outcome) bool { return o.Error == nil || !o.Error.Temporary() }
	if len(p.outcomes) > 0 && !slices.ContainsFunc(p.outcomes, lasting) {
		return p.outcomes[0].Error
	}
	if p.single && p.outcomes[0].Error == nil && (wish.proof || wish.status != "" && !p.outcomes[0].Status.Settled()) {
		c.lane = d.lookups
		return d.prover.sendReceipt(c, p.outcomes[0].ID, wish)
	}
	if p.refusal != nil {
		return p.refusal
	}
	return c.send(jsonType, append(p.encoded, '\n'))
}

// takePost reads a body, and works out and encodes the outcome of each payment in it. Even a small body may hold a
// thousand elements, so none is parsed without a worker.
func (d *door) takePost(c *call, form bodyForm, suits func(*post) error) (*post, error) {
	upload := d.uploads.Meter(c.client, http.MaxBytesReader(c.w, c.r.Body, maxBody))
	defer upload.Release()
	body, err := readBody(upload, c.r.ContentLength)
	if err != nil {
		return nil, err
	}
	var p *post
	var lot history.Sighted
	var resends []int
	var waitForParty func() error
	err = c.work(func() (err error) {
		if p, err = form.parse(c.r.Header.Get("Content-Type"), body); err == nil {
			err = suits(p)
		}
		if err != nil {
			return err
		}
		lot = d.sight(p.payments)
		var fresh []int
		switch fresh, resends = sortOut(lot, p.outcomes); {
		case len(resends) > 0:
			d.submitSome(lot.At(fresh), fresh, p.outcomes)
		case lot.Len() > 0 && lot.Room() < smallPost:
			waitForParty = d.company.join(p.payments, p.outcomes)
		default:
			d.submitLot(lot, p.outcomes)
			p.encode()
		}
		return nil
	})
	if waitForParty != nil {
		err = waitForParty()
		p.encode()
	} else if len(resends) > 0 {
		err = d.submitResends(c, p, lot.Lot, resends)
	}
	if err != nil || !slices.ContainsFunc(p.outcomes, isUnknownSender) {
		return p, err
	}
	if err := d.retryUnknownSenders(c, p.payments, p.outcomes); err != nil {
		return nil, err
	}
	return p, c.work(func() error { p.encode(); return nil })
}
