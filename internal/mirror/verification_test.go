package mirror

import (
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"net/http"
	"strings"
	"testing"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/s3/s3client/s3test"
)

// Under a key of KMS the ETag is no MD5, so only the checksum can reveal the damage.
func TestDownloadIsVerifiedByTheChecksumOfItsParts(t *testing.T) {
	for _, partSizes := range [][]int{{9}, {5, 7, 0}, {3, 65 << 20}} {
		t.Run(fmt.Sprint(partSizes), func(t *testing.T) {
			runWithRealClock(t, []string{down}, func(f *fixture) {
				object, composite := s3test.Object{Key: "s1/a", PartSizes: partSizes}, crc32.NewIEEE()
				for index, partSize := range partSizes {
					part, checksum := []byte(generateContent(partSize, byte(index))), crc32.NewIEEE()
					checksum.Write(part)
					composite.Write(checksum.Sum(nil))
					object.Body = append(object.Body, part...)
				}
				object.Header = http.Header{
					"X-Amz-Server-Side-Encryption": {"aws:kms"}, "X-Amz-Checksum-Type": {"COMPOSITE"},
					"X-Amz-Checksum-Crc32": {fmt.Sprint(base64.StdEncoding.EncodeToString(composite.Sum(nil)), "-", len(partSizes))},
				}
				f.source.store.PutObject("source", object)
				f.intercept = faults["corruption"].request
				f.expectFailure("1 of the keys failed")
				if f.destination.expect(contents{}); !strings.Contains(fmt.Sprint(f.events), "Crc32") {
					f.Fatalf("expected an error that names the checksum, actual %v", f.events)
				}
				f.intercept = nil
				f.sync()
				f.destination.expect(f.source.read())
			})
		})
	}
}

// md5Destination is a store that is known to compute MD5s, so that the client does not.
type md5Destination struct{ storage.Destination }

func (md5Destination) HasOnlyMD5ETags() bool { return true }

func (f *fixture) syncToMD5Destination() error {
	opened := &pair{options: f.getOptions(), filter: new(nameFilter)}
	opened.options.Progress = new(Progress)
	defer opened.release()
	f.requireSuccess(opened.open(f.Context(), f.source.getLocation(), f.destination.getLocation()))
	opened.destination = md5Destination{opened.destination}
	return newRun(opened).execute(f.Context())
}

func TestDestinationsMD5VerifiesBothTransfers(t *testing.T) {
	for _, damagedMethod := range []string{http.MethodGet, http.MethodPut} {
		runInDirection(t, betweenStores, func(f *fixture) {
			f.source.write(contents{"streamed": generateContent(300<<10, 0)})
			f.source.store.PutObject("source", s3test.Object{Key: "s1/parts", Body: []byte("one part"), PartSizes: []int{8}})
			f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
				if request.Method == damagedMethod {
					return faults["corruption"].request(request, send)
				}
				return send()
			}
			if err := f.syncToMD5Destination(); err == nil || !strings.Contains(err.Error(), "2 of the keys failed") {
				f.Fatalf("damagedMethod=%s: expected 2 failures, actual %v", damagedMethod, err)
			}
			f.destination.expect(contents{})
			f.intercept = nil
			f.requireSuccess(f.syncToMD5Destination())
			f.destination.expect(f.source.read())
		})
	}
}

func TestPartIsHashedOnceTheDestinationStopsReturningMD5s(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.source.store.PutObject("source", s3test.Object{Key: "s1/parts", Body: []byte("one part"), PartSizes: []int{8}})
		isDamaged := true
		f.intercept = func(request *http.Request, send sendFunc) (*http.Response, error) {
			if isDamaged && isObjectRead(request) {
				return faults["corruption"].request(request, send)
			}
			response, err := send()
			if err == nil && request.Method == http.MethodPut {
				response.Header.Set("X-Amz-Server-Side-Encryption", "aws:kms")
			}
			return response, err
		}
		if err := f.syncToMD5Destination(); err == nil {
			f.Fatal("a damaged part was accepted")
		}
		f.destination.expect(contents{})
		isDamaged = false
		f.requireSuccess(f.syncToMD5Destination())
		f.destination.expect(f.source.read())
	})
}
