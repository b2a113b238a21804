package location

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// S3 may send status 200 before it has a result, and the SDK takes a body without a root element
// for an empty result. So a response counts as a success only if it has the result of its request.

// resultDocument has the elements of a response body that prove a result.
type resultDocument struct {
	XMLName               xml.Name
	IsTruncated           *bool
	NextContinuationToken string
	ETag                  string
	UploadID              string `xml:"UploadId"`
}

var resultChecksByOperation = map[string]func(resultDocument) bool{
	"ListObjectsV2": func(d resultDocument) bool {
		if d.IsTruncated == nil {
			return d.XMLName.Local == "ListBucketResult"
		}
		return !*d.IsTruncated || d.NextContinuationToken != ""
	},
	"CreateMultipartUpload":   func(d resultDocument) bool { return d.UploadID != "" },
	"CompleteMultipartUpload": func(d resultDocument) bool { return d.ETag != "" },
	"ListParts":               func(d resultDocument) bool { return d.UploadID != "" },
}

// addResultCheck makes a response without a result a smithy.DeserializationError, which is retried.
func addResultCheck(stack *middleware.Stack) error {
	return stack.Deserialize.Add(middleware.DeserializeMiddlewareFunc("CutwaterResultCheck", func(ctx context.Context, input middleware.DeserializeInput, next middleware.DeserializeHandler) (middleware.DeserializeOutput, middleware.Metadata, error) {
		output, metadata, err := next.HandleDeserialize(ctx, input)
		if response, ok := output.RawResponse.(*smithyhttp.Response); err == nil && ok && response.StatusCode < http.StatusMultipleChoices {
			if err := checkResult(stack.ID(), response.Response); err != nil {
				return output, metadata, &smithy.DeserializationError{Err: fmt.Errorf("the response has status %d and no result: %w", response.StatusCode, err)}
			}
		}
		return output, metadata, err
	}), middleware.After)
}

func checkResult(operation string, response *http.Response) error {
	hasResult := resultChecksByOperation[operation]
	isUpload := operation == "PutObject" || operation == "UploadPart"
	if hasResult == nil && !isUpload {
		return nil
	}
	body, err := io.ReadAll(response.Body)
	_, response.Body = response.Body.Close(), io.NopCloser(bytes.NewReader(body))
	if err != nil {
		return err
	}
	var document resultDocument
	switch err := xml.Unmarshal(body, &document); {
	case err == nil && document.XMLName.Local == "Error" && operation == "CompleteMultipartUpload":
		return nil // The SDK reports it.
	case isUpload && response.Header.Get("ETag") == "":
		return errors.New("the ETag header is missing")
	case !isUpload && (err != nil || !hasResult(document)):
		return fmt.Errorf("the body is %.200q", bytes.TrimSpace(body))
	default:
		return nil
	}
}
