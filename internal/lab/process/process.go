// Package process owns the child processes of a local cluster: starting them
// with a log file, signalling them, and making sure that none outlives its parent.
package process

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// stopGrace is how long a process gets to shut down before it is killed.
const stopGrace = 10 * time.Second

// A Process is a running or finished child.
type Process struct {
	cmd     *exec.Cmd
	logPath string
	done    chan struct{}
	ended   atomic.Bool
	paused  atomic.Bool
}

// Start runs binary with its output appended to logPath, and env added to its environment.
func Start(logPath string, env []string, binary string, args ...string) (*Process, error) {
	return launch(func() error { return nil }, logPath, env, binary, args)
}

// launch calls prepare on the goroutine that then starts the child and waits for it.
func launch(prepare func() error, logPath string, env []string, binary string, args []string) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(binary, args...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(os.Environ(), env...)
	cmd.SysProcAttr = attributes()
	p := &Process{cmd: cmd, logPath: logPath, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		defer close(p.done)
		// Linux kills a child when the thread that started it ends, so no Disk may get hold of this one.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := prepare()
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		_ = cmd.Wait() // the outcome is in ProcessState
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// PID returns the process's ID.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Done is closed when the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// Running reports whether the process exists. A nil Process does not.
func (p *Process) Running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Active reports whether the process is running and not paused.
func (p *Process) Active() bool { return p.Running() && !p.paused.Load() }

// Failure says how the process ended, if it has and neither Kill nor Stop ended it.
func (p *Process) Failure() error {
	if p == nil || p.Running() || p.ended.Load() {
		return nil
	}
	return p.describeEnd()
}

func (p *Process) describeEnd() error {
	return fmt.Errorf("%s; its log ends:\n%s", p.cmd.ProcessState, p.logTail())
}

func (p *Process) logTail() []byte {
	const tailBytes = 1500
	log, err := os.Open(p.logPath)
	if err != nil {
		return []byte(err.Error())
	}
	defer log.Close()
	_, _ = log.Seek(-tailBytes, io.SeekEnd) // a shorter log is read whole
	tail, _ := io.ReadAll(log)
	return bytes.TrimSpace(tail)
}

// Pause freezes the process with its sockets open.
func (p *Process) Pause() error { return p.signal(pauseSignal) }

// Resume wakes a paused process.
func (p *Process) Resume() error { return p.signal(resumeSignal) }

func (p *Process) signal(s syscall.Signal) error {
	if !p.Running() {
		return errors.New("it is not running")
	}
	if s != syscall.SIGKILL { // a paused process dies without waking
		p.paused.Store(s == pauseSignal)
	}
	return p.cmd.Process.Signal(s)
}

// Kill ends the process without warning, and waits until it is gone.
func (p *Process) Kill() {
	if p.Running() {
		p.ended.Store(true)
		_ = p.signal(syscall.SIGKILL) // fails only if it has just exited
		<-p.done
	}
}

// Stop asks the process to shut down, and kills it if it takes too long. The
// error says that the shutdown was not clean.
func (p *Process) Stop() error {
	if !p.Running() {
		return nil
	}
	p.ended.Store(true)
	_ = p.signal(syscall.SIGTERM) // fails only if it has just exited
	_ = p.Resume()
	select {
	case <-p.done:
	case <-time.After(stopGrace):
		p.Kill()
	}
	if !p.cmd.ProcessState.Success() {
		return p.describeEnd()
	}
	return nil
}
