package sigv4

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
)

// openTestPayload opens body as if the request had been signed with seedSignature.
func openTestPayload(t *testing.T, payloadHash, seedSignature, body string, size int) *Payload {
	t.Helper()
	request := httptest.NewRequest(http.MethodPut, "/", iotest.HalfReader(strings.NewReader(body)))
	if request.ContentLength = int64(size); size >= 0 {
		request.Header.Set("X-Amz-Decoded-Content-Length", strconv.Itoa(size))
	}
	identity := Identity{
		payloadHash: payloadHash, timestamp: "20130524T000000Z",
		key: deriveSigningKey(exampleSecret, "20130524/us-east-1"+scopeSuffix),
	}
	copy(identity.signature[:], seedSignature)
	payload, err := identity.OpenPayload(request)
	if err != nil {
		t.Fatal(err)
	}
	return payload
}

// The chunk signatures are the examples of the S3 API reference.
func TestPayloadModes(t *testing.T) {
	first, second := strings.Repeat("a", 65536), strings.Repeat("a", 1024)
	content := first + second
	for name, test := range map[string]struct{ payloadHash, seedSignature, body, expectedTrailer string }{
		"hex": {payloadHash: HashPayload([]byte(content)), body: content},
		"signed chunks": {
			payloadHash: signedChunks, seedSignature: "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9",
			body: "10000;chunk-signature=ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648\r\n" + first +
				"\r\n400;chunk-signature=0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497\r\n" + second +
				"\r\n0;chunk-signature=b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9\r\n\r\n",
		},
		"signed trailer": {
			payloadHash: signedChunksWithTrailer, seedSignature: "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
			body: "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n" + first +
				"\r\n400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n" + second +
				"\r\n0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n" +
				"x-amz-checksum-crc32c:sOO8/Q==\r\n" +
				"x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n",
			expectedTrailer: "sOO8/Q==",
		},
		"unsigned trailer": {
			payloadHash: unsignedChunksWithTrailer, expectedTrailer: "sOO8/Q==",
			body: "10000\r\n" + first + "\r\n400\r\n" + second + "\r\n0\r\nx-amz-checksum-crc32c:sOO8/Q==\r\n\r\n",
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, size := range []int{len(content), -1} {
				payload := openTestPayload(t, test.payloadHash, test.seedSignature, test.body, size)
				actual, err := io.ReadAll(payload)
				if trailer := payload.Trailer().Get("X-Amz-Checksum-Crc32c"); err != nil || string(actual) != content || trailer != test.expectedTrailer {
					t.Fatalf("size=%d: read %d bytes, trailer %q, error %v", size, len(actual), trailer, err)
				}
			}
			// io.ReadFull drops an error that accompanies the last byte, so that byte must be withheld.
			expectRejection := func(description, body string, size int) {
				payload := openTestPayload(t, test.payloadHash, test.seedSignature, body, size)
				if _, err := io.ReadFull(payload, make([]byte, size)); err == nil {
					t.Errorf("%s: expected an error", description)
				}
			}
			expectRejection("declared size too small", test.body, len(content)-1)
			expectRejection("declared size too large", test.body, len(content)+1)
			expectRejection("truncated in the data", test.body[:60000], len(content))
			expectRejection("truncated near the end", test.body[:len(test.body)-5], len(content))
			if test.payloadHash != unsignedChunksWithTrailer {
				expectRejection("altered data", strings.Replace(test.body, "aaaa", "aaab", 1), len(content))
			}
			if test.payloadHash == signedChunksWithTrailer {
				expectRejection("altered trailer", strings.Replace(test.body, "sOO8", "sOO9", 1), len(content))
			}
		})
	}
}

// FuzzChunkedPayload checks that a body is accepted only at its declared size, and never with forged signatures.
func FuzzChunkedPayload(f *testing.F) {
	f.Add("3\r\nabc\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", uint8(3), false)
	f.Add("3;chunk-signature=00\r\nabc\r\n0;chunk-signature=00\r\n\r\n", uint8(3), true)
	f.Add("7fffffffffffffff\r\n", uint8(0), false)
	f.Fuzz(func(t *testing.T, body string, size uint8, isSigned bool) {
		mode := unsignedChunksWithTrailer
		if isSigned {
			mode = signedChunksWithTrailer
		}
		content, err := io.ReadAll(openTestPayload(t, mode, "", body, int(size)))
		if (err == nil) != (len(content) == int(size)) && size > 0 || err == nil && isSigned {
			t.Fatalf("size=%d isSigned=%t: read %d bytes, error %v", size, isSigned, len(content), err)
		}
	})
}
