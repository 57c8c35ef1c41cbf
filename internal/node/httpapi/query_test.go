package httpapi

import (
	"net/http"
	"slices"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

func TestAQueryIsUnderstoodInFullOrRefused(t *testing.T) {
	n := newTestNode(t)
	payments := "/v1/accounts/" + chain.Key{1}.String() + "/payments?"
	for query, cause := range map[string]string{
		"status=final;limit=10": "joined by &", "status=fin%zz": "joined by &", "Status=final": `no parameter "Status"`,
		"status=committed&status=final": "twice", "status=": "empty", "limit=5&amp;status=final": "joined by &",
	} {
		wantRefusal(t, n.do(http.MethodGet, payments+query, nil), 400, api.CodeBadRequest, cause)
	}
	wantRefusal(t, n.do(http.MethodGet, "/v1/payments/"+chain.Hash{1}.String()+"?wiat=final", nil), 400, api.CodeBadRequest, "wait, timeout")
	get[api.AccountHistory](n, payments+"status=final&cursor=&status=final")
	get[api.Status](n, "/v1/status?_=123")

	for path, item := range spec().Paths.Map() {
		var documented []string
		for _, operation := range item.Operations() {
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == openapi3.ParameterInQuery {
					documented = append(documented, parameter.Value.Name)
				}
			}
		}
		if !slices.Equal(documented, parameters[path]) {
			t.Errorf("%s takes %v, and the OpenAPI file says %v", path, parameters[path], documented)
		}
	}
}

func TestEveryAnswerSaysWhatItCovers(t *testing.T) {
	n := newTestNode(t)
	n.Commit()
	n.Commit()
	n.SetCutOff(true)
	want := api.Coverage{ChainID: n.ChainID, FirstHeight: 1, Height: 2, CutOff: true}
	for _, path := range []string{"/v1/status", "/v1/payments/" + chain.Hash{1}.String(), "/nowhere"} {
		answer := n.do(http.MethodGet, path, nil, api.ChainHeader, n.ChainID.String())
		if got := must.Get(api.ParseCoverage(answer.header.Get(api.CoverageHeader))); got != want {
			t.Errorf("%s covers %v", path, got)
		}
		wantRefusal(t, n.do(http.MethodGet, path, nil, api.ChainHeader, chain.Hash{9}.String()), 421, api.CodeWrongChain, "not 090000")
	}
}
