package process

import "syscall"

// Windows can send no signal but SIGKILL, so Pause and Resume fail with its error, and Stop ends by killing.
const pauseSignal, resumeSignal syscall.Signal = -1, -2

func attributes() *syscall.SysProcAttr { return nil }
