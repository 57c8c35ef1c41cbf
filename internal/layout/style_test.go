package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// An effect that hides in front of a condition is easily missed, and reads as though it depended on it.
func TestNoIfActsInItsFirstClause(t *testing.T) {
	files := token.NewFileSet()
	check := func(name string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, name, nil, 0)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if statement, ok := node.(*ast.IfStmt); ok && statement.Init != nil && !setsOnlyVariables(statement.Init) {
				t.Errorf("%s: give the first clause a line of its own", files.Position(statement.Pos()))
			}
		}
		return nil
	}
	for _, folder := range []string{"../replica", "../payments"} {
		if err := filepath.WalkDir(folder, check); err != nil {
			t.Fatal(err)
		}
	}
}

// setsOnlyVariables is false for a bare call, a send, a count, and an assignment to a field or an element.
func setsOnlyVariables(statement ast.Stmt) bool {
	assignment, ok := statement.(*ast.AssignStmt)
	return ok && !slices.ContainsFunc(assignment.Lhs, func(target ast.Expr) bool {
		_, plain := target.(*ast.Ident)
		return !plain
	})
}

// The rigs are left out, since a liar must be able to mix any fields.
func TestSendersUseTheTypesOfSubjects(t *testing.T) {
	for name, text := range filesEndingIn(".go") {
		if !strings.HasSuffix(name, "_test.go") && !under(name, "internal/lab") && strings.Contains(text, "wire.Message{") {
			t.Errorf("%s fills in a wire.Message; use wire.About or wire.News", name)
		}
	}
}
