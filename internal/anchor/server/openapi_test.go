package server

import (
	"bytes"
	"encoding"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/group/live"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/signedcall"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

var update = flag.Bool("update", false, "make the schemas in openapi.yaml again")

// postedAndAnswered are the types that the file's calls name.
var postedAndAnswered = []any{
	api.AnchorGroup{}, api.Claimed{}, api.Deposited{}, api.Error{}, api.Escrow{}, api.Forced{}, api.Movements{}, api.PaidOut{}, api.Payouts{}, api.Rules{},
	anchor.Entry{}, anchor.Head{}, anchor.Terms{}, chain.ExitProof{}, chain.Registration{}, tx.Claim{}, tx.Force{}, signedcall.Challenge{}, readiness{},
	remote.Candidate{}, remote.Checkpoint{}, remote.Grant{}, remote.Granted{}, remote.KeyRecord{}, remote.Page{}, remote.Posted{}, remote.ProvedBlock{},
	remote.Record{}, remote.Removal{}, remote.Reply{}, remote.RuleApproval{}, remote.RuleWithdrawal{}, remote.Seat{}, remote.Status{},
}

// schemas holds the text of each named struct's, as encoding/json writes it.
type schemas struct {
	names map[reflect.Type]string
	text  map[string]string
}

func (s schemas) name(t reflect.Type) string {
	name, known := s.names[t]
	if !known {
		name = strings.ToUpper(t.Name()[:1]) + t.Name()[1:]
		if slices.Contains(slices.Collect(maps.Values(s.names)), name) {
			name = path.Base(t.PkgPath()) + "." + name
		}
		s.names[t] = name
	}
	return name
}

func (s schemas) of(t reflect.Type) string {
	switch pointer := reflect.PointerTo(t); {
	case t.Kind() == reflect.Pointer:
		return s.of(t.Elem())
	case pointer.Implements(reflect.TypeFor[json.Marshaler]()):
		panic(fmt.Sprint(t, " writes its own JSON, so its schema must be written by hand"))
	case t.Kind() == reflect.String, pointer.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return "{type: string}"
	case t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return "{type: string, format: byte}"
	case t.Kind() == reflect.Slice, t.Kind() == reflect.Array:
		return "{type: array, items: " + s.of(t.Elem()) + "}"
	case t.Kind() == reflect.Map:
		return "{type: object, additionalProperties: " + s.of(t.Elem()) + "}"
	case t.Kind() == reflect.Bool:
		return "{type: boolean}"
	case t.Kind() != reflect.Struct:
		return "{type: integer}"
	}
	if name := s.name(t); s.text[name] == "" {
		s.text[name] = "under way"
		properties, required := s.fields(t)
		s.text[name] = "      type: object\n"
		if len(required) > 0 {
			s.text[name] += "      required: [" + strings.Join(required, ", ") + "]\n"
		}
		s.text[name] += "      properties:\n" + properties
	}
	return `{$ref: "#/components/schemas/` + s.name(t) + `"}`
}

func (s schemas) fields(t reflect.Type) (properties string, required []string) {
	for field := range t.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		kind := field.Type.Kind()
		switch {
		case field.Anonymous && name == "" && kind == reflect.Pointer:
			more, _ := s.fields(field.Type.Elem())
			properties += more
		case field.Anonymous && name == "":
			more, needed := s.fields(field.Type)
			properties, required = properties+more, append(required, needed...)
		case field.IsExported() && name != "-":
			schema := `{type: string, pattern: "^[0-9]+$"}`
			if !strings.Contains(options, "string") {
				schema = s.of(field.Type)
			}
			if name == "" {
				name = field.Name
			}
			if !strings.Contains(options, "omit") {
				required = append(required, name)
				if kind == reflect.Pointer {
					schema = "{nullable: true, allOf: [" + schema + "]}"
				} else if (kind == reflect.Slice || kind == reflect.Map) && schema != "{type: string}" {
					schema = "{nullable: true, " + schema[1:]
				}
			}
			properties += "        " + name + ": " + schema + "\n"
		}
	}
	return properties, required
}

func TestTheOpenAPIFileHasTheGoTypes(t *testing.T) {
	s := schemas{map[reflect.Type]string{}, map[string]string{}}
	for _, value := range postedAndAnswered { // these get the plain names
		s.name(reflect.TypeOf(value))
	}
	for _, value := range postedAndAnswered {
		s.of(reflect.TypeOf(value))
	}
	const mark = "-run OpenAPI -update\n"
	want, _, _ := strings.Cut(string(openAPI), mark)
	want += mark
	for _, name := range slices.Sorted(maps.Keys(s.text)) {
		want += "    " + name + ":\n" + s.text[name]
	}
	if *update {
		must.Pass(t, os.WriteFile("openapi.yaml", []byte(want), 0o644))
	} else if want != string(openAPI) {
		t.Error("the schemas in openapi.yaml are not those of the Go types; run this test with -update")
	}
}

func loadOpenAPI(t *testing.T) *openapi3.T {
	doc := must.Get(openapi3.NewLoader().LoadFromData(openAPI))
	must.Pass(t, doc.Validate(t.Context()))
	for _, schema := range doc.Components.Schemas {
		schema.Value.WithoutAdditionalProperties()
	}
	return doc
}

// patterns are those that a server has routed.
type patterns []string

func (p *patterns) Handle(pattern string, _ http.Handler) { *p = append(*p, pattern) }
func (p *patterns) HandleFunc(pattern string, _ func(http.ResponseWriter, *http.Request)) {
	p.Handle(pattern, nil)
}

