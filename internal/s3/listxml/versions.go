package listxml

import (
	"strconv"

	"shardwalk/internal/record"
)

// AddVersion appends a Version or a DeleteMarker of ListObjectVersions.
func (p *Page) AddVersion(key []byte, summary *record.Summary, id record.VersionID, isLatest bool) {
	if p.body == nil {
		p.acquireBody()
	}
	p.applySizeLimit()
	element := "Version>"
	if id.IsMarker {
		element = "DeleteMarker>"
	}
	body := append(append(append(p.body, '<'), element...), `<Key>`...)
	if p.format.IsURLEncoded {
		body = appendURLEncoded(body, key)
	} else {
		body = AppendEscaped(body, key)
	}
	body = id.Append(append(body, `</Key><VersionId>`...))
	body = strconv.AppendBool(append(body, `</VersionId><IsLatest>`...), isLatest)
	body = append(body, `</IsLatest><LastModified>0000-00-00T00:00:00.000`...)
	p.dates.putTime((*[23]byte)(body[len(body)-23:]), summary.ModifiedMillis)
	if body = append(body, `Z</LastModified>`...); !id.IsMarker {
		body = record.AppendETag(append(body, `<ETag>"`...), &summary.ETag, summary.PartCount)
		body = append(appendDecimal(append(body, beforeSize...), uint64(summary.Size)), afterSize...)
	}
	p.body = append(append(body, ownerElement+`</`...), element...)
}
