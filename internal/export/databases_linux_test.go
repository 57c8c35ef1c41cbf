package export_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// duckDB returns a function that runs SQL on the view "postings" of a folder, and gives its rows with commas.
func duckDB(t *testing.T, dir string) func(sql string) string {
	if _, err := exec.LookPath("duckdb"); err != nil {
		t.Skip("it needs duckdb on the PATH")
	}
	return func(sql string) string {
		view := fmt.Sprintf("create view postings as from '%s/*/*.parquet';", dir)
		out, err := exec.CommandContext(t.Context(), "duckdb", "-init", os.DevNull, "-csv", "-noheader", "-nullvalue", "", "-c", view+sql).Output()
		if failure, failed := err.(*exec.ExitError); failed { //nolint:errorlint // Output does not wrap it
			t.Fatalf("%s\n%s", sql, failure.Stderr)
		}
		must.Pass(t, err)
		return strings.TrimSpace(string(out))
	}
}

// A postgres is a server of one test's own, which listens only on a socket in its folder.
type postgres struct {
	t        *testing.T
	bin, dir string
	url      string
	server   *exec.Cmd
}

func startPostgres(t *testing.T) *postgres {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // where Debian has it
	if onPath, err := exec.LookPath("initdb"); err == nil {
		found = append(found, onPath)
	}
	if len(found) == 0 || testing.Short() {
		t.Skip("it runs PostgreSQL, and needs its initdb")
	}
	// A test's own folder has too long a path for a socket, and is closed to other users.
	p := &postgres{t: t, bin: filepath.Dir(must.Get(filepath.EvalSymlinks(found[len(found)-1]))), dir: must.Get(os.MkdirTemp("", "postgres"))}
	p.url = "postgres://kestrel@/postgres?host=" + p.dir
	t.Cleanup(func() { p.crash(); os.RemoveAll(p.dir) })
	if os.Geteuid() == 0 {
		must.Pass(t, os.Chown(p.dir, nobody, nobody))
	}
	if out, err := p.command("initdb", "-U", "kestrel", "--auth=trust", "--no-sync", "--no-locale").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	p.start()
	return p
}

// nobody runs the server in place of root, whom it refuses.
const nobody = 65534

func (p *postgres) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(p.bin, name), append([]string{"-D", filepath.Join(p.dir, "data")}, args...)...)
	cmd.Dir, cmd.SysProcAttr = p.dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}
	if os.Geteuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	return cmd
}

func (p *postgres) start() {
	p.server = p.command("postgres", "-k", p.dir, "-c", "listen_addresses=", "-c", "fsync=off", "-c", "shared_buffers=16MB", "-c", "dynamic_shared_memory_type=mmap")
	p.server.Stderr = must.Get(os.OpenFile(filepath.Join(p.dir, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	defer p.server.Stderr.(*os.File).Close()
	must.Pass(p.t, p.server.Start())
	devnettest.Eventually(p.t, "PostgreSQL answer", func() bool {
		conn, err := pgx.Connect(p.t.Context(), p.url)
		return err == nil && conn.Close(p.t.Context()) == nil
	})
}

// crash ends the server with no checkpoint.
func (p *postgres) crash() {
	if p.server != nil && p.server.Process != nil {
		_ = p.server.Process.Signal(syscall.SIGQUIT)
		_ = p.server.Wait()
	}
}

// query gives rows as duckDB does.
func (p *postgres) query(sql string) string {
	p.t.Helper()
	conn := must.Get(pgx.Connect(p.t.Context(), p.url))
	defer conn.Close(context.Background())
	results, err := conn.PgConn().Exec(p.t.Context(), sql).ReadAll()
	must.Pass(p.t, err)
	var lines []string
	for _, row := range results[len(results)-1].Rows {
		var cells []string
		for _, cell := range row {
			cells = append(cells, string(cell))
		}
		lines = append(lines, strings.Join(cells, ","))
	}
	return strings.Join(lines, "\n")
}
