package simulation

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"

	"shardwalk/internal/cluster/layout"
	"shardwalk/internal/cluster/rpc"
	"shardwalk/internal/cluster/rpc/rpctest"
	"shardwalk/internal/disk/diskapi"
	"shardwalk/internal/record"
)

// trace records a run's faults, requests, log lines and messages. Messages are decoded only for a failed run.
type trace struct {
	startTime time.Time

	mutex       sync.Mutex // guards the fields below
	entries     []traceEntry
	lastInstant time.Duration
	usedMethods map[rpc.MethodID]struct{}
}

// traceEntry is a message if text is empty.
type traceEntry struct {
	time     time.Duration
	text     string
	envelope rpctest.Envelope
	action   rpctest.Action
}

func newTrace() *trace {
	return &trace{startTime: time.Now(), usedMethods: map[rpc.MethodID]struct{}{}}
}

// takeInstant returns the time since the start, made strictly increasing: many events share a simulated instant.
func (t *trace) takeInstant() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastInstant = max(t.lastInstant+1, time.Since(t.startTime))
	return t.lastInstant
}

func (t *trace) addEntry(entry traceEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry.time = time.Since(t.startTime)
	t.entries = append(t.entries, entry)
	if entry.text == "" && !entry.envelope.IsReply {
		t.usedMethods[entry.envelope.Method] = struct{}{}
	}
}

func (t *trace) listUsedMethods() []rpc.MethodID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Sorted(maps.Keys(t.usedMethods))
}

// findLine returns the first event or log line that contains substring, or "".
func (t *trace) findLine(substring string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range t.entries {
		if strings.Contains(entry.text, substring) {
			return fmt.Sprint(entry.time, " ", entry.text)
		}
	}
	return ""
}

// countLines returns the number of events and log lines that contain substring.
func (t *trace) countLines(substring string) (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range t.entries {
		if strings.Contains(entry.text, substring) {
			count++
		}
	}
	return count
}

// getLastTime returns the time of the last entry.
func (t *trace) getLastTime() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.entries) == 0 {
		return 0
	}
	return t.entries[len(t.entries)-1].time
}

func (t *trace) addEvent(format string, arguments ...any) {
	t.addEntry(traceEntry{text: "* " + fmt.Sprintf(format, arguments...)})
}

func (t *trace) addMessage(envelope rpctest.Envelope, action rpctest.Action) {
	t.addEntry(traceEntry{envelope: envelope, action: action})
}

// Write receives the nodes' log lines.
func (t *trace) Write(line []byte) (int, error) {
	_, text, _ := strings.Cut(strings.TrimSpace(string(line)), " ") // The first field is the time.
	t.addEntry(traceEntry{text: text})
	return len(line), nil
}

