package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "harbor.example/kestrel/"

// layers runs from the bottom up. A package belongs to the longest entry that
// its path starts with, and imports only its own layer and those before it.
var layers = []string{
	"internal/base/cores", "internal/base/manyhash", "chain", "keys", "tx", "api", "internal/base", "internal/genesis", "internal/keyfile",
	"internal/anchor", "internal/anchor/remote", "internal/payments/receiptproof", "internal/payments/wording", "client", "internal/migrate", "internal/export",
	"internal/anchor/group", "internal/anchor/authority", "internal/anchor/attendance", "internal/anchor/service", "internal/anchor/server", "internal/payments", "internal/peer",
	"internal/replica", "internal/signerlink", "internal/backfill", "internal/node", "internal/launch", "scenarios", "internal/lab", "internal/cli",
	"internal/payments/ledger/ledgertest", "internal/lab/devnet/devnettest", "cmd", "examples", "bench", "deploy", "internal/layout",
}

// public is what outside programs import.
var public = []string{"api", "chain", "client", "keys", "tx"}

func under(pkg, folder string) bool { return strings.HasPrefix(pkg+"/", folder+"/") }

func layerOf(t *testing.T, pkg string) int {
	found := -1
	for i, layer := range layers {
		if under(pkg, layer) && (found < 0 || len(layer) > len(layers[found])) {
			found = i
		}
	}
	if found < 0 {
		t.Fatalf("%s is in no layer", pkg)
	}
	return found
}

func goTool(t *testing.T, env []string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", args...)
	command.Env = append(os.Environ(), env...)
	out, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v go %v: %v\n%s", env, args, err, out)
	}
	return string(out)
}

// own keeps the packages of this module, and drops its name from them.
func own(packages string) (kept []string) {
	for pkg := range strings.FieldsSeq(packages) {
		if rest, ok := strings.CutPrefix(pkg, module); ok {
			kept = append(kept, rest)
		}
	}
	return kept
}

func TestImportsPointOneWay(t *testing.T) {
	for line := range strings.Lines(goTool(t, nil, "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...")) {
		packages := own(line)
		for i := 1; i < len(packages); i++ {
			if layerOf(t, packages[i]) > layerOf(t, packages[0]) {
				t.Errorf("%s imports %s, which lies above it", packages[0], packages[i])
			}
		}
	}
}

// They go by a handle's room and slot, and by the ledger's standing for it.
func TestWhatCarriesTransactionsNeverAsksWhatTheyMean(t *testing.T) {
	carriers := []string{module + "internal/payments/pool", module + "internal/peer/...", module + "internal/replica/..."}
	for line := range strings.Lines(goTool(t, nil, append([]string{"list", "-f", `{{.ImportPath}} {{join .Imports " "}}`}, carriers...)...)) {
		if packages := own(line); slices.ContainsFunc(packages, func(pkg string) bool { return under(pkg, "tx") }) {
			t.Errorf("%s imports tx", packages[0])
		}
	}
}

func TestTheClientBringsNoServerSignerOrStore(t *testing.T) {
	barred := []string{"internal/base/disk", "internal/base/reclog", "internal/base/intake"}
	for _, pkg := range own(goTool(t, nil, "list", "-deps", module+"client")) {
		if layerOf(t, pkg) > layerOf(t, "client") || slices.Contains(barred, pkg) {
			t.Errorf("the client brings %s", pkg)
		}
	}
}

func TestAProgramCanNameEveryTypeThatItIsHanded(t *testing.T) {
	for _, pkg := range public {
		names, _ := filepath.Glob(filepath.Join("..", "..", pkg, "*.go")) // the pattern is well formed
		if len(names) == 0 {
			t.Fatalf("%s has no files", pkg)
		}
		for _, name := range names {
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			if !strings.HasSuffix(name, "_test.go") {
				for _, leak := range leaks(file) {
					t.Errorf("%s exports %s, which no other program can import", name, leak)
				}
			}
		}
	}
}

// leaks lists what a file's exported types and signatures name of internal packages.
func leaks(file *ast.File) (found []string) {
	internal := map[string]bool{}
	for _, spec := range file.Imports {
		imported := strings.Trim(spec.Path.Value, `"`)
		internal[path.Base(imported)] = strings.Contains(imported, "/internal/")
	}
	ast.FileExports(file)
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.TypeSpec:
			return !node.Assign.IsValid() // an alias gives the type a name that others can use
		case *ast.ValueSpec, *ast.BlockStmt:
			return false
		case *ast.SelectorExpr:
			if pkg, ok := node.X.(*ast.Ident); ok && internal[pkg.Name] {
				found = append(found, pkg.Name+"."+node.Sel.Name)
			}
		}
		return true
	})
	return found
}
