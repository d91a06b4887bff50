package mirror

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"shardwalk/internal/mirror/storage"
	"shardwalk/internal/testkit/slowtest"
)

// lateWriteSide calls write between the last entry of a listing and its end.
type lateWriteSide struct {
	exactSide
	write func()
}

type lateWriteListing struct {
	storage.Listing
	write func()
}

func (s lateWriteSide) NewListing(tracksChanges bool) storage.Listing {
	return lateWriteListing{s.exactSide.NewListing(tracksChanges), s.write}
}

func (l lateWriteListing) GetEnd() storage.ListingEnd {
	l.write()
	return l.Listing.GetEnd()
}

// syncWithLateWrites gives the source the objects of final after its listing, which reports the names of written as changed.
func (f *fixture) syncWithLateWrites(final, written contents) Summary {
	return f.syncFrom(func(source storage.Side) storage.Side {
		side := exactSide{Side: source, side: f.source, before: f.source.read(), rewritten: written, keepsListedEntries: true}
		return lateWriteSide{side, func() {
			f.source.remove(slices.Collect(maps.Keys(side.before))...)
			f.source.write(final)
		}}
	}).summary
}

// Each name has one of four states in the destination, in the source's listing and in the source at the end.
func TestKeysThatAreWrittenDuringAListingAreJudgedByTheirFinalState(t *testing.T) {
	slowtest.SkipIfShort(t)
	states := []string{"", "a", "b", "cc"}
	for _, mode := range []Mode{Write, Check} {
		runInDirections(t, []string{betweenStores, down}, func(f *fixture) {
			destination, listed, final, written := contents{}, contents{}, contents{}, contents{}
			expected, expectedUnchangedCount := map[EventKind][]string{}, int64(0)
			// The destination has three quarters of the names, so that the lookups of a check exceed their limit.
			for index := range 2 * maxLookUpCount {
				name := fmt.Sprintf("%04d", index)
				for position, side := range []contents{destination, listed, final} {
					if content := states[index>>(2*position)%len(states)]; content != "" {
						side[name] = content
					}
				}
				switch written[name] = ""; {
				case destination[name] == final[name]:
					expectedUnchangedCount += int64(min(len(final[name]), 1))
				case destination[name] == "":
					expected[Added] = append(expected[Added], name)
				case final[name] == "":
					expected[Deleted] = append(expected[Deleted], name)
				default:
					expected[Replaced] = append(expected[Replaced], name)
				}
			}
			f.source.write(listed)
			f.destination.write(destination)
			f.options.Mode, f.options.Deletes = mode, true
			f.options.DeleteLimit, _ = ParseDeleteLimit("100%")
			if summary := f.syncWithLateWrites(final, written); summary.UnchangedCount != expectedUnchangedCount {
				f.Errorf("mode=%d: expected %d unchanged objects, actual %+v", mode, expectedUnchangedCount, summary)
			}
			for _, kind := range []EventKind{Added, Replaced, Deleted} {
				f.expectEvents(kind, expected[kind]...)
			}
			if mode == Write {
				f.destination.expect(final)
			}
		})
	}
}

func TestWrittenKeyThatTheDestinationLacksNeedsNoLookUp(t *testing.T) {
	for _, mode := range []Mode{Write, Check} {
		runInDirection(t, betweenStores, func(f *fixture) {
			f.source.write(contents{"listed-and-deleted": "1"})
			f.options.Mode, f.options.Deletes = mode, true
			f.syncWithLateWrites(contents{"created": "1"}, contents{"created-and-deleted": ""})
			f.expectEvents(Added, "created")
			if expected := map[Mode][]string{Write: {"GET /source/s1/created", "PUT /destination/d1/created"}}[mode]; !slices.Equal(f.objectRequests, expected) {
				f.Errorf("mode=%d: expected the requests %q, actual %q", mode, expected, f.objectRequests)
			}
		})
	}
}

// Without --delete, the plan does not say which objects only the destination has.
func TestKeyThatReturnsDuringAListingIsComparedWithTheKeptObject(t *testing.T) {
	runInDirection(t, betweenStores, func(f *fixture) {
		f.destination.write(contents{"different": "1", "equal": "1"})
		f.options.Mode = Check
		f.syncWithLateWrites(contents{"different": "2", "equal": "1", "missing": "1"}, nil)
		f.expectEvents(Added, "missing")
		f.expectEvents(Replaced, "different")
	})
}

// The other written keys precede the returning one, and exceed the limit of lookups.
func TestKeptObjectIsLookedUpAfterManyWrittenKeys(t *testing.T) {
	slowtest.SkipIfShort(t)
	runInDirection(t, betweenStores, func(f *fixture) {
		rewritten, created := generateObjects("a", maxLookUpCount+10), generateObjects("b", maxLookUpCount+10)
		final := contents{"kept": "1"}
		maps.Copy(final, rewritten)
		f.source.write(rewritten)
		f.destination.write(final)
		maps.Copy(final, created)
		f.options.Mode = Check
		f.syncWithLateWrites(final, rewritten)
		f.expectEvents(Replaced)
		f.expectEvents(Added, slices.Collect(maps.Keys(created))...)
	})
}
