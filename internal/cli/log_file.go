package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
)

// logFile appends to a path, which it can open again after a rotation.
type logFile struct {
	path  string
	mutex sync.Mutex // guards file
	file  *os.File
}

// openPath keeps the previous file if it fails.
func (l *logFile) openPath() error {
	if err := os.MkdirAll(filepath.Dir(l.path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(l.path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err == nil {
		l.replaceFile(file)
	}
	return err
}

func (l *logFile) replaceFile(file *os.File) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.file.Close() // It fails for the initial nil file, and writes are not buffered.
	l.file = file
}

func (l *logFile) Write(lines []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.file.Write(lines)
}

// reopenOnHangup makes SIGHUP open the path again, unless that is empty, instead of ending the process.
// stop closes the file.
func (l *logFile) reopenOnHangup(logger *slog.Logger) (stop func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	var task sync.WaitGroup
	task.Go(func() {
		for range hangups {
			if l.path == "" {
				logger.Info("SIGHUP is ignored; a change of settings needs a restart")
			} else if err := l.openPath(); err != nil {
				logger.Error("keeping the previous log file", "error", err)
			}
		}
	})
	return func() {
		signal.Stop(hangups)
		close(hangups)
		task.Wait()
		l.replaceFile(nil)
	}
}
