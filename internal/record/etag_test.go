package record

import (
	"fmt"
	"testing"
)

func TestETagHasTheHexadecimalDigitsOfEveryByte(t *testing.T) {
	for first := range 256 {
		var digest [16]byte
		for index := range digest {
			digest[index] = byte(first + 37*index)
		}
		if expected, actual := fmt.Sprintf(`"%x-3`, digest), string(AppendETag([]byte(`"`), &digest, 3)); actual != expected {
			t.Fatalf("expected %s, actual %s", expected, actual)
		}
	}
}
