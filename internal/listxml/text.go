package listxml

import (
	"encoding/binary"
	"time"

	"shardwalk/internal/block"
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

// putTime completes a destination that holds "0000-00-00T00:00:00.000".
func (c *dateCache) putTime(destination *[23]byte, millis int64) {
	day, rest := uint64(millis)/millisPerDay, uint32(uint64(millis)%millisPerDay)
	slot := &c[day%dateSlots]
	if slot.dayNumber != int64(day)+1 {
		slot.dayNumber = int64(day) + 1
		copy(slot.text[:], time.UnixMilli(millis).UTC().Format(time.DateOnly))
	}
	*(*[10]byte)(destination[:]) = slot.text
	seconds, fraction := rest/1000, rest%1000
	minutes := seconds / 60
	putTwoDigits((*[2]byte)(destination[11:]), minutes/60)
	putTwoDigits((*[2]byte)(destination[14:]), minutes%60)
	putTwoDigits((*[2]byte)(destination[17:]), seconds%60)
	putTwoDigits((*[2]byte)(destination[20:]), fraction/10)
	destination[22] = byte('0' + fraction%10)
}

func putTwoDigits(destination *[2]byte, value uint32) {
	tens := value * 205 >> 11
	binary.LittleEndian.PutUint16(destination[:], uint16(0x3030+tens+(value-10*tens)<<8))
}
