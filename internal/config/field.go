package config

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// ByteSize is a byte count. Its text form is a number with an optional unit, such as 256MiB.
type ByteSize int64

// Units of ByteSize.
const (
	KiB ByteSize = 1 << 10
	MiB ByteSize = 1 << 20
	GiB ByteSize = 1 << 30
)

// String uses the largest unit that represents the size exactly.
func (s ByteSize) String() string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for s != 0 && s%KiB == 0 && len(units) > 1 {
		s, units = s/KiB, units[1:]
	}
	return strconv.FormatInt(int64(s), 10) + units[0]
}

// zeroUnitsPattern shortens 1h0m0s to 1h, and 15m0s to 15m.
var zeroUnitsPattern = regexp.MustCompile(`(h)0m0s$|(m)0s$`)

// hexBytes is a fixed-length byte string whose text form is hexadecimal.
type hexBytes []byte

// Field binds a key of a configuration file to a variable. It implements pflag.Value, so a file and
// a command-line flag share one parser.
type Field struct {
	// Key is the dotted name in the file.
	Key  string
	Help string
	// target is a *bool, *int, *ByteSize, *time.Duration, *string, *[]string, *NameList or hexBytes.
	target any
}

// NewSizeFlag returns the value of a command-line flag that no configuration file has.
func NewSizeFlag(target *ByteSize) Field { return Field{target: target} }

// GetFlagName returns the field's command-line flag, without the leading dashes.
func (f Field) GetFlagName() string { return strings.NewReplacer(".", "-", "_", "-").Replace(f.Key) }

const listType = "strings"

// Type names the kind of value in help texts.
func (f Field) Type() string {
	switch f.target.(type) {
	case *bool:
		return "bool"
	case *int:
		return "int"
	case *ByteSize:
		return "size"
	case *time.Duration:
		return "duration"
	case *[]string, *NameList:
		return listType
	default:
		return "string"
	}
}

// Set parses text into the variable. A list gains one element.
func (f Field) Set(text string) error {
	text = strings.TrimSpace(text)
	var err error
	switch target := f.target.(type) {
	case *bool:
		if *target, err = strconv.ParseBool(text); err != nil {
			return fmt.Errorf("%q is not a boolean: write true or false", text)
		}
	case *int:
		if *target, err = strconv.Atoi(text); err != nil || *target < 0 {
			return fmt.Errorf("%q is not a non-negative integer", text)
		}
	case *ByteSize:
		// ParseBytes drops commas, which would read the decimal "1,5GiB" as 15GiB.
		size, err := humanize.ParseBytes(text)
		if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
			return fmt.Errorf(`%q is not a size: write a byte count, or a number with a unit such as "256MiB"`, text)
		}
		*target = ByteSize(size)
	case *time.Duration:
		if *target, err = time.ParseDuration(strings.ReplaceAll(strings.ToLower(text), " ", "")); err != nil || *target <= 0 {
			return fmt.Errorf(`%q is not a positive duration: write a number with a unit, such as "90s", "15m" or "24h"`, text)
		}
	case *string:
		*target = text
	case *[]string:
		*target = append(*target, text)
	case *NameList:
		return target.AddNames(text)
	case hexBytes:
		// The text may be a secret, so the message omits it.
		decoded, err := hex.DecodeString(text)
		if err != nil || len(decoded) != len(target) {
			return fmt.Errorf("expected the %d hexadecimal digits that \"shardwalk init\" generated", 2*len(target))
		}
		copy(target, decoded)
	default:
		return errors.New("unsupported field type")
	}
	return nil
}

// String returns the text that Set parses to the current value.
func (f Field) String() string {
	switch target := f.target.(type) {
	case *bool:
		return strconv.FormatBool(*target)
	case *int:
		return strconv.Itoa(*target)
	case *time.Duration:
		return zeroUnitsPattern.ReplaceAllString(target.String(), "$1$2")
	case fmt.Stringer:
		return target.String()
	case *string:
		return *target
	case hexBytes:
		return hex.EncodeToString(target)
	default:
		return ""
	}
}

// formatTOML returns the value as a TOML literal.
func (f Field) formatTOML() string {
	switch target := f.target.(type) {
	case *bool, *int:
		return f.String()
	case *NameList:
		return Field{target: (*[]string)(target)}.formatTOML()
	case *[]string:
		elements := make([]string, len(*target))
		for index, element := range *target {
			elements[index] = strconv.Quote(element)
		}
		return "[" + strings.Join(elements, ", ") + "]"
	default:
		return strconv.Quote(f.String())
	}
}
