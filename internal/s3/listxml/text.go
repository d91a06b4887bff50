package listxml

import (
	"encoding/binary"
	"math/bits"
	"strconv"
	"time"

	"shardwalk/internal/block"
)

const upperHex = "0123456789ABCDEF"

// isEscaped is true at each byte that AppendEscaped may replace.
var isEscaped = func() (table [256]bool) {
	for character := range table {
		table[character] = !block.IsXMLSafe(byte(character))
	}
	return table
}()

// AppendEscaped appends text as XML character data. As in S3, a control character becomes a character
// reference; encoding/xml would replace it with U+FFFD and so name a different key.
func AppendEscaped[Text string | []byte](buffer []byte, text Text) []byte {
	// The comparisons below are unpredictable for random text, such as a token.
	plainSize := 0
	for plainSize < len(text) && !isEscaped[text[plainSize]] {
		plainSize++
	}
	buffer, text = append(buffer, text[:plainSize]...), text[plainSize:]
	for index := range len(text) {
		switch character := text[index]; {
		case character == '<':
			buffer = append(buffer, "&lt;"...)
		case character == '>':
			buffer = append(buffer, "&gt;"...)
		case character == '&':
			buffer = append(buffer, "&amp;"...)
		case character < ' ':
			buffer = append(buffer, '&', '#', 'x', upperHex[character>>4], upperHex[character&15], ';')
		default:
			buffer = append(buffer, character)
		}
	}
	return buffer
}

func appendURLEncoded[Text string | []byte](buffer []byte, text Text) []byte {
	for index := range len(text) {
		if character := text[index]; block.IsURLSafe(character) {
			buffer = append(buffer, character)
		} else {
			buffer = append(buffer, '%', upperHex[character>>4], upperHex[character&15])
		}
	}
	return buffer
}

const (
	millisPerDay = 24 * 60 * 60 * 1000
	dateSlots    = 64
)

// dateCache remembers the text of recent days, since converting a day to a date costs more than the rest of an entry.
type dateCache [dateSlots]struct {
	// dayNumber counts from 1, so that zero is an empty slot.
	dayNumber int64
	text      [10]byte
}

// putTime completes a destination that holds "0000-00-00T00:00:00.000". It rounds down to a second, as S3
// does, because sync clients compare the result with the time that they gave a downloaded file.
func (c *dateCache) putTime(destination *[23]byte, millis int64) {
	day, rest := uint64(millis)/millisPerDay, uint32(uint64(millis)%millisPerDay)
	slot := &c[day%dateSlots]
	if slot.dayNumber != int64(day)+1 {
		slot.dayNumber = int64(day) + 1
		copy(slot.text[:], time.UnixMilli(millis).UTC().Format(time.DateOnly))
	}
	*(*[10]byte)(destination[:]) = slot.text
	minute := rest / 60_000
	binary.LittleEndian.PutUint64(destination[11:], minuteTexts[minute]|uint64(digitPairs[(rest/1000-60*minute)%128])<<48)
}

// digitPairs has the two digits of each number below 100, and minuteTexts "HH:MM:" for each minute of a day, as little-endian words.
var digitPairs, minuteTexts = func() (pairs [128]uint16, minutes [24 * 60]uint64) {
	for value := range uint16(100) {
		pairs[value] = '0' + value/10 | ('0'+value%10)<<8
	}
	for minute := range minutes {
		minutes[minute] = uint64(pairs[minute/60]) | ':'<<16 | uint64(pairs[minute%60])<<24 | ':'<<40
	}
	return pairs, minutes
}()

// appendDecimal is strconv.AppendUint without the branches on the number of digits, which object sizes make unpredictable.
func appendDecimal(buffer []byte, value uint64) []byte {
	if value >= 1e8 || value == 0 {
		return strconv.AppendUint(buffer, value, 10)
	}
	// Each step splits every lane of the word into a quotient and a remainder.
	quads := value/10000 | value%10000<<32
	high := quads * 10486 >> 20 & 0x0000007f0000007f
	pairs := high | (quads-100*high)<<16
	tens := pairs * 103 >> 10 & 0x000f000f000f000f
	digits := tens | (pairs-10*tens)<<8
	leadingZeroCount := bits.TrailingZeros64(digits) / 8
	buffer = binary.LittleEndian.AppendUint64(buffer, (digits+0x3030303030303030)>>(8*leadingZeroCount))
	return buffer[:len(buffer)-leadingZeroCount]
}
