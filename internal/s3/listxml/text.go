package listxml

import (
	"encoding/binary"
	"math/bits"
	"strconv"
	"time"

	"shardwalk/internal/listing/block"
)

const upperHex = "0123456789ABCDEF"

// AppendEscaped appends text as XML character data. As in S3, a control character becomes a character
// reference; encoding/xml would replace it with U+FFFD and so name a different key.
func AppendEscaped[Text string | []byte](buffer []byte, text Text) []byte {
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

// putHex writes the 8 lower-case hexadecimal digits of 4 bytes, using one 64-bit word as 8 lanes.
func putHex(destination *[8]byte, source *[4]byte) {
	word := uint64(binary.LittleEndian.Uint32(source[:]))
	word = (word | word<<16) & 0x0000ffff0000ffff
	word = (word | word<<8) & 0x00ff00ff00ff00ff
	nibbles := (word>>4 | word<<8) & 0x0f0f0f0f0f0f0f0f
	letters := (nibbles + 0x0606060606060606) >> 4 & 0x0101010101010101
	binary.LittleEndian.PutUint64(destination[:], nibbles+0x3030303030303030+letters*('a'-'0'-10))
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
	seconds := rest / 1000
	minutes := seconds / 60
	hours := minutes / 60
	// Hours, minutes and seconds are three lanes of one word, each divided by 10 in one multiplication.
	lanes := uint64(hours) | uint64(minutes-60*hours)<<24 | uint64(seconds-60*minutes)<<48
	tens := lanes * 103 >> 10 & 0x000f00000f00000f
	binary.LittleEndian.PutUint64(destination[11:], 0x30303a30303a3030+tens+(lanes-10*tens)<<8)
}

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
