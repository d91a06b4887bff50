package lifecycle

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	enabledStatus = "<Status>Enabled</Status>"
	oneDay        = "<Expiration><Days>1</Days></Expiration>"
	wholeBucket   = "<Filter/>"
)

// buildDocument takes the content of each rule.
func buildDocument(rules ...string) string {
	return "<LifecycleConfiguration><Rule>" + strings.Join(rules, "</Rule><Rule>") + "</Rule></LifecycleConfiguration>"
}

func requireRules(t *testing.T, document string) Rules {
	t.Helper()
	normalized, err := NormalizeDocument([]byte(document))
	if err != nil {
		t.Fatal(err)
	}
	original, _ := ParseRules([]byte(document))
	stored, err := ParseRules([]byte(normalized))
	if err != nil || !reflect.DeepEqual(original, stored) {
		t.Fatalf("the stored document %q differs from %q: error=%v", normalized, document, err)
	}
	return stored
}

func TestInvalidDocumentIsRefusedWhole(t *testing.T) {
	const valid = enabledStatus + wholeBucket + oneDay
	withFilter := func(filter string) string { return buildDocument(valid, enabledStatus+oneDay+filter) }
	withAction := func(action string) string { return buildDocument(valid, enabledStatus+wholeBucket+action) }
	for expected, documents := range map[error][]string{
		ErrUnsupported: {
			withFilter("<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>"), withFilter("<Filter><And><Prefix>a</Prefix><Tag/></And></Filter>"),
			withAction(oneDay + "<Transition/>"), withAction("<NoncurrentVersionTransition/>"),
		},
		ErrMalformed: {
			"", "<LifecycleConfiguration/>", "<Other><Rule>" + valid + "</Rule></Other>", buildDocument(valid) + buildDocument(valid), buildDocument(valid) + "text",
			"<!DOCTYPE a>" + buildDocument(valid), strings.TrimSuffix(buildDocument(valid), "</LifecycleConfiguration>"), buildDocument(slices.Repeat([]string{valid}, 1001)...),
			strings.ReplaceAll(buildDocument(valid), "Rule>", "Rules>"), buildDocument(wholeBucket + oneDay), buildDocument("<Status>enabled</Status>" + wholeBucket + oneDay),
			buildDocument("<Status>Disabled</Status>" + valid),
			withFilter(""), withFilter("<Filter>logs/</Filter>"), withFilter(`<Filter Prefix="logs/"/>`), withFilter("<Filter><prefix>a</prefix></Filter>"),
			withFilter("<Filter><Prefix>a</Prefix><Prefix/></Filter>"), withFilter("<Filter><Prefix>a</Prefix></Filter><Filter/>"), withFilter("<Prefix>a</Prefix><Filter/>"),
			withFilter("<Filter><Prefix><Value>a</Value></Prefix></Filter>"), withFilter("<Filter><And/></Filter>"), withFilter("<Filter><And>a</And></Filter>"),
			withFilter("<Filter><And><And><Prefix>a</Prefix></And></And></Filter>"), withFilter("<Filter><Prefix>a</Prefix><And><Prefix/></And></Filter>"),
			withFilter(`<Filter><Prefix xmlns="other">a</Prefix></Filter>`), withFilter("<Filter><Prefix>\xff</Prefix></Filter>"),
			withAction("<Expiration/>"), withAction("<Expiration><Days>9</Days><Days>1</Days></Expiration>"),
			withAction("<Expiration><Days>9</Days><Date>2020-01-01T00:00:00Z</Date></Expiration>"), withAction("<Expiration><ExpiredObjectDeleteMarker/></Expiration>"),
			withAction("<NoncurrentVersionExpiration><NewerNoncurrentVersions>1</NewerNoncurrentVersions></NoncurrentVersionExpiration>"), withAction("<AbortIncompleteMultipartUpload/>"),
		},
		ErrInvalidArgument: {
			buildDocument("<ID>a</ID>"+valid, "<ID>a</ID>"+valid), buildDocument("<ID>" + strings.Repeat("a", 256) + "</ID>" + valid), withAction(""),
			buildDocument(slices.Repeat([]string{valid}, 1000)...),
			withFilter("<Filter><ObjectSizeGreaterThan/></Filter>"), withFilter("<Filter><ObjectSizeLessThan>0</ObjectSizeLessThan></Filter>"),
			withFilter("<Filter><ObjectSizeGreaterThan>-1</ObjectSizeGreaterThan></Filter>"), withFilter("<Filter><ObjectSizeGreaterThan>18446744073709551617</ObjectSizeGreaterThan></Filter>"),
			withFilter("<Filter><And><ObjectSizeGreaterThan>5</ObjectSizeGreaterThan><ObjectSizeLessThan>5</ObjectSizeLessThan></And></Filter>"),
			withFilter("<Filter><ObjectSizeLessThan>5</ObjectSizeLessThan></Filter><AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"),
			withAction("<Expiration><Days>0</Days></Expiration>"), withAction("<Expiration><Days/></Expiration>"), withAction("<Expiration><Days>4294967297</Days></Expiration>"),
			withAction("<Expiration><Date>0001-01-01T00:00:00Z</Date></Expiration>"), withAction("<Expiration><Date>1970-01-01T00:00:00Z</Date></Expiration>"),
			withAction("<Expiration><Date>2030-01-01T00:00:00+01:00</Date></Expiration>"), withAction("<Expiration><Date/></Expiration>"),
			withAction("<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions/></NoncurrentVersionExpiration>"),
		},
	} {
		for _, document := range documents {
			if normalized, err := NormalizeDocument([]byte(document)); !errors.Is(err, expected) || normalized != "" {
				t.Errorf("%.400q: expected %v, actual %v", document, expected, err)
			}
		}
	}
}

