package cli

import (
	"encoding/pem"
	"net/http/httptest"
	"testing"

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
