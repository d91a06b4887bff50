package cli

import (
	"encoding/pem"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"shardwalk/internal/s3/s3client/s3test"
)

func formatProfile(name, setting string) string {
	return "[profile " + name + "]\naws_access_key_id = test\naws_secret_access_key = test\n" + setting + "\n"
}

func TestProfilesOfTwoStoresOverrideTheEndpointOfTheEnvironment(t *testing.T) {
	for _, variable := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		f := newDiffFixture(t)
		_, oldEndpoint := startStore(t, "data", "2026/a", "2026/b", "2027/a")
		f.writeFile("config", formatProfile("old", "endpoint_url = "+oldEndpoint)+formatProfile("new", "endpoint_url = "+f.endpoint)+
			formatProfile("no-endpoint", "")+formatProfile("service", "services = old\n[services old]\ns3 =\n  endpoint_url = "+oldEndpoint))
		t.Setenv(variable, f.endpoint)
		const command, expected = "diff s3://data s3://data --old-profile ", "added\t2027/b.bam\n"
		f.expectOutput(command+"old", expected)
		f.expectOutput(command+"service", expected)
		f.expectOutput(command+"no-endpoint --old-endpoints "+oldEndpoint, expected)
		f.expectRefusal("s3://data s3://data --old-profile no-endpoint", "pass --old-endpoints")
		f.expectRefusal("s3://data s3://data --old-profile=", "is empty")
		t.Setenv(variable, oldEndpoint)
		f.expectOutput(command+"old --profile new", expected)
	}
}

func TestCABundlePathMayStartWithATilde(t *testing.T) {
	f, server := newDiffFixture(t), httptest.NewTLSServer(s3test.NewStore("data"))
	defer server.Close()
	f.writeFile("ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	f.writeFile("config", formatProfile("tls", "ca_bundle = ~/ca.pem"))
	f.expectOutput("ls s3://data --profile tls --endpoints "+server.URL, "")
	t.Setenv("AWS_CA_BUNDLE", "~/ca.pem")
	f.expectOutput("ls s3://data --endpoints "+server.URL, "")
}

func TestProfileOfAFlagOverridesTheEndpointAndTheAuthorityOfTheEnvironment(t *testing.T) {
	f, server := newDiffFixture(t), httptest.NewTLSServer(s3test.NewStore("data"))
	defer server.Close()
	f.writeFile("ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	f.writeFile("config", formatProfile("site", "ca_bundle = ca.pem\nendpoint_url = "+server.URL))
	t.Setenv("AWS_CA_BUNDLE", "absent.pem")
	f.expectOutput("ls s3://data --profile site", "")
}

func TestProfileThatTheParserSkipsIsRefused(t *testing.T) {
	f := newSyncFixture(t)
	const setting, key = "endpoint_url = http://127.0.0.1:1\n", "[site]\naws_access_key_id = a\naws_secret_access_key = b\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("[profile site]\n" + setting)
	f.requireSuccess(err)
	f.writeFile("credentials", key)
	for _, text := range []string{
		"\ufeff[profile site]\n" + setting, utf16Text, "[profile \"site\"]\n" + setting, "[site]\n" + setting,
		"[profile site]\n  cli_pager =\n  " + setting, "[profile site]\n" + strings.Replace(setting, "_", "-", 1),
	} {
		f.writeFile("config", text)
		f.expectSync("s3://data/2026 s3://data/2027 --delete --destination-profile site", 1, "", "config:")
		f.expectSync("s3://data/2026 s3://data/2027 --delete --profile site", 1, "", "config:")
	}
	f.writeFile("config", "[profile site]\n[profile other]\n"+setting)
	f.expectSync("s3://data/2026 s3://data/2027 --delete --destination-profile site", 1, "", "pass --destination-endpoints")
	f.expectSync("s3://data/2026 s3://data/2027 --dry-run --profile site", 0, "copy\ta\ncopy\tb\n", "would copy 2")
	f.writeFile("credentials", "\ufeff"+key)
	f.expectSync("s3://data/2026 s3://data/2027 --profile site", 1, "", "credentials:2")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	f.expectSync("s3://data/2026 s3://data/2027", 1, "", "only one of")
}