func (t *trace) newLogger(node layout.NodeIndex) *slog.Logger {
	return slog.New(slog.NewTextHandler(t, &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", node)
}

// saveTrace writes recorded to a temporary file, and returns a description of the run with the file's path.
func saveTrace(s *scenario, recorded *trace) string {
	file, err := os.CreateTemp("", fmt.Sprintf("shardwalk-seed-%d-*.trace", s.seed))
	if err == nil {
		defer file.Close()
		fmt.Fprintln(file, s)
		if err = recorded.writeText(file); err == nil {
			return fmt.Sprintf("%v\ntrace: %s", s, file.Name())
		}
	}
	return fmt.Sprintf("%v\ncannot write the trace: %v", s, err)
}

// writeText omits the end of a run in which nodes loop, which would take gigabytes.
func (t *trace) writeText(destination io.Writer) error {
	const maxEntryCount = 200_000
	t.mutex.Lock()
	defer t.mutex.Unlock()
	output, formats := bufio.NewWriter(destination), newMessageFormats()
	for _, entry := range t.entries[:min(len(t.entries), maxEntryCount)] {
		if entry.text == "" {
			entry.text = formats.describe(entry.envelope) + [...]string{rpctest.Drop: " DROPPED", rpctest.Hold: " HELD"}[entry.action]
		}
		fmt.Fprintf(output, "%.6f %s\n", entry.time.Seconds(), entry.text)
	}
	return output.Flush()
}

type messageFormat struct {
	name           string
	request, reply reflect.Type
}

type messageFormats map[rpc.MethodID]messageFormat

func addFormat[Request, Reply any](formats messageFormats, name string, method rpc.Method[Request, Reply]) {
	formats[method.ID] = messageFormat{name, reflect.TypeFor[Request](), reflect.TypeFor[Reply]()}
}

func newMessageFormats() messageFormats {
	formats := messageFormats{}
	addFormat(formats, "Reserve", diskapi.Reserve)
	addFormat(formats, "Prepare", diskapi.Prepare)
	addFormat(formats, "Commit", diskapi.Commit)
	addFormat(formats, "Read", diskapi.Read)
	addFormat(formats, "ReadPayload", diskapi.ReadPayload)
	addFormat(formats, "WriteBack", diskapi.WriteBack)
	addFormat(formats, "StorePayload", diskapi.StorePayload)
	addFormat(formats, "WriteSegment", diskapi.WriteSegment)
	addFormat(formats, "ReadSegment", diskapi.ReadSegment)
	addFormat(formats, "Lease", diskapi.Lease)
	addFormat(formats, "LockKey", diskapi.LockKey)
	addFormat(formats, "DiscardPrepare", diskapi.DiscardPrepare)
	addFormat(formats, "Scan", diskapi.Scan)
	addFormat(formats, "Changes", diskapi.Changes)
	addFormat(formats, "Inspect", diskapi.Inspect)
	addFormat(formats, "Register", diskapi.Register)
	addFormat(formats, "ListOrphanMarks", diskapi.ListOrphanMarks)
	addFormat(formats, "Lookup", diskapi.Lookup)
	addFormat(formats, "Advance", diskapi.Advance)
	addFormat(formats, "ListOrphans", diskapi.ListOrphans)
	addFormat(formats, "Reopen", diskapi.Reopen)
	addFormat(formats, "Heartbeat", diskapi.Heartbeat)
	return formats
}

func (f messageFormats) describe(envelope rpctest.Envelope) string {
	format, isKnown := f[envelope.Method]
	if !isKnown {
		format.name = fmt.Sprint("method", envelope.Method)
	}
	messageType := format.request
	if envelope.IsReply {
		format.name, messageType = format.name+"Reply", format.reply
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d>%d %s ", envelope.From, envelope.To, format.name)
	switch {
	case envelope.Err != nil:
		fmt.Fprint(&text, "error: ", envelope.Err)
	case isKnown:
		message := reflect.New(messageType)
		_, _ = message.Interface().(rpc.Message).UnmarshalMsg(envelope.Payload) // The sender's codec produced it.
		writeValue(&text, "", message.Elem())
	default:
		_, _ = msgp.UnmarshalAsJSON(&text, envelope.Payload) // As above.
	}
	return text.String()
}

// writeValue is like the verb %+v, but omits zero fields, decodes runs and shortens data.
func writeValue(text *strings.Builder, fieldName string, value reflect.Value) {
	switch typed := value.Interface().(type) {
	case record.Record:
		fmt.Fprintf(text, "(kind=%d %d %v)", typed.Kind, typed.Version.Counter, typed.Version.WriteID)
	case fmt.Stringer:
		text.WriteString(typed.String())
	case []byte:
		if fieldName != "Run" {
			fmt.Fprintf(text, "%dB", len(typed))
			return
		}
		for reader := record.NewRunReader(typed); reader.Next(); {
			fmt.Fprint(text, " ", record.Key(reader.Key))
			writeValue(text, "", reflect.ValueOf(reader.Record))
		}
	default:
		writeComposite(text, value)
	}
}

func writeComposite(text *strings.Builder, value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		text.WriteString("{")
		for field, content := range value.Fields() {
			if !content.IsZero() {
				fmt.Fprintf(text, "%s:", field.Name)
				writeValue(text, field.Name, content)
				text.WriteString(" ")
			}
		}
		text.WriteString("}")
	case reflect.Slice:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			fmt.Fprintf(text, "%dB", value.Len())
			return
		}
		text.WriteString("[")
		for index := range value.Len() {
			writeValue(text, "", value.Index(index))
			text.WriteString(" ")
		}
		text.WriteString("]")
	default:
		encoded, _ := json.Marshal(value.Interface()) // Messages hold only plain data.
		text.Write(encoded)
	}
}
