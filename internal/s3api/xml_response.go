package s3api

import (
	"encoding/xml"
	"net/http"
	"strings"
	"time"

	"shardwalk/internal/s3/listxml"
	"shardwalk/internal/system/timing"
)

const (
	xmlContentType = "application/xml"
	xmlNamespace   = "http://s3.amazonaws.com/doc/2006-03-01/"
	// keepAliveInterval is well below the 60 s after which boto3 and the AWS CLI time out.
	keepAliveInterval = 10 * time.Second
)

// owner is the single owner of all buckets, objects and uploads.
type owner struct{ ID, DisplayName string }

func getOwner() owner { return owner{ID: listxml.OwnerName, DisplayName: listxml.OwnerName} }

// textElement is an element whose name varies.
type textElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// xmlKey is a key in a listing. As in S3, control characters become character references;
// encoding/xml would replace them with U+FFFD and so name a different key. A response that only
// echoes a key uses a string, because SDKs reject those references and it has no encoding-type.
type xmlKey string

// MarshalXML implements xml.Marshaler.
func (k xmlKey) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	return encoder.EncodeElement(struct {
		Text []byte `xml:",innerxml"`
	}{listxml.AppendEscaped(nil, strings.ToValidUTF8(string(k), "\uFFFD"))}, start)
}

// formatXMLTime rounds down to a second, as Last-Modified and listings do.
func formatXMLTime(instant time.Time) string {
	return instant.UTC().Truncate(time.Second).Format("2006-01-02T15:04:05.000Z")
}

// writeXML sends a 200 response.
func (r *request) writeXML(document any) error { return r.writeDocument(http.StatusOK, document) }

// writeDocument ignores statusCode if keepAlive has already started the response.
func (r *request) writeDocument(statusCode int, document any) error {
	body, err := xml.Marshal(document)
	if err != nil {
		return newError(http.StatusInternalServerError, "InternalError", "Encoding the response failed: %v.", err)
	}
	if !r.isKeptAlive {
		return r.writeBody(statusCode, append([]byte(xml.Header), body...))
	}
	r.isKeptAlive = false
	_, err = r.stream.Write(body)
	return err
}

// keepAlive sends a 200 and then a space at every interval until stop is called. As in S3, an error
// that follows is an Error document in that 200. The caller must not use the response until stop returns.
func (r *request) keepAlive() (stop func()) {
	return timing.RunPeriodically(keepAliveInterval, func() {
		text := " "
		if !r.isKeptAlive {
			r.header.Set("Content-Type", xmlContentType)
			r.slotMutex.Lock()
			r.writeStatus(http.StatusOK)
			r.slotMutex.Unlock()
			r.isKeptAlive, text = true, xml.Header
		}
		// A failed write cancels r.ctx, which ends the operation.
		_, _ = r.stream.Write([]byte(text))
		_ = r.stream.controller.Flush()
	})
}
