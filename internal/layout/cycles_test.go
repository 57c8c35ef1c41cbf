package layout

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// uses says, by file, which other files of its package it calls, and one name from each.
type uses map[string]map[string]string

func usesIn(folder string, compiled map[string]string) uses {
	positions, files := token.NewFileSet(), []*ast.File(nil)
	for _, name := range must.Get(filepath.Glob(filepath.Join(folder, "*.go"))) {
		if !strings.HasSuffix(name, "_test.go") {
			files = append(files, must.Get(parser.ParseFile(positions, name, nil, 0)))
		}
	}
	open := func(pkg string) (io.ReadCloser, error) { return os.Open(compiled[pkg]) }
	info, config := types.Info{Uses: map[*ast.Ident]types.Object{}}, types.Config{Importer: importer.ForCompiler(positions, "gc", open)}
	must.Get(config.Check(folder, positions, files, &info))
	found := uses{}
	for name, object := range info.Uses {
		from, to := positions.Position(name.Pos()).Filename, positions.Position(object.Pos()).Filename
		if _, isCall := object.(*types.Func); isCall && to != "" && to != from {
			if found[from] == nil {
				found[from] = map[string]string{}
			}
			found[from][to] = name.Name
		}
	}
	return found
}

// path returns the calls that lead from one file to another, or nil.
func (u uses) path(from, to string, seen map[string]bool) []string {
	seen[from] = true
	for next, name := range u[from] {
		step := []string{name + " in " + filepath.Base(next)}
		if next == to {
			return step
		} else if seen[next] {
			continue
		} else if rest := u.path(next, to, seen); rest != nil {
			return slices.Concat(step, rest)
		}
	}
	return nil
}

func TestTheClientsFilesCallOneWay(t *testing.T) {
	checked, compiled := 0, map[string]string{}
	for line := range strings.Lines(goTool(t, nil, "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", module+"client")) {
		pkg, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		compiled[pkg] = file
	}
	for folder := range strings.Lines(goTool(t, nil, "list", "-f", "{{.Dir}}", module+"client/...")) {
		u := usesIn(strings.TrimSpace(folder), compiled)
		checked += len(u)
		for file := range u {
			if cycle := u.path(file, file, map[string]bool{}); cycle != nil {
				t.Errorf("%s calls %s", file, strings.Join(cycle, ", which calls "))
			}
		}
	}
	if checked == 0 {
		t.Error("no file calls another")
	}
}
