package s3api

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/bucket"
)

const (
	maxCORSRuleCount    = 100
	maxCORSRuleIDLength = 255
	// maxCORSDocumentBytes is S3's limit.
	maxCORSDocumentBytes = bucket.MaxSettingSize
)

var corsMethods = []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete, http.MethodHead}

// corsConfiguration is the document of PutBucketCors and GetBucketCors.
type corsConfiguration struct {
	XMLName   xml.Name      `xml:"CORSConfiguration"`
	Namespace string        `xml:"xmlns,attr"`
	Rules     []corsRule    `xml:"CORSRule"`
	Unknown   []textElement `xml:",any"`
}

type corsRule struct {
	ID             string   `xml:",omitempty"`
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *int32
	Unknown        []textElement `xml:",any"`
}

// normalizeCORSDocument validates content, and returns the document that is stored and returned for it.
func normalizeCORSDocument(content []byte) (string, error) {
	if len(content) > maxCORSDocumentBytes {
		return "", newMessageLengthError(maxCORSDocumentBytes)
	}
	var configuration corsConfiguration
	if err := parseDocument(content, &configuration); err != nil {
		return "", err
	}
	if len(configuration.Unknown) > 0 {
		return "", newMalformedXML("CORSConfiguration has the unknown element %.80q", configuration.Unknown[0].XMLName.Local)
	}
	if count := len(configuration.Rules); count == 0 || count > maxCORSRuleCount {
		return "", newMalformedXML("it has %d CORSRule elements; the valid range is 1 to %d", count, maxCORSRuleCount)
	}
	for index := range configuration.Rules {
		if err := configuration.Rules[index].normalize(index + 1); err != nil {
			return "", err
		}
	}
	configuration.Namespace = xmlNamespace
	document, err := xml.Marshal(configuration)
	if len(document) > maxCORSDocumentBytes {
		return "", newMessageLengthError(maxCORSDocumentBytes)
	}
	return string(document), err
}

// normalize removes the white space around the values of the rule with the given number, and validates them.
func (c *corsRule) normalize(number int) error {
	for _, values := range [...][]string{c.AllowedOrigins, c.AllowedMethods, c.AllowedHeaders, c.ExposeHeaders} {
		for index := range values {
			values[index] = strings.TrimSpace(values[index])
		}
	}
	switch {
	case len(c.Unknown) > 0:
		return newMalformedXML("rule %d has the unknown element %.80q", number, c.Unknown[0].XMLName.Local)
	case len(c.AllowedOrigins) == 0 || len(c.AllowedMethods) == 0:
		return newMalformedXML("rule %d needs an AllowedOrigin and an AllowedMethod", number)
	case utf8.RuneCountInString(c.ID) > maxCORSRuleIDLength:
		return newMalformedXML("the ID of rule %d has more than %d characters", number, maxCORSRuleIDLength)
	case c.MaxAgeSeconds != nil && *c.MaxAgeSeconds < 0:
		return newMalformedXML("MaxAgeSeconds of rule %d is %d, expected at least 0", number, *c.MaxAgeSeconds)
	}
	for _, list := range [...]struct {
		element  string
		values   []string
		isValid  func(string) bool
		expected string
	}{
		{"AllowedOrigin", c.AllowedOrigins, func(origin string) bool { return strings.Count(origin, "*") <= 1 }, "at most one *"},
		{"AllowedMethod", c.AllowedMethods, func(method string) bool { return slices.Contains(corsMethods, method) }, "one of " + strings.Join(corsMethods, ", ")},
		{"AllowedHeader", c.AllowedHeaders, func(name string) bool { return isHeaderPattern(name, 1) }, "one header name with at most one *"},
		{"ExposeHeader", c.ExposeHeaders, func(name string) bool { return isHeaderPattern(name, 0) }, "one header name without *"},
	} {
		for _, value := range list.values {
			if !list.isValid(value) {
				return newBadRequest("InvalidRequest", "Rule %d has the %s %.200q, expected %s.", number, list.element, value, list.expected)
			}
		}
	}
	return nil
}

func isHeaderPattern(name string, maxWildcardCount int) bool {
	return sigv4.HeaderNamePattern.MatchString(name) && strings.Count(name, "*") <= maxWildcardCount
}

// matchPattern ignores case. The wildcard of pattern, if it has one, stands for any text.
func matchPattern(pattern, text string) bool {
	prefix, suffix, hasWildcard := strings.Cut(pattern, "*")
	if !hasWildcard {
		return strings.EqualFold(pattern, text)
	}
	return len(text) >= len(prefix)+len(suffix) && strings.EqualFold(text[:len(prefix)], prefix) && strings.EqualFold(text[len(text)-len(suffix):], suffix)
}

func matchAnyPattern(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return matchPattern(pattern, text) })
}

// corsQuery is what a request from another origin does, or what its preflight announces.
type corsQuery struct {
	origin, method string
	// headerNames are in lower case. Only a preflight has them.
	headerNames []string
}

func (c *corsRule) allows(query *corsQuery) bool {
	return slices.Contains(c.AllowedMethods, query.method) && matchAnyPattern(c.AllowedOrigins, query.origin) &&
		!slices.ContainsFunc(query.headerNames, func(name string) bool { return !matchAnyPattern(c.AllowedHeaders, name) })
}

// setCORSHeaders applies the first of rules that allows query, and reports whether there is one.
func setCORSHeaders(header http.Header, rules []corsRule, query *corsQuery) (isAllowed bool) {
	// Unlike on S3, a response that allows nothing varies too, or a cache would give it to an origin that is allowed.
	header.Add("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	index := slices.IndexFunc(rules, func(rule corsRule) bool { return rule.allows(query) })
	if index < 0 {
		return false
	}
	rule := &rules[index]
	if slices.Contains(rule.AllowedOrigins, "*") {
		header.Set("Access-Control-Allow-Origin", "*")
	} else {
		header.Set("Access-Control-Allow-Origin", query.origin)
		header.Set("Access-Control-Allow-Credentials", "true")
	}
	header.Set("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	if len(query.headerNames) > 0 {
		header.Set("Access-Control-Allow-Headers", strings.Join(query.headerNames, ", "))
	}
	if len(rule.ExposeHeaders) > 0 {
		header.Set("Access-Control-Expose-Headers", strings.Join(rule.ExposeHeaders, ", "))
	}
	if rule.MaxAgeSeconds != nil {
		header.Set("Access-Control-Max-Age", strconv.Itoa(int(*rule.MaxAgeSeconds)))
	}
	return true
}
