package rpc

import (
	"encoding/json"

	"github.com/tinylib/msgp/msgp"
)

// JSONMessage carries a value as JSON. It suits rare calls, and nodes of different releases ignore each other's new fields.
type JSONMessage[T any] struct{ Value T }

// MarshalMsg implements Message.
func (m *JSONMessage[T]) MarshalMsg(buffer []byte) ([]byte, error) {
	encoded, err := json.Marshal(m.Value)
	return msgp.AppendBytes(buffer, encoded), err
}

// UnmarshalMsg implements Message.
func (m *JSONMessage[T]) UnmarshalMsg(data []byte) ([]byte, error) {
	encoded, rest, err := msgp.ReadBytesZC(data)
	if err != nil {
		return data, err
	}
	return rest, json.Unmarshal(encoded, &m.Value)
}
