package s3test

import (
	"bufio"
	"cmp"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/google/btree"
)

// LastModified is the timestamp of every listed object, without the hook HasClock.
const LastModified = "2027-01-08T02:22:56.000Z"

// Page is a page before it is rendered.
type Page struct {
	Objects        []Object
	CommonPrefixes []string
	IsTruncated    bool
	// NextMarker is also the continuation token, percent-encoded.
	NextMarker string
}

func buildPage(query url.Values, objects *btree.BTreeG[Object]) *Page {
	prefix, delimiter := query.Get("prefix"), query.Get("delimiter")
	token, _ := url.QueryUnescape(query.Get("continuation-token"))
	maxKeys, _ := strconv.Atoi(cmp.Or(query.Get("max-keys"), "1000"))
	page := &Page{NextMarker: cmp.Or(token, query.Get("start-after"), query.Get("marker"))}
	objects.AscendGreaterOrEqual(Object{Key: max(prefix, page.NextMarker)}, func(object Object) bool {
		remainder, hasPrefix := strings.CutPrefix(object.Key, prefix)
		name, isDirectory := object.Key, false
		if directory, _, found := strings.Cut(remainder, delimiter); found && delimiter != "" {
			name, isDirectory = prefix+directory+delimiter, true
		}
		if !hasPrefix || name <= page.NextMarker {
			return hasPrefix
		}
		if page.IsTruncated = len(page.Objects)+len(page.CommonPrefixes) == maxKeys; page.IsTruncated {
			return false
		}
		if page.NextMarker = name; isDirectory {
			page.CommonPrefixes = append(page.CommonPrefixes, name)
		} else {
			page.Objects = append(page.Objects, object)
		}
		return true
	})
	return page
}

func serveListing(writer http.ResponseWriter, query url.Values, objects *btree.BTreeG[Object], hooks Hooks) {
	page := buildPage(query, objects)
	if hooks.ChangePage != nil {
		hooks.ChangePage(page)
	}
	output, escape := bufio.NewWriter(writer), html.EscapeString
	fmt.Fprintf(output, "<ListBucketResult><IsTruncated>%t</IsTruncated>", page.IsTruncated)
	if query.Get("encoding-type") == "url" {
		escape = url.QueryEscape
		fmt.Fprint(output, "<EncodingType>url</EncodingType>")
	}
	if page.IsTruncated && query.Has("list-type") {
		fmt.Fprintf(output, "<NextContinuationToken>%s</NextContinuationToken>", url.QueryEscape(page.NextMarker))
	}
	for _, object := range page.Objects {
		fmt.Fprintf(output, "<Contents><Key>%s</Key><LastModified>%s</LastModified><ETag>%s</ETag><Size>%d</Size><StorageClass>STANDARD</StorageClass></Contents>",
			escape(object.Key), object.formatTime(), object.ETag, object.Size)
	}
	for _, prefix := range page.CommonPrefixes {
		fmt.Fprintf(output, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", escape(prefix))
	}
	fmt.Fprint(output, "</ListBucketResult>")
	_ = output.Flush()
}

func serveSplitPoints(writer http.ResponseWriter, query url.Values, objects *btree.BTreeG[Object]) {
	var keys []string
	objects.Ascend(func(object Object) bool {
		if strings.HasPrefix(object.Key, query.Get("prefix")) {
			keys = append(keys, object.Key)
		}
		return true
	})
	rangeCount, _ := strconv.Atoi(query.Get("count"))
	rangeCount = min(rangeCount, len(keys))
	fmt.Fprint(writer, "<SplitPoints>")
	for index := 1; index < rangeCount; index++ {
		fmt.Fprintf(writer, "<Key>%s</Key>", strings.ReplaceAll(url.QueryEscape(keys[index*len(keys)/rangeCount-1]), "+", "%20"))
	}
	fmt.Fprint(writer, "</SplitPoints>")
}
