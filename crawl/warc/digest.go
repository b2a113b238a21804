package warc

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
)

const (
	blockDigestField   = "WARC-Block-Digest"
	payloadDigestField = "WARC-Payload-Digest"
)

// hashByAlgorithm has the algorithms of WARC digests, as normalizeDigest spells them.
var hashByAlgorithm = map[string]func() hash.Hash{"MD5": md5.New, "SHA1": sha1.New, "SHA256": sha256.New, "SHA512": sha512.New}

// digestVerifier compares the bytes that are written to it with a stated digest.
type digestVerifier struct {
	hash.Hash
	algorithm, expectedDigest string
}

// newDigestVerifier returns nil if digest has an unknown algorithm or encoding.
func newDigestVerifier(digest string) *digestVerifier {
	digest = normalizeDigest(digest)
	algorithm, _, _ := strings.Cut(digest, ":")
	newHash := hashByAlgorithm[algorithm]
	if newHash == nil {
		return nil
	}
	verifier := &digestVerifier{Hash: newHash(), algorithm: algorithm, expectedDigest: digest}
	if len(verifier.computeDigest()) != len(digest) {
		return nil
	}
	return verifier
}

func (v *digestVerifier) computeDigest() string {
	return normalizeDigest(v.algorithm + ":" + hex.EncodeToString(v.Sum(nil)))
}

func (v *digestVerifier) isMatch() bool { return v.computeDigest() == v.expectedDigest }

// newVerifier returns nil unless the field fieldName has a digest that applies to the stored bytes.
func (r *Record) newVerifier(fieldName string) *digestVerifier {
	if r.ignoresDigests || r.getType() == typeRevisit { // The digests of a revisit describe bytes that it omits.
		return nil
	}
	return newDigestVerifier(r.header.getValue(fieldName))
}

func (r *Record) getType() string { return strings.ToLower(r.header.getValue("WARC-Type")) }

// hasPartialPayload reports whether the payload digest may cover bytes that the record omits.
func (r *Record) hasPartialPayload() bool {
	return r.header.getValue("WARC-Truncated") != "" || r.header.getValue("WARC-Segment-Number") != ""
}

// startVerification returns a verifier that has consumed blockStart, a prefix of the block. It
// returns nil if the record has no digest of its block, or of the whole payload of a response.
func (r *Record) startVerification(blockStart []byte) *digestVerifier {
	if verifier := r.newVerifier(blockDigestField); verifier != nil {
		_, _ = verifier.Write(blockStart)
		return verifier
	}
	verifier := r.newVerifier(payloadDigestField)
	if verifier == nil || r.getType() != typeResponse || r.hasPartialPayload() {
		return nil
	}
	response, err := parseResponse(blockStart)
	if err != nil {
		return nil
	}
	_, _ = verifier.Write(response.body)
	return verifier
}

// matchChunks reports whether the chunks of body are complete and have digest. It returns the bytes
// after them, which the digest does not cover.
func matchChunks(digest string, body []byte) (trailer []byte, isMatch bool) {
	verifier := newDigestVerifier(digest)
	trailer, err := splitChunks(body, func(data []byte) { _, _ = verifier.Write(data) })
	return trailer, err == nil && verifier.isMatch()
}

// matchesPayloadDigest accepts the payload of a response with or without its chunk framing,
// since writers disagree on its definition.
func (r *Record) matchesPayloadDigest() bool {
	verifier := r.newVerifier(payloadDigestField)
	if verifier == nil {
		return false
	}
	matchesPayload := func(payload []byte) bool {
		verifier.Reset()
		_, _ = verifier.Write(payload)
		return verifier.isMatch()
	}
	if r.IsRequest() {
		_, body, hasHeaderEnd := bytes.Cut(r.block, []byte("\r\n\r\n"))
		return hasHeaderEnd && matchesPayload(body)
	}
	response, err := parseResponse(r.block)
	if err != nil || r.getType() != typeResponse {
		return matchesPayload(r.block)
	}
	if isMatch := matchesPayload(response.body); isMatch || !slices.Contains(response.listCodings(), "chunked") {
		return isMatch
	}
	trailer, isMatch := matchChunks(verifier.expectedDigest, response.body)
	return isMatch && !containsVersionLine(trailer)
}

type digestResult uint32

const (
	digestAbsent digestResult = iota + 1
	digestMatches
	digestDiffers
)

// compareDigests returns digestMatches if either digest matches: a tool that serializes the HTTP
// header again leaves a stale block digest. It must not be called for a block past the size limit.
func (r *Record) compareDigests() digestResult {
	if cached := r.cachedDigestResult.Load(); cached != 0 {
		return digestResult(cached)
	}
	result := digestDiffers
	if verifier := r.startVerification(r.block); verifier != nil && verifier.isMatch() || r.matchesPayloadDigest() {
		result = digestMatches
	} else if verifier == nil {
		result = digestAbsent
	}
	r.cachedDigestResult.Store(uint32(result))
	return result
}

// HasWrongDigest reports whether the record states digests, and matches none of them.
// A block past the size limit is not checked.
func (r *Record) HasWrongDigest() bool {
	return r.blockLength <= maxBlockBytes && r.compareDigests() == digestDiffers
}

// hasDigestMismatch reports whether the record has a WARC-Block-Digest, and matches neither that
// nor its payload digest. A payload digest alone may be that of a coding which the writer removed.
func (r *Record) hasDigestMismatch() bool {
	if r.newVerifier(blockDigestField) == nil {
		return false
	} else if r.blockLength > maxBlockBytes {
		return r.scannedVerifier != nil && !r.scannedVerifier.isMatch()
	}
	return r.HasWrongDigest()
}

// IsCorrupt reports whether the record has a digest mismatch, and no checksum shows that it was
// written that way.
func (r *Record) IsCorrupt() bool {
	return r.lacksChecksum && r.blockLength <= maxBlockBytes && (r.hasDigestMismatch() || r.hasPayloadMismatch())
}

// hasPayloadMismatch reports whether the record matches no digest, although its payload digest must
// be that of the stored bytes. A writer may digest a body before it truncates or decompresses it.
func (r *Record) hasPayloadMismatch() bool {
	if r.compareDigests() == digestMatches || r.newVerifier(payloadDigestField) == nil || r.hasPartialPayload() {
		return false
	}
	if r.getType() != typeResponse {
		return r.getType() == typeResource
	}
	response, err := parseResponse(r.block)
	return err == nil && !response.wasCompressed()
}
