package cli

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/shared/logqueue"
)

// QueueOutput is for a command that must keep running whatever becomes of the reader of its output.
// It returns the queue of standard error.
func QueueOutput(cmd *cobra.Command) *logqueue.Writer {
	// Ignoring the signal would do as well, but child processes would inherit that.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	cmd.SetOut(QueueTo(os.Stdout))
	stderr := QueueTo(os.Stderr)
	cmd.SetErr(stderr)
	log.SetOutput(stderr)
	return stderr
}

func QueueTo(f *os.File) *logqueue.Writer {
	return logqueue.New(f, func(bytes int) { slog.Warn("dropped output that was not being read", "bytes", bytes) })
}

// LogOptions has each error logged as its message. The text handler would use %+v, with which Pebble's errors print their stack traces.
func LogOptions(level slog.Level) *slog.HandlerOptions {
	return &slog.HandlerOptions{Level: level, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if err, ok := a.Value.Any().(error); ok {
			return slog.String(a.Key, err.Error())
		}
		if named, ok := a.Value.Any().(fmt.Stringer); ok && a.Value.Kind() == slog.KindAny && reflect.TypeOf(named).Kind() == reflect.Struct {
			return slog.String(a.Key, named.String()) // The JSON handler would print only its exported fields.
		}
		return a
	}}
}

// LogThrough makes a handler that writes to the queue the default. It syncs the queue after each error,
// since the process may be about to exit or panic because of that.
func LogThrough(queue *logqueue.Writer, handler slog.Handler) {
	afterErrors := slog.NewTextHandler(syncer{queue}, &slog.HandlerOptions{Level: slog.LevelError})
	slog.SetDefault(slog.New(slog.NewMultiHandler(handler, afterErrors)))
}

// syncer syncs a queue in place of each write.
type syncer struct{ queue *logqueue.Writer }

func (s syncer) Write(p []byte) (int, error) {
	s.queue.Sync()
	return len(p), nil
}

// services outlast SIGHUP, which log rotation and reloads send to every daemon.
var services = []string{"serve", "agent", "gateway", "page", "follow"}

// catchHangups keeps SIGHUP from killing a command halfway. Any command but a service has lost its terminal, and ends as on SIGTERM.
func catchHangups(cmd *cobra.Command) {
	if signal.Ignored(syscall.SIGHUP) { // It runs under nohup.
		return
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	ctx, end := context.WithCancelCause(cmd.Context())
	cmd.SetContext(ctx)
	go func() {
		for range hangups {
			if slices.Contains(services, cmd.Name()) {
				slog.Info("ignoring SIGHUP: there is nothing to reload, and SIGTERM stops this process")
			} else {
				end(errors.New("hangup signal received"))
			}
		}
	}()
}
