package httpapi

import (
	"cmp"
	"math"
	"strconv"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

func (rd *reader) getListing(c *call) error {
	var id chain.Hash
	from, to := uint64(0), uint64(math.MaxUint64)
	if err := cmp.Or(c.pathValue("id", &id), c.reference("from_reference", &from), c.reference("to_reference", &to)); err != nil {
		return err
	}
	if from > to {
		return api.Refuse(api.CodeBadRequest, "from_reference is %d, above to_reference, which is %d", from, to)
	}
	var err error
	listing := rd.History.RecentListing(id)
	if listing == nil {
		if listing, err = cached(rd.backend, rd.encodings, c, id, asListing, rd.encodeListing); err != nil {
			return err
		}
	}
	if err := c.work(func() error { listing = listing.Between(from, to); return nil }); err != nil {
		return err
	}
	return c.send("application/octet-stream", listing)
}

// reference reads a query parameter, if it is given.
func (c *call) reference(name string, into *uint64) (err error) {
	if text := c.query(name); text != "" {
		if *into, err = strconv.ParseUint(text, 10, 64); err != nil {
			return api.Refuse(api.CodeBadRequest, "%s must be a whole number from 0 to 2^64-1 in decimal digits, not %.40q", name, text)
		}
	}
	return nil
}

func (rd *reader) encodeListing(b *chain.Batch) (listing api.Listing, size int) {
	listing = api.NewListing(b.Header.Parent, b.Len())
	for i, id := range b.IDs(rd.chainID) {
		listing = listing.Append(api.NewLine(b.Payment(i).Reference, &id, b.Paid(i)))
	}
	return listing, cap(listing)
}