func TestFormattingDoesNotChangeRules(t *testing.T) {
	expected := requireRules(t, buildDocument(enabledStatus+"<Filter><Prefix> a&#13;</Prefix></Filter>"+oneDay))
	actual := requireRules(t, "\ufeff<?xml version=\"1.0\"?>\r\n<LifecycleConfiguration xmlns=\""+xmlNamespace+"\">\r\n<Rule><Status> Enabled </Status>"+
		"<Filter>\r\n<Prefix> <!-- comment --><![CDATA[a]]>&#13;</Prefix>\r\n</Filter><Expiration><Days>\n1\n</Days></Expiration></Rule></LifecycleConfiguration>\r\n")
	if !reflect.DeepEqual(expected, actual) || actual[0].getPredicates().getPrefix() != " a\r" {
		t.Errorf("expected %+v with the exact prefix, actual %+v", expected, actual)
	}
}

func TestGeneratedIDsAreUnique(t *testing.T) {
	const valid = enabledStatus + wholeBucket + oneDay
	if rules := requireRules(t, buildDocument(valid, "<ID>rule-1</ID>"+valid)); rules[0].ID != "rule-3" {
		t.Errorf("expected the ID rule-3, actual %q", rules[0].ID)
	}
}

func TestDueTimes(t *testing.T) {
	midnight := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	const (
		sizeFilter = "<Filter><And><Prefix>k</Prefix><ObjectSizeGreaterThan>5</ObjectSizeGreaterThan><ObjectSizeLessThan>7</ObjectSizeLessThan></And></Filter>"
		noncurrent = "<NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays><NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
		date       = "<Expiration><Date>2030-01-04T00:00:00.000Z</Date></Expiration>"
		never      = 0
	)
	for _, test := range []struct {
		rule        string
		subject     candidate
		startOffset time.Duration
		dueDay      int
	}{
		{wholeBucket + oneDay, candidate{action: expireCurrent}, 0, 2},
		{wholeBucket + oneDay, candidate{action: expireCurrent}, day - 16*time.Minute, 2},
		{wholeBucket + oneDay, candidate{action: expireCurrent}, day - 15*time.Minute, 3},
		{wholeBucket + oneDay, candidate{action: removeMarker, size: noSize}, 0, 2},
		{wholeBucket + oneDay, candidate{action: removeNoncurrent}, 0, never},
		{wholeBucket + oneDay, candidate{action: abortUpload, size: noSize}, 0, never},
		{wholeBucket + "<Expiration><Days>2147483647</Days></Expiration>", candidate{action: expireCurrent}, 0, never},
		{wholeBucket + date, candidate{action: expireCurrent}, 0, 3},
		{wholeBucket + date, candidate{action: removeMarker, size: noSize}, 0, never},
		{wholeBucket + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>", candidate{action: expireCurrent}, 0, never},
		{wholeBucket + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>", candidate{action: removeMarker, size: noSize}, 0, 1},
		{wholeBucket + "<Expiration><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>", candidate{action: removeMarker, size: noSize}, 0, never},
		{sizeFilter + oneDay, candidate{action: expireCurrent, key: "key", size: 6}, 0, 2},
		{sizeFilter + oneDay, candidate{action: expireCurrent, key: "key", size: 5}, 0, never},
		{sizeFilter + oneDay, candidate{action: expireCurrent, key: "key", size: 7}, 0, never},
		{sizeFilter + oneDay, candidate{action: expireCurrent, key: "other", size: 6}, 0, never},
		{"<Filter><ObjectSizeLessThan>7</ObjectSizeLessThan></Filter>" + oneDay, candidate{action: removeMarker, size: noSize}, 0, never},
		{"<Prefix> </Prefix>" + oneDay, candidate{action: expireCurrent, key: "key"}, 0, never},
		{wholeBucket + noncurrent, candidate{action: removeNoncurrent, newerVersionCount: 2}, 0, 3},
		{wholeBucket + noncurrent, candidate{action: removeNoncurrent, newerVersionCount: 1}, 0, never},
	} {
		test.subject.startMillis = midnight.Add(test.startOffset).UnixMilli()
		rules, dueTime := requireRules(t, buildDocument(enabledStatus+test.rule)), midnight.AddDate(0, 0, test.dueDay)
		if test.dueDay == never {
			dueTime = midnight.AddDate(1000, 0, 0)
		}
		disabled := requireRules(t, buildDocument("<Status>Disabled</Status>"+test.rule))
		if rules.findDueRule(test.subject, dueTime.Add(-time.Millisecond)) != nil || (rules.findDueRule(test.subject, dueTime) == nil) != (test.dueDay == never) ||
			disabled.findDueRule(test.subject, dueTime) != nil {
			t.Errorf("%s, %+v: expected dueDay=%d, and only while it is enabled", test.rule, test.subject, test.dueDay)
		}
	}
}

func TestScannedPrefixesDoNotOverlap(t *testing.T) {
	var contents []string
	for _, prefix := range []string{"b/c", "a", "b/", "a"} {
		contents = append(contents, enabledStatus+oneDay+"<Prefix>"+prefix+"</Prefix>")
	}
	rules := requireRules(t, buildDocument(append(contents, "<Status>Disabled</Status>"+wholeBucket+oneDay)...))
	if expected, actual := []string{"a", "b/"}, rules.listPrefixes(expireCurrent); !slices.Equal(expected, actual) || rules.listPrefixes(abortUpload) != nil {
		t.Errorf("expected the prefixes %q and none for uploads, actual %q", expected, actual)
	}
}
