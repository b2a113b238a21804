package warc

import (
	"bytes"
	"encoding/json"
	"errors"
	"html"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/htmlextract"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// watDocument is the JSON block of a WAT record, which describes one record of
// the original WARC file.
type watDocument struct {
	Envelope *struct {
		WARCHeader watHeader `json:"WARC-Header-Metadata"`
		Payload    struct {
			Response struct {
				Message struct {
					Status json.RawMessage `json:"Status"`
				} `json:"Response-Message"`
				Headers watHeader `json:"Headers"`
				HTML    *watPage  `json:"HTML-Metadata"`
			} `json:"HTTP-Response-Metadata"`
		} `json:"Payload-Metadata"`
	} `json:"Envelope"`
}

// watPage keeps its lists undecoded, since a slice of structs can be many times
// the size of its JSON.
type watPage struct {
	Head struct {
		Base  string          `json:"Base"`
		Metas json.RawMessage `json:"Metas"`
	} `json:"Head"`
	Links json.RawMessage `json:"Links"`
}

// watHeader is a JSON object whose values are strings or, for a repeated field,
// lists of strings.
type watHeader header

// UnmarshalJSON implements json.Unmarshaler.
func (h *watHeader) UnmarshalJSON(data []byte) error {
	if len(data) > 2*maxHeaderBytes {
		return errors.New("header object is too long")
	}
	return jx.DecodeBytes(data).Obj(func(decoder *jx.Decoder, name string) error {
		addValue := func(decoder *jx.Decoder) error {
			if decoder.Next() != jx.String {
				return decoder.Skip()
			}
			value, err := decoder.Str()
			*h = append(*h, field{name: name, value: strings.TrimSpace(value)})
			return err
		}
		if decoder.Next() == jx.Array {
			return decoder.Arr(addValue)
		}
		return addValue(decoder)
	})
}

// convertWAT converts a metadata record with a JSON block. The URL and the date
// are the envelope's: the outer record is dated when the WAT file was written.
func convertWAT(record *Record, now time.Time) (Result, error) {
	if !bytes.Contains(record.block, []byte(`"Envelope"`)) {
		return Result{SkipReason: SkipMetadata}, nil
	}
	if record.blockLength > crawl.MaxRecordBytes {
		return Result{}, newBodyLengthRejection()
	}
	var document watDocument
	if err := json.Unmarshal(record.block, &document); err != nil {
		return Result{}, newWATRejection(err)
	}
	if document.Envelope == nil {
		return Result{SkipReason: SkipMetadata}, nil
	}
	warcHeader, metadata := header(document.Envelope.WARCHeader), &document.Envelope.Payload.Response
	if skipReason, err := classifyRecord(warcHeader); skipReason != "" || err != nil {
		return Result{SkipReason: skipReason}, err
	}
	status, err := strconv.Atoi(strings.Trim(string(metadata.Message.Status), `"`))
	if err != nil {
		return Result{}, crawl.NewRejection(crawl.ReasonInvalidHTTP, "WAT envelope has HTTP status %.40q, expected a number", []byte(metadata.Message.Status))
	}
	response := &response{status: status, header: header(metadata.Headers)}
	if metadata.HTML != nil {
		// The first value counts, so this applies only if the response declared none.
		response.header = append(response.header, field{"Content-Type", "text/html"})
	}
	result, err := convertResponse(warcHeader, response, now)
	if result.Change == nil || result.Change.Kind != crawl.KindLive {
		return result, err
	}
	if metadata.HTML == nil {
		// The links are unknown, which is not the same as having none.
		return Result{SkipReason: SkipUnparsedWATPage}, nil
	}
	if result.LinkStats, err = metadata.HTML.extractLinks(result.Change, response.forbidsFollowing()); err != nil {
		return Result{}, newWATRejection(err)
	}
	return result, nil
}

func newWATRejection(cause error) error {
	return crawl.NewRejection(crawl.ReasonInvalidJSON, "invalid WAT envelope: %w", cause)
}

func (p *watPage) extractLinks(change *crawl.Change, isNofollow bool) (crawl.LinkStats, error) {
	err := visitObjects(p.Head.Metas, func(meta header) {
		isNofollow = isNofollow || htmlextract.ForbidsFollowing(meta.getValue("name"), meta.getValue("content"))
	})
	if err != nil {
		return crawl.LinkStats{}, err
	}
	base := urlnorm.NewBase(change.URL, nil).Rebase(unescapeAttribute(p.Head.Base))
	var builder crawl.LinkBuilder
	builder.Reset(change.URL)
	err = visitObjects(p.Links, func(link header) {
		var anchor string
		switch link.getValue("path") {
		case "A@/href":
			anchor = link.getValue("text")
		case "AREA@/href":
			anchor = link.getValue("alt")
		default:
			return
		}
		rel := crawl.ParseRel(link.getValue("rel"))
		if isNofollow {
			rel |= crawl.RelNofollow
		}
		anchor = htmlextract.CollapseAnchor([]byte(html.UnescapeString(anchor)))
		builder.AddReference(base, unescapeAttribute(link.getValue("url")), anchor, rel)
	})
	return builder.Build(change), err
}

// visitObjects calls visit with the string fields of each object in list.
func visitObjects(list json.RawMessage, visit func(fields header)) error {
	decoder := jx.DecodeBytes(list)
	if len(list) == 0 || decoder.Next() == jx.Null {
		return nil
	}
	var fields header
	return decoder.Arr(func(decoder *jx.Decoder) error {
		const maxFieldCount = 64
		fields = fields[:0]
		err := decoder.Obj(func(decoder *jx.Decoder, name string) error {
			if decoder.Next() != jx.String || len(fields) == maxFieldCount {
				return decoder.Skip()
			}
			value, err := decoder.Str()
			fields = append(fields, field{name: name, value: value})
			return err
		})
		visit(fields)
		return err
	})
}

var characterReferencePattern = regexp.MustCompile(`&#?[0-9A-Za-z]+;`)

// unescapeAttribute decodes the character references that older WAT files leave
// in URLs. Only complete references count, so "&copy=3" stays a query parameter.
func unescapeAttribute(value string) string {
	if !strings.Contains(value, "&") {
		return value
	}
	return characterReferencePattern.ReplaceAllStringFunc(value, func(reference string) string {
		decoded := html.UnescapeString(reference)
		if len(decoded) > 1 && strings.HasSuffix(decoded, ";") {
			return reference // At most a prefix of the name is known.
		}
		return decoded
	})
}
