package warc

import (
	"encoding/json"
	"errors"
	"io"
	"strings"

	"github.com/go-faster/jx"
)

// watDocument is the JSON block of a WAT record, which describes one record of
// the original WARC file. The tags serve only to encode it.
type watDocument struct {
	Envelope *watEnvelope `json:"Envelope"`
}

type watEnvelope struct {
	WARCHeader watHeader `json:"WARC-Header-Metadata"`
	Payload    struct {
		Request struct {
			Message struct {
				Method string `json:"Method"`
			} `json:"Request-Message"`
			Headers watHeader `json:"Headers"`
		} `json:"HTTP-Request-Metadata"`
		Response struct {
			Message struct {
				Status json.RawMessage `json:"Status"`
			} `json:"Response-Message"`
			Headers      watHeader       `json:"Headers"`
			HTML         *watPage        `json:"HTML-Metadata"`
			EntityLength json.RawMessage `json:"Entity-Length"`
			EntityDigest string          `json:"Entity-Digest"`
		} `json:"HTTP-Response-Metadata"`
		// HTML describes a resource record.
		HTML *watPage `json:"HTML-Metadata"`
	} `json:"Payload-Metadata"`
}

// watPage keeps its lists undecoded, since a slice of structs can be many times
// the size of its JSON.
type watPage struct {
	Head struct {
		Title json.RawMessage `json:"Title,omitempty"`
		Base  string          `json:"Base"`
		Metas json.RawMessage `json:"Metas,omitempty"`
		Links json.RawMessage `json:"Link,omitempty"`
	} `json:"Head"`
	Links json.RawMessage `json:"Links,omitempty"`
	// HasDecodedReferences keeps decodedReferencesField in the envelope of a resolved revisit.
	HasDecodedReferences bool `json:"Cutwater-Decoded-References,omitempty"`
}

// watHeader is a JSON object whose values are strings or, for a repeated field,
// lists of strings.
type watHeader header

func (h *watHeader) decodeObject(decoder *jx.Decoder) error {
	data, err := decoder.Raw()
	if err != nil {
		return err
	} else if len(data) > 2*maxHeaderBytes {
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

// MarshalJSON implements json.Marshaler. A repeated field becomes a repeated key.
func (h *watHeader) MarshalJSON() ([]byte, error) {
	var encoder jx.Encoder
	encoder.ObjStart()
	for _, entry := range *h {
		encoder.FieldStart(entry.name)
		encoder.Str(entry.value)
	}
	encoder.ObjEnd()
	return encoder.Bytes(), nil
}

// decodeEnvelope returns nil if block has none.
func decodeEnvelope(block []byte) (envelope *watEnvelope, _ error) {
	decoder := jx.DecodeBytes(block)
	err := decodeOneField(decoder, "Envelope", func() error {
		envelope = new(watEnvelope)
		return decodeFields(decoder, envelope.decodeField)
	})
	if err == nil && (decoder.Next() != jx.Invalid || !errors.Is(decoder.Skip(), io.EOF)) {
		err = errors.New("other data follows the JSON object")
	}
	return envelope, err
}

func (e *watEnvelope) decodeField(decoder *jx.Decoder, name []byte) error {
	switch string(name) {
	case "WARC-Header-Metadata":
		return e.WARCHeader.decodeObject(decoder)
	case "Payload-Metadata":
		return decodeFields(decoder, e.decodePayloadField)
	}
	return decoder.Skip()
}

func (e *watEnvelope) decodePayloadField(decoder *jx.Decoder, name []byte) error {
	switch string(name) {
	case "HTTP-Request-Metadata":
		return decodeFields(decoder, e.decodeRequestField)
	case "HTTP-Response-Metadata":
		return decodeFields(decoder, e.decodeResponseField)
	case "HTML-Metadata":
		e.Payload.HTML = new(watPage)
		return decodeFields(decoder, e.Payload.HTML.decodeField)
	}
	return decoder.Skip()
}

func (e *watEnvelope) decodeRequestField(decoder *jx.Decoder, name []byte) error {
	switch request := &e.Payload.Request; string(name) {
	case "Request-Message":
		return decodeOneField(decoder, "Method", func() error { return decodeText(decoder, &request.Message.Method) })
	case "Headers":
		return request.Headers.decodeObject(decoder)
	}
	return decoder.Skip()
}

func (e *watEnvelope) decodeResponseField(decoder *jx.Decoder, name []byte) error {
	switch response := &e.Payload.Response; string(name) {
	case "Response-Message":
		return decodeOneField(decoder, "Status", func() error { return decodeRaw(decoder, &response.Message.Status) })
	case "Headers":
		return response.Headers.decodeObject(decoder)
	case "HTML-Metadata":
		response.HTML = new(watPage)
		return decodeFields(decoder, response.HTML.decodeField)
	case "Entity-Length":
		return decodeRaw(decoder, &response.EntityLength)
	case "Entity-Digest":
		return decodeText(decoder, &response.EntityDigest)
	}
	return decoder.Skip()
}

func (p *watPage) decodeField(decoder *jx.Decoder, name []byte) error {
	switch string(name) {
	case "Head":
		return decodeFields(decoder, p.decodeHeadField)
	case "Links":
		return decodeRaw(decoder, &p.Links)
	case decodedReferencesField:
		p.HasDecodedReferences = true
	}
	return decoder.Skip()
}

func (p *watPage) decodeHeadField(decoder *jx.Decoder, name []byte) error {
	switch string(name) {
	case "Title":
		return decodeRaw(decoder, &p.Head.Title)
	case "Base":
		return decodeText(decoder, &p.Head.Base)
	case "Metas":
		return decodeRaw(decoder, &p.Head.Metas)
	case "Link":
		return decodeRaw(decoder, &p.Head.Links)
	}
	return decoder.Skip()
}

// decodeFields calls decodeField at each value of an object that is not null.
func decodeFields(decoder *jx.Decoder, decodeField func(decoder *jx.Decoder, name []byte) error) error {
	return decoder.ObjBytes(func(decoder *jx.Decoder, name []byte) error {
		if decoder.Next() == jx.Null {
			return decoder.Null()
		}
		return decodeField(decoder, name)
	})
}

// decodeOneField is decodeFields for an object of which only fieldName is needed.
func decodeOneField(decoder *jx.Decoder, fieldName string, decodeValue func() error) error {
	return decodeFields(decoder, func(decoder *jx.Decoder, name []byte) error {
		if string(name) == fieldName {
			return decodeValue()
		}
		return decoder.Skip()
	})
}

// decodeRaw validates the next value. The result aliases the input.
func decodeRaw(decoder *jx.Decoder, result *json.RawMessage) error {
	raw, err := decoder.Raw()
	*result = json.RawMessage(raw)
	return err
}

// decodeText replaces each invalid byte of the next string by U+FFFD.
func decodeText(decoder *jx.Decoder, result *string) error {
	text, err := decoder.Str()
	*result = string([]rune(text))
	return err
}
