package layout

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

var (
	fenced  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	quoted  = regexp.MustCompile("`[^`\n]*`")
	link    = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading = regexp.MustCompile(`(?m)^#+ (.*)`)
	// GitHub drops all but these from a heading to make its anchor.
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
	citedPage   = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.(md|patch)(#[\w-]+)?`)
	citedCode   = regexp.MustCompile("`((?:internal|cmd|bench)/[\\w/.-]*\\w|[\\w/]+\\.go)/?`")
	citedTest   = regexp.MustCompile("`(?:\\w+\\.)?(Test[A-Z]\\w+)`")
	testName    = regexp.MustCompile(`\n(?:func|type) (Test\w+)`)
)

var tree = os.DirFS("../..")

// paths lists the files and folders of the tree, without what tools leave in it.
var paths = sync.OnceValue(func() (all []string) {
	must.Do(fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "node_modules", "dist"}, entry.Name()) {
			return fs.SkipDir
		}
		all = append(all, name)
		return err
	}))
	return all
})

func filesEndingIn(ends ...string) map[string]string {
	texts := map[string]string{}
	for _, name := range paths() {
		if slices.ContainsFunc(ends, func(end string) bool { return strings.HasSuffix(name, end) }) {
			texts[name] = string(must.Get(fs.ReadFile(tree, name)))
		}
	}
	return texts
}

// resolves reports whether a file exists, and has the heading that follows a #.
func resolves(target string) bool {
	name, anchor, _ := strings.Cut(target, "#")
	if name = path.Clean(name); anchor == "" {
		return slices.Contains(paths(), name)
	}
	text, _ := fs.ReadFile(tree, name) // a missing file has no headings
	return slices.ContainsFunc(heading.FindAllStringSubmatch(fenced.ReplaceAllString(string(text), ""), -1), func(title []string) bool {
		return anchor == strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-")
	})
}

func TestLinksResolve(t *testing.T) {
	for name, text := range filesEndingIn(".md") {
		for _, found := range link.FindAllStringSubmatch(quoted.ReplaceAllString(fenced.ReplaceAllString(text, ""), ""), -1) {
			target := path.Dir(name) + "/" + found[1]
			if found[1][0] == '#' {
				target = name + found[1]
			}
			if !resolves(target) {
				t.Errorf("%s links to %s, which is not there", name, found[1])
			}
		}
	}
}

func TestCodeCitesPagesThatExist(t *testing.T) {
	for name, text := range filesEndingIn(".go", ".ts", ".js", ".yml", ".yaml", ".service") {
		for _, page := range citedPage.FindAllString(text, -1) {
			if !resolves(page) {
				t.Errorf("%s cites %s, which is not there", name, page)
			}
		}
	}
}

// The journal and the reports of bugs are left out, since they tell of code as it was.
func TestTheManualCitesCodeThatExists(t *testing.T) {
	declared := map[string]bool{}
	for _, text := range filesEndingIn(".go") {
		for _, found := range testName.FindAllStringSubmatch(text, -1) {
			declared[found[1]] = true
		}
	}
	for name, text := range filesEndingIn(".md") {
		if under(name, "journal") || under(name, "internal/lab/openbug/testdata") {
			continue
		}
		for _, found := range citedCode.FindAllStringSubmatch(text, -1) {
			if !slices.ContainsFunc(paths(), func(p string) bool { return strings.HasSuffix("/"+p, "/"+found[1]) }) {
				t.Errorf("%s cites %s, which is not there", name, found[1])
			}
		}
		for _, found := range citedTest.FindAllStringSubmatch(text, -1) {
			if !declared[found[1]] {
				t.Errorf("%s cites %s, which is not there", name, found[1])
			}
		}
	}
}
