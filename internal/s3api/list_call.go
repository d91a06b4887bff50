package s3api

import (
	"net/http"

	"shardwalk/internal/listing"
	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/s3/listxml"
	"shardwalk/internal/s3/sigv4"
)

// ListingParser lets a proxy read object listings by the same routes and rules as a node.
type ListingParser struct{ handler Handler }

// NewListingParser returns a parser. hosts must be the resolver of verifier.
func NewListingParser(verifier *sigv4.Verifier, hosts *addressing.Resolver) *ListingParser {
	parser := &ListingParser{Handler{options: Options{Verifier: verifier, Hosts: hosts}}}
	parser.handler.operations = parser.handler.listOperations()
	return parser
}

// ListingCall is an authenticated and valid request for a page of objects.
type ListingCall struct {
	AccessKeyID string
	Request     *listing.Request
	// Format is never compressed, because a proxy's clients are on its own machine.
	Format listxml.Format

	request *request
	variant listVariant
}

// Parse returns nil, and leaves both arguments as they were, unless httpRequest is a valid listing that needs neither
// CORS rules nor versions, which only the nodes have.
func (p *ListingParser) Parse(writer http.ResponseWriter, httpRequest *http.Request) *ListingCall {
	if httpRequest.Method != http.MethodGet || httpRequest.ContentLength != 0 || HasOrigin(httpRequest) {
		return nil
	}
	r := &request{ctx: httpRequest.Context(), http: httpRequest}
	if err := r.parseTarget(p.handler.options.Hosts); err != nil || r.key != "" {
		return nil
	}
	selected, err := p.handler.route(r)
	if err != nil || listVariantParsers[selected.name] == nil {
		return nil
	}
	r.http = cloneIfPresigned(httpRequest)
	if r.identity, err = p.handler.options.Verifier.Authenticate(r.http); err != nil || selected.validate(r) != nil {
		return nil
	}
	call := &ListingCall{AccessKeyID: r.identity.AccessKeyID}
	if call.variant, err = listVariantParsers[selected.name](r); err != nil || call.variant.listOnNode != nil {
		return nil
	}
	if call.Request, err = parseListRequest(r, &call.variant); err != nil {
		return nil
	}
	setConnectionOwner(r.ctx, call.AccessKeyID)
	call.Format, call.request = call.variant.format, r
	call.Format.IsCompressed, r.header = false, writer.Header()
	r.stream.initialize(writer, httpRequest)
	return call
}

// Respond sends the page whose entries are in document, and returns the size of the body.
func (c *ListingCall) Respond(document *listxml.Page, page *listing.Page) (bodySize int, err error) {
	r := c.request
	r.describePage(document, &c.variant, c.Request, page)
	pieces := document.FinishPieces(c.variant.root)
	r.header["X-Amz-Request-Id"] = []string{newRequestID()}
	return sumSizes(pieces), r.writeBody(http.StatusOK, pieces...)
}

// WriteError answers, in the form of S3, a request that a proxy could not pass to a node.
func WriteError(writer http.ResponseWriter, httpRequest *http.Request, failure *sigv4.Error) {
	_ = newRequest(writer, httpRequest).writeError(failure) // It fails only if the client has disconnected.
}
