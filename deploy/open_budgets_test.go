package deploy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/lab/openbug"
)

// A node whose signer is gone stays ready, so only a budget that counts both kinds of pod can keep a second validator up.
func TestOpenTheBudgetsLetASignerAndAnotherValidatorsNodeGoAtOnce(t *testing.T) {
	const (
		podLabels = `metadata: \{labels: \{(.*?)\}`
		selectors = `(?s)kind: PodDisruptionBudget.*?selector: \{matchLabels: \{(.*?)\}`
	)
	has := func(manifest, selector string) bool {
		labels := strings.Split(find(t, manifest, podLabels)[0], ", ")
		return !slices.ContainsFunc(strings.Split(selector, ", "), func(label string) bool { return !slices.Contains(labels, label) })
	}
	var wrong error
	budgets := find(t, "kubernetes/nodes.yaml", selectors)
	if !slices.ContainsFunc(budgets, func(selector string) bool {
		return has("kubernetes/nodes.yaml", selector) && has("kubernetes/signers.yaml", selector)
	}) {
		wrong = fmt.Errorf("the nodes' budget selects %q, and so counts no signer", budgets)
	}
	openbug.Expect(t, wrong)
}
