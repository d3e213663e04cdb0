package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
)

const (
	barWidth = 24
	// LogEvery is the time between lines of progress where there is no terminal to redraw.
	LogEvery = 5 * time.Second
)

// ProgressBar shows on standard error how far a long command has come.
type ProgressBar struct {
	out      io.Writer
	terminal bool
	logged   time.Time

	stage string
	began time.Time // This is when the stage began.
	first int       // This much was done by then.
}

func NewProgressBar(cmd *cobra.Command) *ProgressBar {
	info, err := os.Stderr.Stat()
	return &ProgressBar{out: cmd.ErrOrStderr(), terminal: err == nil && info.Mode()&os.ModeCharDevice != 0, logged: time.Now()}
}

func (b *ProgressBar) Show(stage string, done, total int) {
	now := time.Now()
	if stage != b.stage {
		b.stage, b.began, b.first = stage, now, done
	}
	filled := barWidth * min(done, total) / max(total, 1)
	line := fmt.Sprintf("%s [%s%s] %d/%d", stage, strings.Repeat("#", filled), strings.Repeat(".", barWidth-filled), done, total)
	if done > total { // The total is not known yet.
		line = fmt.Sprintf("%s %d", stage, done)
	} else if done > b.first && done < total {
		left := now.Sub(b.began).Seconds() * float64(total-done) / float64(done-b.first)
		line += fmt.Sprintf(", %s left", time.Duration(left+1)*time.Second)
	}
	if b.terminal {
		fmt.Fprint(b.out, "\r", line, "\x1b[K")
	} else if now.Sub(b.logged) >= LogEvery {
		b.logged = now
		fmt.Fprintln(b.out, line)
	}
}

// Clear makes room for other output.
func (b *ProgressBar) Clear() {
	if b.terminal {
		fmt.Fprint(b.out, "\r\x1b[K")
	}
}

// ShowProgress runs a job that checks files and then writes them, with a bar.
func ShowProgress(cmd *cobra.Command, job func(*enrolment.Progress) error) (written int, took time.Duration, err error) {
	var p enrolment.Progress
	bar, start, ticks, done := NewProgressBar(cmd), time.Now(), time.Tick(100*time.Millisecond), make(chan error)
	defer bar.Clear()
	go func() { done <- job(&p) }()
	for {
		select {
		case <-ticks:
			if checked, total := int(p.Checked.Load()), int(p.Total.Load()); checked < total {
				bar.Show("checking", checked, total)
			} else {
				bar.Show("writing", int(p.Written.Load()), total)
			}
		case err := <-done:
			if written = int(p.Written.Load()); err != nil {
				err = fmt.Errorf("%w (%d of %d written)", err, written, p.Total.Load())
			}
			return written, time.Since(start).Round(time.Millisecond), err
		}
	}
}