func TestTheOpenAPIFileHasEveryRouteAndNoOther(t *testing.T) {
	routed := patterns{"GET " + live.Path} // its handler checks the method
	openServer(t, anchortest.New(4, 8, time.Minute), keys.Verifier{}).route(&routed, fromClient)
	var listed patterns
	for path, item := range loadOpenAPI(t).Paths.Map() {
		for method := range item.Operations() {
			listed = append(listed, method+" "+path)
		}
	}
	routed = slices.DeleteFunc(routed, func(pattern string) bool { return pattern[0] == '/' }) // those only refuse
	if slices.Sort(routed); !slices.Equal(routed, slices.Sorted(slices.Values(listed))) {
		t.Errorf("the server routes\n%q\nand the file lists\n%q", routed, slices.Sorted(slices.Values(listed)))
	}
}

// A call that needs a chain with money in it is only refused here, so the test of the Go types must speak for its answer.
func TestCallsAndAnswersAreAsTheOpenAPIFileSays(t *testing.T) {
	c, doc := anchortest.New(4, 8, time.Minute), loadOpenAPI(t)
	s := openServer(t, c, keys.Verifier{})
	mux, uncalled := s.routes(fromClient), map[*openapi3.Operation]bool{}
	for _, item := range doc.Paths.Map() {
		for _, operation := range item.Operations() {
			uncalled[operation] = len(operation.Tags) == 0
		}
	}
	conforms := func(call string, content openapi3.Content, text []byte) {
		t.Helper()
		if media := content.Get(remote.JSONType); media != nil {
			var value any
			must.Pass(t, json.Unmarshal(text, &value))
			if err := media.Schema.Value.VisitJSON(value); err != nil {
				t.Errorf("%s: %.300s breaks the file: %.400s", call, text, err)
			}
		}
	}
	send := func(call string, body []byte, token string) (*openapi3.Operation, *httptest.ResponseRecorder) {
		method, path, _ := strings.Cut(call, " ")
		r, answer := httptest.NewRequest(method, path, bytes.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		mux.ServeHTTP(answer, r)
		_, pattern, _ := strings.Cut(r.Pattern, " ")
		return doc.Paths.Value(pattern).GetOperation(method), answer
	}
	try := func(call string, body any, want int) []byte {
		t.Helper()
		text := must.Get(json.Marshal(body))
		operation, answer := send(call, text, "wrong")
		if (answer.Code == http.StatusUnauthorized) != (operation.Security != nil) {
			t.Errorf("%s answers %d to a wrong token, against what the file says", call, answer.Code)
		} else if operation.Security != nil {
			_, answer = send(call, text, s.token)
		}
		if uncalled[operation] = false; operation.RequestBody != nil {
			conforms(call, operation.RequestBody.Value.Content, text)
		}
		response := operation.Responses.Default()
		if answer.Code != want {
			t.Fatalf("%s answers %d, not %d: %s", call, answer.Code, want, answer.Body)
		} else if want == http.StatusOK {
			response = operation.Responses.Status(want)
		}
		conforms(call, response.Value.Content, answer.Body.Bytes())
		return answer.Body.Bytes()
	}
	const ok = http.StatusOK
	joiner, challenge := c.Registration(5, 1, 0), "?challenge="+chain.Hash{1}.String()
	try("POST /v1/tokens", remote.Grant{Key: joiner.Key, MaxStake: 1}, ok)
	try("POST /v1/registrations", joiner, ok)
	try("POST /v1/registrations", []chain.Registration{c.Registration(6, 1, 0), joiner}, ok)
	try("POST /v1/removals", remote.Removal{Key: joiner.Key}, ok)
	var blocks []remote.ProvedBlock
	log := s.latest.Load().Log()
	for _, certificate := range c.Run(log, log.Checkpoint(), 0, 1) {
		blocks = append(blocks, remote.ProvedBlock{Certificate: certificate})
	}
	try("POST /v1/proofs", blocks, ok)
	try("POST /v1/rules/proposals", map[string]any{"set": chain.Settings{"max_validators": "9"}}, ok)
	proposal := s.latest.Load().Log().Rulebook().Proposal().ID
	try("POST /v1/rules/approvals", remote.RuleApproval{ID: proposal, Approval: chain.Approval{Key: c.Key(0).Public(), Signature: c.Key(0).Sign(chain.Approval{}.Claim(proposal).Digest)}}, ok)
	for _, path := range []string{
		"/v1/status", "/v1/log", "/v1/head" + challenge, "/v1/terms" + challenge, "/v1/first-proof?height=1", "/v1/challenge", "/v1/registrations/0",
		"/v1/keys/" + joiner.Key.String(), "/v1/candidates", "/v1/rules", "/v1/escrow", "/v1/movements", "/healthz", "/readyz", "/metrics", "/openapi.yaml",
	} {
		try("GET "+path, nil, ok)
	}
	try("POST /v1/rules/withdrawals", remote.RuleWithdrawal{ID: proposal}, ok)
	try("PUT /v1/faults", remote.Faults{Lag: map[chain.Key]time.Duration{joiner.Key: time.Second}}, ok)

	try("POST /v1/deposits", map[string]any{"id": "", "to": keys.FormatAddress(joiner.Key), "amount": 5}, http.StatusUnprocessableEntity)
	try("POST /v1/claims", chain.ExitProof{}, http.StatusUnprocessableEntity)
	try("POST /v1/withdrawals", tx.Force{}, http.StatusUnprocessableEntity)
	try("GET /v1/payouts", nil, http.StatusConflict)
	try("POST /v1/payouts/claims", tx.Claim{}, http.StatusConflict)
	try("POST /v1/members", remote.Seat{Name: "b"}, http.StatusBadRequest)
	try("POST /v1/members/removals", remote.Seat{}, http.StatusBadRequest)
	for operation, missed := range uncalled {
		if missed {
			t.Errorf("this test does not call %s", operation.OperationID)
		}
	}
}
