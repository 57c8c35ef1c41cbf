package httpapi

import (
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"harbor.example/kestrel/api"
)

// parameters lists the query parameters of each call that has any.
var parameters = map[string][]string{
	"/v1/payments":                        {"wait", "timeout"},
	"/v1/payments/{id}":                   {"wait", "timeout"},
	"/v1/accounts/{address}/payments":     {"status", "order", "limit", "cursor", "since", "until", "version", "reference", "sent", "failed"},
	"/v1/accounts/{address}/postings":     {"status", "order", "limit", "cursor", "since", "until"},
	"/v1/accounts/{address}/records":      {"orders", "grants", "dated", "since", "stamp", "headers"},
	"/v1/accounts/{address}/grants":       {"page"},
	"/v1/accounts/{address}/worth":        {"page"},
	"/v1/transactions":                    {"wait", "timeout", "proof", "headers"},
	"/v1/transactions/{id}":               {"wait", "timeout", "proof", "headers"},
	"/v1/transactions/{id}/proof":         {"headers", "rows"},
	"/v1/watchlists":                      {"size"},
	"/v1/watchlists/{id}/payments":        {"cursor", "limit", "timeout"},
	"/v1/postings":                        {"cursor", "limit", "timeout"},
	"/v1/postings/proof":                  {"cursor", "timeout"},
	"/v1/orders":                          {"since", "wait", "timeout", "headers"},
	"/v1/accounts/{address}/orders/{key}": {"since", "wait", "timeout", "headers"},
	"/v1/accounts/{address}/orders":       {"since", "series", "first", "last", "records", "old"},
	"/v1/accounts/{address}/unanchored":   {"from"},
	"/v1/payments/{id}/proof":             {"headers", "rows"},
	"/v1/batches/{id}/body":               {"attached"},
	"/v1/batches/{id}/headers":            {"limit"},
	"/v1/batches/{id}/listing":            {"from_reference", "to_reference"},
	"/v1/events":                          {"account", "failed", "batches", "last_event_id"},
	"/v1/blocks/{height}":                 {"batches"},
}

// readQuery refuses a query that would be understood only in part, since the answer would be to
// another question: a mistyped status=final would list reversible payments. A call that takes no
// parameters has only one answer, so it lets a cache-buster pass.
func (c *call) readQuery(path string) error {
	known, query := parameters[path], c.r.URL.RawQuery
	if query == "" || known == nil {
		return nil
	}
	values, err := url.ParseQuery(query)
	if err != nil {
		return api.Refuse(api.CodeBadRequest, "the query must be name=value pairs joined by &: %.80v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		switch given := values[name]; {
		case !slices.Contains(known, name):
			return api.Refuse(api.CodeBadRequest, "there is no parameter %.40q; this call takes %s", name, strings.Join(known, ", "))
		case len(slices.Compact(given)) > 1:
			return api.Refuse(api.CodeBadRequest, "%s is given twice, with different values", name)
		case name == "status" && strings.TrimSpace(given[0]) == "":
			return api.Refuse(api.CodeBadRequest, "status is empty; it must be committed or final")
		}
	}
	c.parameters = values
	return nil
}

// flag reads a parameter that is true, or by default false.
func (c *call) flag(name string) (bool, error) {
	word, err := c.choice(name, "true", "false")
	return word == "true", err
}

// count reads a parameter that is a number from 1 to most.
func (c *call) count(name string, byDefault, most int) (int, error) {
	text := c.query(name)
	if text == "" {
		return byDefault, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 || n > most {
		return 0, api.Refuse(api.CodeBadRequest, "%s must be a number from 1 to %d, not %.40q", name, most, text)
	}
	return n, nil
}
