package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"shardwalk/internal/inventory"
	"shardwalk/internal/mirror"
	"shardwalk/internal/system/timing"
)

// syncEventNames has what is done about each kind of event, and the difference that caused it.
var syncEventNames = map[mirror.EventKind]struct{ action, reason string }{
	mirror.Added: {"copy", "missing"}, mirror.Replaced: {"copy", "different"}, mirror.Deleted: {"delete", "extra"},
	mirror.Failed: {action: "error"}, mirror.Warned: {action: "warning"},
}

// syncOutput prints one run.
type syncOutput struct {
	mode      mirror.Mode
	useJSON   bool
	progress  mirror.Progress
	startTime time.Time
	stop      func()

	mutex  sync.Mutex // guards the fields below
	stdout *bufio.Writer
	stderr io.Writer
	// bar is nil unless standard error is a terminal.
	bar *progressbar.ProgressBar
	// sharesTerminal means that the bar must be cleared before standard output is written.
	sharesTerminal bool
}

func startSyncOutput(command *cobra.Command, mode mirror.Mode, useJSON bool) *syncOutput {
	o := &syncOutput{mode: mode, useJSON: useJSON, startTime: time.Now(), stdout: bufio.NewWriter(command.OutOrStdout()), stderr: command.ErrOrStderr()}
	if isTerminal(o.stderr) {
		o.bar, o.sharesTerminal = newProgressBar(o.stderr), isTerminal(command.OutOrStdout())
	}
	o.stop = timing.RunPeriodically(progressBarInterval, func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if _ = o.stdout.Flush(); o.bar != nil { // finish reports a failure.
			o.bar.Describe(o.formatProgress())
			_ = o.bar.Add(1) // Terminal output has no recovery path.
		}
	})
	return o
}

func (o *syncOutput) formatProgress() string {
	byteCount := o.progress.ByteCount.Load()
	return fmt.Sprintf("%s listed, %s of %s done, %s at %s/s", humanize.Comma(o.progress.ListedCount.Load()),
		humanize.Comma(o.progress.FinishedCount.Load()), humanize.Comma(o.progress.PlannedCount.Load()),
		humanize.IBytes(uint64(byteCount)), humanize.IBytes(uint64(float64(byteCount)/time.Since(o.startTime).Seconds())))
}

func (o *syncOutput) clearBar() {
	if o.bar != nil {
		_ = o.bar.Clear() // Terminal output has no recovery path.
	}
}

func (o *syncOutput) writeEvent(event mirror.Event) {
	if event.Err == nil && !o.useJSON && o.mode == mirror.Write {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if event.Err != nil || o.sharesTerminal {
		o.clearBar()
	}
	names, name := syncEventNames[event.Kind], []byte(event.Name)
	switch {
	case event.Err != nil:
		message, subject := event.Err.Error(), ""
		if event.Name != "" || event.Kind == mirror.Failed {
			subject = string(inventory.AppendText(nil, name)) + ": "
		}
		// A message may have a path, and so any character of a key.
		fmt.Fprintf(o.stderr, "%s: %s%s\n", names.action, subject, inventory.AppendText(nil, []byte(message)))
		if o.useJSON {
			fmt.Fprintf(o.stdout, `{"action":"%s","key":%s,"message":%s}`+"\n", names.action, quoteJSON(event.Name), quoteJSON(message))
		}
	case o.useJSON:
		fmt.Fprintf(o.stdout, `{"action":"%s","key":%s,"size":%d,"reason":"%s"}`+"\n", names.action, quoteJSON(event.Name), event.Size, names.reason)
	case o.mode == mirror.Check:
		fmt.Fprintf(o.stdout, "%s\t%s\n", names.reason, inventory.AppendText(nil, name))
	default:
		fmt.Fprintf(o.stdout, "%s\t%s\n", names.action, inventory.AppendText(nil, name))
	}
	if o.sharesTerminal {
		_ = o.stdout.Flush() // finish reports a failure.
	}
}

// quoteJSON also accepts a file name that is not UTF-8.
func quoteJSON(text string) []byte {
	return inventory.AppendJSON(nil, []byte(strings.ToValidUTF8(text, "\ufffd")))
}

func (o *syncOutput) formatSummary(summary *mirror.Summary) string {
	copied := fmt.Sprintf("%s objects (%s)", humanize.Comma(summary.CopiedCount), humanize.IBytes(uint64(summary.CopiedBytes)))
	parts := []string{fmt.Sprintf(map[mirror.Mode]string{
		mirror.Write: "copied %s, deleted %s", mirror.DryRun: "would copy %s, would delete %s", mirror.Check: "%s missing or different, %s extra",
	}[o.mode], copied, humanize.Comma(summary.DeletedCount)), humanize.Comma(summary.UnchangedCount) + " unchanged"}
	for _, remark := range []struct {
		count int64
		label string
	}{{summary.KeptCount, "kept that the source lacks"}, {summary.SkippedCount, "skipped that changed meanwhile"}, {summary.FailedCount, "failed"}} {
		if remark.count > 0 {
			parts = append(parts, humanize.Comma(remark.count)+" "+remark.label)
		}
	}
	text := fmt.Sprintf("%s, in %.1f s", strings.Join(parts, ", "), time.Since(o.startTime).Seconds())
	if summary.InexactReason != "" {
		text += "; the listing of the source is not exact: " + summary.InexactReason
	}
	return text
}

// finish prints the summary, if there is one, and returns the error of the command.
func (o *syncOutput) finish(summary *mirror.Summary, err error) error {
	o.stop()
	if o.clearBar(); summary == nil {
		return cmp.Or(err, o.stdout.Flush())
	}
	if differenceCount := summary.CopiedCount + summary.DeletedCount; err == nil && o.mode == mirror.Check && differenceCount > 0 {
		err = fmt.Errorf("the source and the destination differ in %d of the keys", differenceCount)
	}
	var encodeErr error
	if o.useJSON {
		line := struct {
			Action string `json:"action"`
			*mirror.Summary
			Seconds float64 `json:"seconds"`
			Error   string  `json:"error,omitempty"`
		}{Action: "summary", Summary: summary, Seconds: float64(time.Since(o.startTime).Milliseconds()) / 1000}
		if err != nil {
			line.Error = err.Error()
		}
		encodeErr = json.NewEncoder(o.stdout).Encode(line)
	}
	err = cmp.Or(err, encodeErr, o.stdout.Flush())
	fmt.Fprintln(o.stderr, o.formatSummary(summary))
	return err
}
